# Small waiting requests exceeded the connections' budget

**Found by** an independent tester (a model).

**Symptom.** While 4,500 clients waited in `FEED.READ` under a limit of 512 MiB, every read of a 20 kB row got `TRYAGAIN`.

**Cause.** A request of 60 bytes borrowed its whole input buffer of 16 KiB for as long as it waited.

**Fix.** Before a request runs, a buffer with less than 4 KiB of unexecuted input shrinks to that input.

**Test.** `contention::small_waiting_requests_take_nothing_from_the_budget`.

**Cost.** Up to two more allocations and a copy of under 4 KiB per receive. The effect on throughput was not measured.
