# Three waits gave advice that did not help

- **Found by:** an independent tester (a model), who followed the runbook.

| Case | What the node said | Fix |
|---|---|---|
| A voter's syncs hang, and the third voter is stopped or restarted | No wait. The primary measured a follower's progress against the commit LSN, which that follower was holding back | It measures against its own durable LSN, and reports `stalled_voters` |
| The same after the loss of the primary | `election`, which needs only time | The candidate names the supporters that have stored no vote, if it needs them |
| `stalled_voters` | To start another follower. That never helped, because a change of the voters needs the same quorum | To start the absent voters, or to stop the stalled one and declare it lost |
| A new follower waits for a lost member | To run `member remove --lost`, which fails at the address of an empty node | It names the primary as the recipient |
| With k = 0, the primary runs but has no vote: it is a copy, halted or recovering | Its followers advised `promote --accept-data-loss` | They refer to that node's `progress` |

- **Tests:** `primary_names_a_voter_whose_syncs_hang_and_its_declared_loss_ends_the_wait`, `candidate_names_the_needed_voter_that_stores_no_vote`, `follower_advises_no_promotion_while_the_copy_of_its_primary_runs`.
