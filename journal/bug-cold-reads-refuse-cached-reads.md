# A burst of cold reads made cached reads fail

**Found by** an independent tester (a model).

**Symptom.** While 300 clients each pipelined 32 cold reads, about 1% of the reads of a cached row of 20 kB got `TRYAGAIN`.

**Cause.** Each waiting read took 16 KiB of the connections' budget, which then counted as exceeded for everyone.

**Fix.** Waiting reads have a budget of their own, half as large. Beyond it, each connection has one read waiting, and none is refused.
Charging only the 2 KiB of a typical reply was rejected, as a few more clients would bring the failure back.

**Test.** `cold_reads::burst_of_cold_reads_refuses_no_cached_read`.

**Cost.** `connection_buffer_bytes` omits these buffers.
