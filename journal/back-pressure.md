# Slowing commits when flushes fall behind

## Problem

At peak, 4,800 commits are in flight, so about 300,000 commits/s means 16 ms each. But p99 was 52 to 113 ms and the
slowest commit took 0.5 s. In a 20 s run with reads and an import, the followers fell 12 s behind.

A trace showed the pressure at 0.93 in every such run. It counted only sealed memtables, so each seal raised it by
half at once. At 0.93 the primary admits 12,000 commits/s, until one whole table is flushed. The throttle was smooth; its
input was not.

## Options

Five nodes on one disk, closed loops of 8 s, alternating within each block. These are two runs each.

| Variant | Thousand commits/s | Commit p99, ms | Slowest, ms | Highest pressure |
|---|---|---|---|---|
| Sealed memtables only | 285, 270 | 82, 93 | 516, 510 | 0.93 |
| **Sealed and open memtables** | 303, 301 | 34, 35 | 42, 49 | 0.68-0.71 |
| The same, starting half a memtable earlier, and unpaced from 0.4 | 287, 300 | 33, 33 | 47, 49 | 0.61-0.64 |
| Also no zero-filling under pressure | 308, 283 | 32, 34 | 45, 44 | 0.66-0.68 |

The sum of both grows with the writes, and a seal does not change it. The memory bound is the same. It also replaced a special
case for the large memtables of followers (`disk-scheduling.md`).

The primary was still throttled, so we looked for the limit of its flushes. The host took 6 to 78 s of CPU time per run
in this block, so only the pressure is comparable.

| Variant | Thousand commits/s | Highest pressure |
|---|---|---|
| Two flush threads, which take turns with other bulk I/O | 238, 273 | 0.72-0.74 |
| Flushes skip their turn from a pressure of 0.3 | 248, 287 | 0.55 |
| The same with four threads | 263, 275 | 0.38 |
| **Four threads, and no bulk I/O takes turns from 0.3** | 199, 284 | 0.36-0.38 |

Admission slows from 0.5, so the last two never throttle. **Their gain in rate is not proven.** We chose the last, at 0.25,
because late merges already had that rule (d4227a5).

## Result

A closed loop of 20 s beside 150,000 reads/s and an import, in this order:

| Build | Thousand commits/s | Commit p99, ms | Slowest, ms | Highest lag, ms | Import, s |
|---|---|---|---|---|---|
| Before | 177 | 165 | 516 | 12,132 | 38.5 |
| 2b25b23, four flush threads on followers too | 209 | 135 | 225 | 293 | 23.4 |
| d4227a5, two on followers | 214 | 49 | 101 | 262 | 22.1 |
| 2b25b23 | 236 | 44 | 75 | 362 | 19.5 |

A run of 25 s on d4227a5 lagged by 2.2 s, which is why followers got four threads; the table shows no gain from that alone.
Four restarts at peak took 0.9 to 1.3 s, as before.

## Wrong guesses

- **The disk limits the flushes.** With the followers' log writes cut to a fiftieth, the pressure still reached 0.7. A flush
  thread waits for each 256 KiB before it builds the next, and wrote only 65 MB/s. It was on a CPU for less than half of its time.
- **Large follower memtables had cured the lag at peak.** That was measured over 5 s, in which a follower flushes twice.
