# Queued reads kept flushed memtables beyond the memory limit

**Found by** a developer (a model), while looking for the cause of [another excess](bug-mixed-load-exceeds-memory-limit.md), which it was not.

**Symptom.** Long reads held all permits while a client committed large rows. Forty reads that queued behind them took the node to 841 MiB of 512.

**Cause.** A read takes its view when it arrives, and the view keeps its memtables after their flush. Only snapshots were closed for that reason.

**Fix.** While memtables exceed 3/8 of the limit, a blocking read that is older than 250 ms and behind the applied LSN gets `TRYAGAIN`.
Giving it a newer view was rejected: it could then see a later write of its own connection. The same load peaks at 376 MiB.

**Test.** `memory::queued_reads_beside_large_commits_keep_the_memory_limit`.

**Cost.** Slow reads also fail while a flush backlog alone takes that much. A read that hangs on the disk keeps its view.

## Queued digests

**Symptom.** Forty `DB.DIGEST` requests that waited for a permit beside large commits took the node to 827 MiB of 512, for the same reason.

**Fix.** The same rule ends a digest that waits. The two that run keep their views, because a digest of a large database could otherwise never finish under load.

**Test.** `memory::queued_digests_beside_large_commits_keep_the_memory_limit`.
