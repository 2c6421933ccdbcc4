# A wide merge that was on time stopped all commits

**Found by** an independent tester (a model).

**Symptom.** Under the ledger load, commits and replay stopped for 2.5 to 5 s after six to eight imports, without any fault.

**Cause.** The run of an import cuts off the small runs below it, so they accumulate until one merge of up to 64 runs becomes due.
The backlog counted each input, and jumped from 0 past the 40 at which the writer waits. Idle, garbage and expiry merges did the same from their second step on.

**Fix.** The backlog measures lateness (`compaction/backlog.rs`). A merge counts as at most 8 runs, plus the runs that arrived after it was due and before it started.

**Test.** `compaction::wide_merge_causes_pressure_only_by_the_runs_that_arrive_before_it_starts` in the store.

**What failed.** The first version had no state, and capped every started merge at 8. That removed the back-pressure of an overloaded store after one step,
which `merge_pressure_counts_only_late_merges_and_falls_with_each_step` showed. The scheduler therefore remembers which runs were late.
The first version of the new test used runs above the length from which the ratio is 30, so no merge became due.

**Cost.** Lookups meet up to 64 runs while the wide merge proceeds, as they did just before it. A restart forgets which runs were late.
The stranded small runs are not merged earlier: that would change the write amplification, and the stall does not need it.

## Under the ledger load

`waybill bench --read-rate 37500 --shipments 1000000 --duration 620`: 40,000 commits/s and 11 imports of 200 MB, 60 s apart. The primary was on a disk and its one follower on tmpfs,
both with `--memory-limit 4GiB`. The 32 cores were shared, at a load average of 30 to 78.

The highest lag was **309 ms** and the slowest commit took 290 ms, with no error or wrong answer. The highest run count reached 40, and a wide merge lowered it from 37 to 11.
The run failed the pass mark for latency in 57 of 62 windows, with a commit p99 of 110 ms.

An earlier run was abandoned after three minutes. Other jobs had raised the load average to 100, and it reached only 7,400 commits/s in its worst window, with a lag of 820 ms.
