# Two pauses that were seen once

A developer (a model) tried to reproduce both.

## 17 s with data beyond memory

[That run](row-cache.md#with-data-beyond-memory) had imports, lasted ten minutes, and its primary had four followers and shared a VM with the generator.
[A wide merge](bug-wide-merge-stops-commits.md) stopped commits for only 2.5 to 5 s when it was found, but it runs at a low priority.

So we repeated its reproduction, eight imports with seven small checkpoints before each, on 32 saturated cores. One run each:

| Build | Load average | Slowest commit into another table |
|---|--:|--:|
| 154fe1c | 180 | 28.2 s |
| With the fix | 123 | 0.10 s |

That bug can thus cause a pause of this length, and is the probable cause. The account of the original run has no run counts, so it is not proven.

## 18 s with slow syncs

[That pause](slow-disks.md#a-trace) **did not recur, and has no known cause.** We ran `waybill-checker failover --scale 0.1` three times, with `benchmarks/slow-syncs.c` at 4 ms. All passed.

| Seeds | Faults | Longest pause of commits |
|---|---|---|
| 13 | The default ones | 7.4 s, in a fault that withholds a quorum for 3 s. 21 ms while only a follower was cut off |
| 11 and 12 | `slow-disks`, twice each: 400 ms per sync on all nodes | 2.5 to 4.1 s, which is 6 to 10 syncs. We did not trace those |

These runs are too short for a wide merge, so they do not rule one out.
