# The reproductions of the known bugs

Testers (models) wrote a script for each bug that they found in `154fe1c` and `13509e9`. The scripts are not part of this repository; each fix has its own test here.
They were written when a new database had k = 0, so some of their set-ups became wrong. Each run therefore has two forms: the scripts as they are, and a copy with replaced set-ups and the same checks.

## Results

Each cell has the scripts that pass, fail and reach no verdict.

| Bugs | Unchanged, 247cb26c | Replaced, 247cb26c | Unchanged, d837e66c | Replaced, d837e66c |
|---|---|---|---|---|
| Of `13509e9`: lost data, wrong answers and leaks | 5, 0, 0 | 5, 0, 0 | 5, 0, 0 | 5, 0, 0 |
| Outages | 15, 0, 0 | 15, 0, 0 | 15, 0, 0 | 15, 0, 0 |
| Smaller ones | 4, 0, 0 | 4, 0, 0 | 4, 0, 0 | 4, 0, 0 |
| Of `154fe1c`: group 1 | 39, 0, 1 | 40, 0, 0 | 39, 0, 1 | 40, 0, 0 |
| Group 2 | 36, 1, 3 | 40, 0, 0 | 36, 0, 4 | 40, 0, 0 |
| Group 3 | 44, 1, 4 | 48, 1, 0 | 46, 1, 2 | 48, 1, 0 |
| Group 4 | 21, 0, 2 | 23, 0, 0 | 21, 0, 2 | 23, 0, 0 |

Each ran once, on a busy machine. Two scripts of group 3 lacked their binary of `2bc7889` in the first column. The other ten that do not pass unchanged are named below.
With k = 1, `commit_hides_discarded_session_commits` fails because the commit that it expects to be discarded is kept. It reaches no verdict if the node that it promotes has already been elected.

The replaced scripts still show their bugs: the binary of `13509e9` fails 22 of its 24. The other two test the Python client, which they take from the checkout.
The replaced scripts for `154fe1c` were not run against that version.

## Replacements

A reader (a model) who wrote none of them found no check weaker.

| Scripts | Change | Reason |
|---|---|---|
| All that create a database without naming k | `--sync-followers 0` on the first start | The old default. Many pass without it, but with k = 1, which is not their case. Later starts omit it, so that they undo no `CLUSTER.SYNC` |
| Of those, `commit_hides_discarded_session_commits`, `several_primaries_alert_misses_two_primaries` and `repaired_promoted_primary_starts_as_follower` | The same | They need a primary that acknowledges alone, and is not replaced by itself |
| `deposed_synchronous_primary_acknowledges`, `election_waits_for_stalled_voter`, `reads_never_reach_primary_past_lagging_followers`, `backup_pauses_while_followers_are_unreachable` | The same | They wait for more than three voters |
| `deposed_primary_passes_maxlag_after_forced_promotion` | `CLUSTER.ADD` for two nodes | It needs five voters with k = 1, which now enrolls three |
| `retention_removes_only_checkpoint_of_new_history` | `--cluster-name` | Its first backup starts while one of two listed nodes is down. Without a name, it now waits for a majority |
| `known_kb11_earlier_node_id_blocks_restart` | `CLUSTER.REMOVE ... LOST` for the emptied follower | The primary otherwise never accepts that follower again, so the script did not reach its fault, on `13509e9` either |

## The one that fails

`known_kb11` expects a primary with k = 0 to restart by itself after its only follower was rolled back to an earlier node id. [That wait is intended](bug-earlier-node-id-blocks-restart.md): the later disk may still
exist and hold commits. The primary names it, and with the `member remove --lost` that it advises, the script passes. That command is not part of the replacement, because the script is about needing no operator.
