# A backup took a fork with lower LSNs for a lagging node

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** a lossy successor was archived and then lost, and the former primary committed again. A continuous backup warned that
  "the node's log ends at LSN", retried without end, and archived nothing more. The repository stayed restorable.
- **Cause:** a node compares histories only if its log reaches the requested LSN.
- **Fix:** a serving primary has every committed frame of its history, so its short log is reported as a fork. That of a follower never is.
  The backup exits once the primary's voters confirm it, and the other nodes were tried.
- **Wrong guess:** that the former primary is confirmed after its restart. Its lost successor is still its voter. Until `member remove --lost`,
  it answers exactly as when that successor is only unreachable, which a backup must outlast. So in that state a continuous backup
  names the fork and the remedy, and retries.
- **Tests:** in `backup::promotions`, `former_primary_is_a_fork_of_its_archived_lossy_successor` and
  `continuous_backup_exits_once_archived_successor_is_declared_lost`. Against false reports:
  `continuous_backup_waits_for_successor_beside_deposed_primary` and `lagging_follower_is_no_fork`.
- **Cost:** each attempt on a deposed primary takes up to 5 s more, and reads its log meanwhile.
- **Regression:** another tester (a model) got that warning, and its advice, after a lossless failover. A synchronous primary commits nothing alone, so
  there the message only says to start the other voters (`deposed_synchronous_primary_is_no_fork`).
