# The memory plan

## Problem

Every user of memory had a share for its worst case: four memtable generations, two stagings, range tombstones, 1/8 for
connections, and 20% of slack that an asynchronous follower also spent on larger memtables. Those cases do not coincide, and most never
occur. Of a 4 GiB limit the caches got 596 MiB, and of 1 GiB 129.

## Options

| Option | Verdict |
|---|---|
| Shares for the worst case | The old plan. Safe without measuring, but 85% of the limit stays empty |
| Caches take all that the resident size leaves | Not built. Cache entries are small heap blocks and memtables are mapped pages. After evicting a random 30% of the entries, almost no page of the heap is free, so a node that first fills its cache and then gets writes would exceed the limit |
| **Shares for the regular case, one headroom for all bursts, and the governor behind it** | Chosen |

The regular case is two memtable generations and one staging. What changes slowly is taken from the caches at its actual size: the
memtable size of the node's role, and the index of the [commit ids](commit-ids.md), which is charged at its next peak so that the caches do not follow each of its generations.

| Limit, MiB | Caches before | After, on a primary without ids |
|--:|--:|--:|
| 512 | 55 | 113 |
| 1,024 | 129 | 422 |
| 4,096 | 596 | 2,375 |

These are computed from the shares.

## A side effect

Other budgets gave the simulation other schedules, and one seed found a step of the sequencer that had input without a wake-up. The commit of an import waits until the import
is staged. It was admitted again in every step, and moved to the backlog once its prefetch had become too old, which depends on no event. It now stays deferred.

## Peak memory

The ledger load with one follower, 40,000 commits/s, 40,000 reads/s and an import every 20 s, for 40 s, with the row cache:

| Limit, MiB | Primary | Follower |
|--:|--:|--:|
| 512 | 423 | 408 |
| 1,024 | 811 | 856 |
