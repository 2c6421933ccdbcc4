# A primary with a hung disk stayed if it had to write its node file

- **Found by:** two independent testers (models).
- **Symptom:** a follower left or joined while the primary's syncs hung. No election started, and no commit finished.
- **Cause:** the supervisor's thread detects the stall, and was itself blocked in the write of the follower set. The senders kept reporting a quorum.
- **Fix:** the supervisor keeps moving a deadline 3 s ahead while the log advances. Past it, the senders report no quorum. That covers each place where the thread can block.
- **Test:** `primary_whose_supervisor_is_blocked_by_its_disk_is_replaced`. On real processes, a successor committed after 4.1 and 4.3 s.
- **Cost:** such a primary cannot resign, so this takes 2 s longer than a hand-over.
