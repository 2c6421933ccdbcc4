# A node at a member's address answered for that member

- **Found by:** an independent check of random histories (a model), in 4 of 200. The documents then called such a disk "lost". A second independent tester (a model) showed it on real processes.
- **Symptom:** a follower moves and stops, and an empty node starts at its previous address. A rolled-back primary took that node for the follower, served old rows and reused LSNs. No disk was lost.
- **Cause:** five places concluded from an address that a disk was gone: the start-up check, the follower set of a running primary, the count of voters, the proof of a lossless
  promotion, and enrollment. A sixth listed only one of two connected followers with the same address.
- **Fix:** only the member itself or `member remove --lost` ends a wait. That command also works during the start-up check and without a primary, and each wait names the node ids.
  A new node still takes the vote of an absent voter with its address, if enough other voters learn of that.
- **Tests:** in `follower_sets.rs`, above all `empty_node_at_the_previous_address_of_a_follower_confirms_no_old_disk` and `new_node_at_the_previous_address_of_a_voter_elects_no_old_disk`.
  The random model now moves any node, and saves the primary's disk after every step.

## Rejected: an exception for a running primary

It would let an emptied only follower rejoin without the operator. But B can take A's address while A has only moved, and receive commits. If B stops and the primary is
rolled back, A confirms the old disk. That is one old disk and no lost one, so promise 6 covers it.

## What failed

Seed 178 of the extended model never got a primary. A follower is a member from before its first seed, and without a database it answered no request, so
only the address rule had ended the wait for it. It now answers the start-up request. That was not enough, because it had also moved: relays now pass on the address in each `Hello`, and the primary keeps
asking members that have reported. A third attempt was needed because the primary kept addresses only for the set on its own disk, and not for the later one that it had learned.
Seeds 89 and 170 of the `failover` simulation then showed the same wait in a lossless promotion, so an empty node answers surveys too. Seed 10003203 of `old-disks` waited for a lost voter
that only an uncommitted membership named, and `progress` listed only the oldest one.

An independent tester (a model) found that `member remove --lost` did not reach the voters through a follower without a vote, and that the runbook named the wrong step for two lost voters.
Those may have elected a primary before they were lost, so that case needs a forced promotion.

The rule for taking over a vote first counted only direct followers, so with k = 0 an emptied voter stayed without its vote while most others followed a relay. The `old-disks` simulation found that:
`emptied_voter_takes_over_its_vote_while_most_others_follow_a_relay`.

That simulation also showed that a true declaration could let an old disk elect itself, although a later voter that it did not know was running. After a declaration, a node now also surveys those that have called it,
and does not stand while one has applied later commits: `declared_loss_elects_no_old_disk_beside_a_running_node_with_later_commits`.

Counting cascaded voters widened a wrong answer, as an independent tester (a model) showed: a silent one counts as connected, so a moved voter was replaced, and a deposed primary passed `MAXLAG`. The lease now keeps counting
a replaced voter as silent until half of the earlier voters hold the change, and a further replacement waits for that: `takeover_of_a_vote_extends_no_lease_while_the_earlier_voters_can_promote`.

## Cost

These need `member remove --lost`, and did not before:

- replacing, emptying or copying the directory of the only follower, or of all followers at once;
- a restart of an asynchronous primary while a follower that it has not yet dropped is emptied;
- with 3 voters, a restart of one voter while another is emptied.

`repair --reseed` of the only follower keeps its node id, and needs no command. The simulation and the history checker now take that step, but only for a node id that a
waiting node names and that no running node has.
