# Each open import kept a buffer of its largest row

**Found by** an independent tester (a model).

**Symptom.** 200 open imports with one row of 4 MB each took 865 MiB at a limit of 512 MiB.

**Cause.** The buffer that joins a record across frames never shrank, and is outside the staging budget.

**Fix.** It is freed whenever a frame ends between two records, as the last frame of each part does. The sequencer logs one part at a time, so only one import has a partial record.

**Test.** `chains::idle_imports_keep_no_buffer_of_their_largest_row` in the process tests. The tester's node peaks at 122 MiB.

**Cost.** One allocation per part.
