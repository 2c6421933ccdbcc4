# Slow readers made the node refuse every reply above 16 KiB

**Found by** an independent tester (a model), after [slow readers were allowed to stay](bug-slow-reader-disconnected.md).

**Symptom.** Beside three clients that read 30 MB each at 50 kB/s, 50 of 50 reads of a 20 kB row got `TRYAGAIN`. The list of promises allowed that only above 256 KiB.
It also allowed a request to wait only above 64 KiB, for 2.5 s per stalled client, where the code had 16 KiB and 6 s. We first lowered the promise to the code's figures, which fixed nothing.

**Cause.** Two large replies exceed the connections' budget, and only buffers up to 16 KiB were exempt from it.

**Fix.** Reservations of 16 KiB to 1 MiB are also summed apart. Whatever the large ones hold, a reply up to 256 KiB is admitted while that sum is within a quarter of the budget,
and a request up to 64 KiB within an eighth. Only a connection's sole reply qualifies: pipelined ones would merge into a backlog above 1 MiB, and leave the sum.
The request that holds the overdraft ends after 2 s of silence while another waits.

**Tests.** In `contention`: `only_replies_above_256_kib_are_refused_beside_a_slow_reader` and `stalled_upload_delays_only_requests_above_64_kib_and_is_disconnected_for_them`.
The server's `allowance_is_bounded_and_reusable` checks the bound.

**Cost.** Connections can take a further 1/32 of the memory limit. Under overload, a pause of 2 s instead of 5 s can end a large upload.

**Limit.** The figures cannot hold for all connections at once: 10,000 unread replies of 256 KiB are 2.4 GiB. At 512 MiB, the allowance holds about 64.
