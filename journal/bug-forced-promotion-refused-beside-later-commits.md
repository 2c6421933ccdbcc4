# A node with later commits blocked a forced promotion

- **Found by:** a developer (a model), from a tester's lead.
- **Symptom:** after `member remove --lost`, a node on an old disk refused `promote` with any flags, because a running node had applied commits that it lacked.
- **Cause:** its log did not name that node as a voter, so it did not fetch from it. Only the promotion of that other node worked.
- **Fix:** with `--accept-data-loss` it fetches those commits first, and then needs the votes of the voters that they name.
- **Test:** `forced_promotion_of_an_old_disk_fetches_the_later_commits_of_a_running_node`.
- **Cost:** none.
