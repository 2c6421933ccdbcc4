# The row cache's free slots exceeded the memory limit

**Found by** an independent tester (a model).

**Symptom.** Cached prefixes that grew and were deleted left the node at 646 MiB of 512, with an empty table and 1 MB of cached rows.

**Cause.** A growing entry leaves a free slot of each size. Pages were evacuated only when the *live* entries filled the cache.

**Fix.** They are evacuated when the live entries and the free slots together fill it.

**Test.** `free_slots_beyond_the_capacity_are_released_by_an_empty_cache` in `crates/store`. The tester's node peaks at 414 MiB.

**Cost.** Each step of the memory governor takes the heap's lock once.
