# Scans of large rows exceeded the memory limit

**Found by** an independent tester (a model).

**Symptom.** `SCAN ... LIMIT 1` over rows of 4 MB took 1,004 MiB under a limit of 512. A second tester found it too.

**Cause.** The permits of blocking reads assumed one row each, but a scan holds a block of every sorted run.

**Fix.** The reader of table files announces each block above 128 KiB before it allocates it. A read that passes one maximal row that way waits for a
wide permit, of which there is one per 128 MiB of the connections' budget. Its holder waits for nothing else, so there is no deadlock. The same load peaks at 335 MiB.

Charging the blocks to the connections' budget was rejected: one such scan exceeds it, so it would refuse the replies of all other clients.

**Test.** `limits::scans_of_large_rows_stay_within_the_memory_limit`, in which the earlier binary takes 1,313 MiB.

**Cost.** Reads of over 4 MiB of rows above 128 KiB run one at a time up to a limit of 1 GiB, and four at a time at 4 GiB.
That [proved too costly](bug-long-read-blocks-large-reads.md), and the permit was divided.
