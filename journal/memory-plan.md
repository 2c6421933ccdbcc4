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

## Measuring in place of shares (f1f1702)

The plan above left the row cache 165 MB of a 1,300 MiB cgroup, at a limit of 1 GiB. **Wrong guess:** that the shares were only too cautious. A follower at that limit had 320 MB beside its caches,
memtables and ids, where the plan allowed 272. A dump of the heap by size class showed why:

| Use | Live, MB | Resident, MB |
|---|--:|--:|
| Cache entries, 25 s after the cache was full | 284 | 390 |
| Buffers of 16 to 64 KiB, which we take for the log's tail cache | 66 | 100 |

A history grows through the size classes, and leaves free slots in each that nothing needs again. So the rejected option above needed an allocator that can move entries.

| Allocator | Verdict |
|---|---|
| mimalloc, evicting whole heap pages | Removed. It evicted hot entries with the cold ones, and rounded an entry up by 12% |
| A log of segments | Not built. 30,000 updates of histories per second would turn 600 MB over in 15 s |
| Slabs per size class | Not built. Huge pages would need a second level |
| **One bump pointer, free lists per size, and evacuation of the sparsest pages** | Chosen. Its pages come from the memtables' pool, so the cache reuses what a write peak has left |

The governor now sets the caches to what the resident size leaves. They regrow with a time constant of 30 s; otherwise each flush would make the cache look empty, and switch off its admission filter.
The tail cache went from 1/16 of the limit to 1/64, and the block cache from 1/8 of the caches to 1/16. These parts were not measured apart.

| Two followers of one primary at 1 GiB, 30,000 commits/s, an import every 25 s; one run | Before | After |
|---|--:|--:|
| Row cache, MiB | 294 to 300 | 495 to 517 |
| Peak resident memory, MiB | 915 | 922 |

In another run, a miss added 261 bytes to the cache in place of 301. A full cache followed by 12 s of peak commits and imports reached 427 MiB of 512, and 951 of 1,024.

An import takes twice its staging from the caches, so limits below 2 GiB now stage at most 32 MiB. The default limit rose from half of the cgroup to 7/8. Several nodes can share a
cgroup or a machine, so the governor also counts what other processes leave.

**The allocator's flag still matters.** Without `MI_ENABLE_LARGE_PAGES=0`, the follower's cache was 50 to 75 MB smaller, and a primary's capacity fell to 229 MiB. The bindings have no feature for it,
so the documented `cargo install --git` command sets it. Routing those sizes to the system allocator was not tried.

**Direct I/O** was not built. The page cache keeps about 300 MB of the cgroup, most of which is headroom that the row cache could not use either.

**Replacing the pages that the cache takes.** In one run at 175,000 commits/s, follower lag rose from 30 ms to 402 during the second import. We suspect that the growing cache had used up the spare pages, so that the import
faulted its own in. The background thread now replaces them, at up to 100 MB/s. Neither the gain nor the cost at the read peak was measured.
