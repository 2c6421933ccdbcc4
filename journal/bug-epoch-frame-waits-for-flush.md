# A primary that restarted on a full disk waited forever for its epoch frame

**Found by** a developer (a model), while trying a tester's suspicion that recovery on a full disk exceeds the memory limit.

**Symptom.** A primary was killed with an open import of 1 GB, and another file then took the free space and that of 20 spilled files.
After its restart it stayed at `logging the epoch frame`, and served nothing.

**Cause.** Replay waits for flushes, which could not succeed. A primary with a low disk is exempt, but a node becomes one only after it has applied its epoch frame.
That frame would have aborted the import, and so ended the need for the flush.

**Fix.** The exemption holds for every node that is not receiving frames.

**Test.** `disk_space::restarted_primary_applies_its_epoch_frame_although_no_flush_fits` in the engine.

**Memory.** The suspicion itself was right if the disk loses space that the last process had. At `--memory-limit 512MiB`, that start peaked at 219 MiB on a merely full disk,
because the old spilled files make room for the new ones, and at 413 MiB without the space of those 20 files. A larger loss took more, without a bound.
Rows that fit neither on the disk nor within the limit leave only the choice between exceeding the limit and not starting. Recovery now fails once such memtables
take 5/6 of the limit, and names both remedies: free space, or a higher limit. The test is `disk_space::recovery_keeps_the_memory_limit_although_no_flush_fits`.

**Cost.** On a machine with memory to spare, such a node used to start without an operator.

**A limit.** The refusal breaks the promise that a node restarts on a full disk. At first the manual was weakened to match; an independent reader (a model) objected, and an expected failure stood for a while.
It demanded that rows which fit nowhere be replayed, so it is gone, and the manual states the condition. The case has become rarer: a start now also releases [the room for a flush](bug-drop-on-full-disk-frees-nothing.md#unflushed-rows-of-other-tables).
A primary without synchronous followers could skip open imports, which its epoch will abort. That was not built: at recovery a node does not know yet that it will lead, and a successor may commit that import.

**Reads after such a start.** An independent tester (a model) started a node just below 5/6. Four clients that scanned pages of 9 MiB then took it to between 504 and 548 MiB of 512,
because the memtables stay while the disk is full. A threshold of 2/3 would have refused more starts. Instead, large reads are now [charged before they allocate](bug-mixed-load-exceeds-memory-limit.md),
and that load peaked at 476 to 487 MiB in three runs. The cost is that most of those scans get `TRYAGAIN` until space is freed; smaller pages work.
The test is `memory::scans_after_a_start_on_a_full_disk_keep_the_memory_limit`, which measured 543 MiB without the fix.
