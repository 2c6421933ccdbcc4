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

**Limit.** This is a measured margin, not a bound. The maxima of all uses, including the memtables that snapshots pin, still add up to more than 512 MiB.
Under a limit of 1 GiB, the second load still peaked at 1,036 MiB once, and at 943 and 958 MiB in two other runs. We found no deterministic trigger, so this has no test.
Half the permits there gave 928 to 974 MiB in three runs, which proves no gain. It completed a third of the scans, and each run lost snapshots to memory pressure, so we left it out.

**Cost.** Below 1 GiB, at most 8 blocking reads run at a time, and one that has loaded 36 MiB of large rows keeps other wide reads waiting. In the second load,
on an overloaded machine, 3 of 28 paged scans ran out of retries with `TRYAGAIN`; none of 19 had before.
