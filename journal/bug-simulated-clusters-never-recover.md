# Thirteen simulated clusters never recovered

An independent run (by a model) of 62,000 new seeds at 154fe1c had 13 violations of `Progress`. Each was replayed at that commit, the last eleven with the votes and follower sets printed.
Any change shifts the seeds, so directed tests stand for them.

| Mode and seeds | Cause | Outcome |
|---|---|---|
| `transitions` 310000887, 310090860 | Nine or more starts before the first enrollment | [Fixed](bug-restarts-block-enrollment.md) |
| `failover` 310070273, 310080281, 310150184; `transitions` 310091052, 310180863 | With k = 0, a winner put a replaced voter back into its follower set, and restarted without the role. A lossless promotion then needed that node | [Fixed](bug-successor-waits-for-dropped-voter.md). While the replaced node is still a voter, the next row applies |
| `transitions` 310110307; `old-disks` 310020648, 310150934, 310190853 | With k = 0, a switchover failed, and the primary or the winner restarted while its set still named an emptied follower or a destroyed clone. Nothing short of `--accept-data-loss` or `--trust-copied-directory` ended the wait, and nothing named it | The wait is right. `progress` names the node, and after `member remove --lost` [the primary resumes](bug-failed-switchover-leaves-no-primary.md): `interrupted_switchover_names_the_lost_voter_that_it_waits_for` |
| `old-disks` 310000705 | A primary was its own follower | [Fixed](bug-primary-is-its-own-follower.md) |
| `old-disks` 310170875 | With k = 0, a candidate was emptied while both other nodes voted for it | The wait is right, because it may have won and acknowledged commits. `progress` names `--accept-data-loss` |

**Wrong guess:** from their last states, ten looked like a failed switchover alone. But the simulated operator repeats `promote`, and each of those also had a node that was gone.
