# One long read blocked all reads of large rows

**Found by** an independent tester (a model), in [the fix for scans of large rows](bug-scans-of-large-rows-exceed-memory-limit.md).

**Symptom.** Beside a read that had loaded 6 MB of large rows and then skipped deleted ones, another scan of 6 MB got no reply in 20 s.

**Cause.** The first read held the only wide permit until its end. Waiters blocked inside their threads, so they also kept their ordinary permits and outlived their clients.

**Fix.** A wide permit stands for 4 MiB, and a read takes what it loads, up to 32 of them. Waiting for more while holding some could deadlock, so a read that finds none
free stops with `WouldBlock` and releases everything. It waits in its task for twice as many, and restarts on the same view. While one waits, a holder that has run for 10 s
gets `TRYAGAIN`. The second scan takes 0.04 s, and the load of the earlier bug peaks at 267 MiB.

**Tests.** `contention::long_read_of_large_rows_does_not_delay_another`, and the server's `waiter_holds_no_permit_can_be_cancelled_and_ends_a_long_holder`.

**Cost.** Under contention a read repeats its beginning, at most five times. A read that hangs on the disk keeps its permits, as it keeps its memory,
so one that needs more than the rest still waits for it, and so do the reads of over 4 MiB behind that one.
