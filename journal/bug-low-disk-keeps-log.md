# Beside an open import, a low disk kept log that it did not need

**Found by** an independent tester (a model), by reading.

**Symptom.** With an import that pinned half of the log, a node refused writes although the other half would have freed enough space.

**Cause.** There were two. Truncated segments became spares, up to the length of the retained log. The test then still failed, and showed the second:
a low disk halved the retention relative to the whole log, pinned part included, so it never went below the length of that part.

**Fix.** Below twice the reserve, only two spares are kept, and the retention is halved relative to the log that recovery does not need.

**Test.** `disk_space::low_disk_keeps_no_more_spare_segments_than_the_writer_needs` in the engine. It fails without either part.

**What failed.** Freeing the spares only below the reserve itself refused a commit first, which `range_delete_ends_low_disk` showed.

**Cost.** On such a disk, more segments are allocated instead of recycled, and a lagging follower re-seeds earlier.
