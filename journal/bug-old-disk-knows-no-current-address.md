# A former primary waits on a disk that knows no current address

- **Found by:** the simulation, in seed 1200005744 of `old-disks` at 886052a.
- **Symptom:** all addresses change, another node is promoted, and the first primary loses its vote. Its disk is then rolled back to before all of that. It waits for its follower at the old address, serves nothing, and advises only overrides that would start a second primary.
- **Cause:** that disk and its command line name no current address, and a serving primary did not call an absent follower that has no vote.
- **Fix:** the primary also calls the absent members of its set of followers, and the node that its own `--follow` names, unless that one streams from it.
  If it has dropped the node from that set and its `--follow` names another one, neither knows the other's address. The node then names the step: a restart with `--follow`.
- **Tests:** `former_primary_without_a_vote_rejoins_on_a_disk_from_before_an_address_change`, with and without a downtime, and `old_disk_that_no_node_knows_waits_for_the_address_of_the_primary`, which asserts the remaining wait at each tick.
- **A first fix was incomplete,** as an independent reader (a model) led us to see. It called only the set of followers, and the simulated operator restarted a dropped node with `--follow`, after one check of its wait.
  No safety needs that wait while the primary's command line has the address. The simulation no longer takes the step.
- **Wrong guess:** the simulated operator first took the waiting node for the serving primary, as both have that role.
- **Cost:** one call per survey to each absent follower, as to an absent voter, and to an absent `--follow` node. A promoted primary keeps calling that address after the node is removed, until it restarts without the flag.
