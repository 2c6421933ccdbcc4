# Failover figures

## At 150,000 commits/s

The slowest commit of each of 10 trials at `c09a7fc8`, with the default of three voters and two further followers:

| The primary | Least | Median | Worst | Goal |
|---|---|---|---|---|
| is killed | 141 ms | 167 ms | 192 ms | 250 ms |
| freezes | 386 ms | 406 ms | 422 ms | 500 ms |

Each trial had one election, kept its rates of commits and of 150,000 reads/s, and lost no acknowledged commit. All five nodes and the generator shared a 32-core VM without affinity, with under 0.1% steal time.
Their data was on tmpfs, with 0.3 ms added to each sync of the followers and so of the successor, because one disk does not sustain five nodes. So a real network and a disk's stalls come on top.

```sh
TMPDIR=/dev/shm FOLLOWER_SYNC_DELAY_US=300 LOSE_PRIMARY_SIGNAL=STOP benchmarks/lose-primary.py --commit-rate 150000 --trial-count 10
```

The trials lasted 10 s instead of that script's 15 s. No timer was changed for these figures. In traces on a busy machine, the successor served 60 ms after a kill, of which 50 ms were the wait for an answer from the exiting process.
Clients search only after 100 ms of silence, so a shorter wait would gain nothing. A search after 40 ms was considered and not measured: each client then probes all nodes every 10 ms, which would add load just when commits are slow.

A successor needs spare CPU time to work off the backlog. Confined to the four cores of a follower, it served as soon, but the slowest commit took 700 ms.

## Release 0.2.0

These were measured with release 0.2.0, whose timers and data path are today's but whose election rules are not.

### Pauses

The slowest request of a trial, as `waybill bench --read-timeout-ms 20` saw it: the median and the worst of 10 trials, in ms.
Five separate 8-core VMs with k = 2 and a 2 ms round trip served 40,000 commits/s, 50,000 reads/s and an import every 30 s. The second rate is 80% of the slowest
node's peak. Between events, commit p99 was 14 to 32 ms. No answer was wrong. Processors differ between such VMs by up to a factor of two.

| Event | Commit | Read | Commit at 100,000/s | Read at 100,000/s |
|---|---|---|---|---|
| The primary is killed | 159, 185 | 46, 66 | 188, 455 | 40, 75 |
| It freezes | 444, 498 | 34, 45 | 463, 2,183 | 50, 242 |
| It is cut off | 546, 972 † | 45, 64 | 478, 1,481 | 47, 110 |
| It gets SIGTERM | 78, 303 | 41, 71 | 119, 455 | 42, 76 |
| Its disk is low. Commits may be refused until it has resigned | 330, 471 † | 50, 90 | 152, 2,482 | 48, 66 |
| Its disk slows to 10 MiB/s | 679, 990 † | 57, 285 | 1,207, 1,436 | 56, 113 |
| A follower freezes | 183, 651 † | 63, 103 | 36, 1,690 | 79, 118 |
| A follower is cut off | 28, 267 | 88, 165 | 44, 758 | 73, 103 |
| A follower's disk slows to 10 MiB/s | 98, 269 | 31, 295 | | |
| A follower re-seeds, without an import | 66, 153 | 70, 172 | | |

† In half or more of these trials, the primary or its successor was a VM whose host withheld about 40% of its CPU time. Its commit p99 was over 100 ms without any event.

- An election ignores the speed of processors. A successor that cannot sustain the load builds a backlog, which caused most figures above 1.4 s.
- After a slow disk, the successor serves within 1.2 to 2.9 s. At 100,000 commits/s, commit p99 is back within twice its earlier value in 2.7 s, and at worst 5.7 s.
- A re-seed raises commit p99 from 17.9 to 20.4 ms.

[Another entry](hand-over.md#measurements) has the method, and the runs that test for needless elections.

A new primary commits only once k followers hold its whole log. In a closed loop, one of them was 200,000 frames behind, and the pause was 2.6 s.

### The cost of synchronous followers

On five separate 8-core VMs with a 3 ms round trip, under `waybill bench` with 500,000 shipments, no import
and 1,000 reads/s. Each cell covers three noisy runs of 5 s.

| | k = 0 | k = 1 | k = 2 |
|---|---|---|---|
| Commit p50 at 200 commits/s, in ms | 2.5 to 4.1 | 5.1 to 8.8 | 5.4 to 9.6 |
| Commit p50 at 40,000 commits/s | 5.7 to 10.0 | 9.5 to 12.6 | 9.9 to 13.7 |
| Commit p99 at 40,000 commits/s | 19 to 51 | 20 to 27 | 18 to 48 |
| Peak commits/s, at which some followers fell behind | 140,000 to 201,000 | 133,000 to 185,000 | 133,000 to 189,000 |
| Share of the same round's peak with k = 0 | | 80% to 95% | 85% to 95% |

With all nodes on 16 cores of the [32-core VM](../docs/performance.md#hardware) and one disk, three alternating peaks of 6 s gave 317, 268 and
296 thousand commits/s with k = 0, and 283, 259 and 239 with k = 2. On all 32 cores of another such VM, commit p99 under [the ledger load](../docs/performance.md#the-ledger-load)
was 13 to 19 ms with k = 0 at 100,000 commits/s, and 19 to 31 ms with k = 2 at 80,000, in three runs of 20 s each.
