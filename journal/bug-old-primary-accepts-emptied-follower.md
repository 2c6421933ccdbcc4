# A disk that had proved to be old accepted an emptied follower

- **Found by:** a review of the history (a model); shown on real processes by an independent tester (a model).
- **Symptom:** a rolled-back primary fetched frames from one follower, took an emptied second one as an answer, and served without the commits of a third.
- **Cause:** only the emptied disk had known of the third follower. 6f43d59 had guarded this. 567e42b removed the guard and its test, because a process test expected such a primary to serve.
- **Fix:** [no node answers for another](bug-address-answers-for-member.md), whether or not the primary's disk has proved to be old. That includes the guard.
- **Test:** the deleted one, as `empty_disk_does_not_answer_for_the_only_follower_that_knew_a_later_one`. The process tests in `outdated_disks.rs` now assert the wait, declare the follower lost, and then check the data as before.
- **Cost:** that declaration.
