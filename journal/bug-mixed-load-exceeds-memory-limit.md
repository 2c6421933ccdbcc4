# A mixed load on large rows exceeded the memory limit

**Found by** an independent tester (a model).

**Symptom.** Commits, gets, scans and exports of 3 MB rows took up to 564 MiB under a limit of 512. With imports and feeds too, they took up to 621 MiB.

**Cause.** Blocking reads could load 192 MiB of rows outside the memory plan: 64 MiB under ordinary permits, and 128 MiB under
[wide permits](bug-long-read-blocks-large-reads.md), however small the limit. Also, a reply of 60 MiB took 98 to 151 MiB, because each doubling
of its buffer left a resident copy until the heap was next released.

**Fix.** Below a limit of 1 GiB, there are 8 permits of each kind. A reply above 8 MiB allocates its maximum once, and only the pages that it writes become resident.
The first load now peaks at 412 and 428 MiB, and the second at 473 to 483 MiB in three runs.

**What failed.** Fewer permits alone left a peak of 562 MiB. The new buffer with 8 wide and 16 ordinary permits left one of 570 MiB.

**Tests.** `limits::long_reply_leaves_no_copies_in_memory`, and the server's `wide_permits_fit_the_budget`.

**Cost.** Below 1 GiB, at most 8 blocking reads run at a time, and one that has loaded 36 MiB of large rows keeps other wide reads waiting. In the second load,
on an overloaded machine, 3 of 28 paged scans ran out of retries with `TRYAGAIN`; none of 19 had before.

## The remainder at 1 GiB

**Symptom.** Under a limit of 1 GiB, the second load still peaked at 1,036 MiB once. Half the permits proved no gain there, and completed a third of the scans.
A developer (a model) then found a reliable trigger: fill the caches, and let 48 clients scan rows of 4 MB at the same moment. The node peaked at 1,187 MiB, and a cgroup of 1,060 MiB killed it.

**Cause.** Each use had a budget, but their sum relied on the governor, which shrinks the caches every 20 ms. Thirty-two threads fill the headroom faster.

**Fix.** A read charges each large block, and each 256 KiB of its reply, before it allocates. The charge succeeds if the resident memory and all open charges leave a third of the headroom.
Otherwise the read waits for the governor or for other reads, and gets `TRYAGAIN` after 0.1 s. A large request without room takes the overdraft, so only one is received at a time.
In the same cgroup, the burst peaks at 977 MiB. With 16 of the clients committing 12 MB each, it peaked at 986 MiB outside a cgroup.

**What failed.** A first version waited 2 s. The views of the waiting reads kept flushed memtables alive, which prolonged the shortage: the second load then took 769 MiB of 512.

**Test.** `memory::burst_of_large_scans_beside_full_caches_keeps_the_memory_limit`, which measured 1,117 MiB without the fix.

**Cost.** Each charge reads `/proc/self/statm`. A waiting read keeps its permit, so other blocking reads can queue behind it.

## The second load at 512 MiB

On a busier machine, the second load took 568 MiB of 512 without the charges, and 484 to 533 MiB with them, above the limit in two of five runs.
Snapshots kept up to 200 MiB of memtables, and the commits of 9 MB allocate without a charge.

**What failed.** Delaying the request that has the overdraft by 0.1 s per step left 537 MiB in one of three runs. Keeping two thirds of the headroom free left 524 MiB in one of six.

**Change.** Near the limit, snapshots and [slow reads](bug-queued-reads-keep-memtables.md) end once memtables exceed 1/4 of it instead of 3/8. Six runs then peaked at 483 to 510 MiB.
In them, a quarter of the scans and exports lost their snapshot, against under a tenth before.

**Test.** The server's `memtables_get_less_memory_once_the_process_is_near_its_limit` checks the threshold.

**Still open.** That is a measured margin of 2 MiB, not a bound: memtables, the commit path, merges, feed pages and small replies have their own budgets, but no charge.
A second developer (a model) could not reproduce an excess, so the remainder has no test. Four more runs of the second load peaked at 468 to 489 MiB, and three with
parts of it at 423 to 454 MiB. Bursts of 16, 32 and 48 commits of 12 MB beside full caches peaked at 430 to 446 MiB, and each got its reply.
The machine was overloaded; in one run of the second load, one of 105 large commits timed out in the client after 30 s.
