# A seed never left a source that had failed

- **Found by:** an independent tester (a model).
- **Symptom:** a node stayed in `reseeding` until it was restarted.
  - The old disk of an asynchronous primary seeded from a follower that failed. The cluster had no primary, although another follower held all frames.
  - A follower whose source was lost refused each `promote`, although its old database was intact.
  - An empty follower never found the successor of its primary.
- **Cause:** the failure detector and a campaign did nothing during a seed, and a node whose log has no membership knows no voters to survey.
- **Fix:** once the source has been absent for 10 s, `promote` abandons the copy. So does a fetch, if another node is ahead or a member is declared lost. An empty follower tries the primary's other followers.
- **Rejected:** abandoning each copy after that time. The restart of its source would then repeat hours of copying.
- **Failed attempt:** timing the absence per target. Each refused `promote` set the target again.
- **Tests:** `repeated_promotions_abandon_the_seed_of_the_first_one`, `old_disk_of_a_primary_leaves_a_lost_seed_source`, `promotion_abandons_a_seed_whose_source_is_lost` and `first_seed_ends_although_the_primary_is_replaced`.
- **Cost:** a copy from another source starts again. That includes a first seed whose primary needs over 10 s to restart.

## The last voter

`old-disks` seed 31700018022 found the same wait in a follower that seeds from its primary. A change of voters had left it as the only other current voter, and the primary's disk was then destroyed.
No other node could stand, and this one stayed in `reseeding` after `member remove --lost`: only a *fetch* was abandoned after a declaration. It also showed no advice, as a seeding node evaluates no election.

Now any node abandons a copy whose source has been absent for 10 s if it finds no primary and either has a synchronous vote or stores a declaration. With k of at least 1, 10 s without a primary
mean that the election is blocked, and the next primary is probably another node anyway. The copied files stay for the next attempt. The test is `last_voter_abandons_a_seed_from_its_lost_primary_and_is_elected`.
