# Followers of an asynchronous primary without a database advised no step

- **Found by:** the simulation, `old-disks --seed 2400000547` at 996e335 (1 of 1,000 seeds in that run).
- **Symptom:** with k = 0 and two nodes, the second becomes the primary by a switchover. It is then rolled back to a disk from before its first seed, which has its node id but no database, and both nodes lose power. Each then waits for the other as its upstream. A plain `promote` changes nothing, and `progress` advises no step.
- **Cause:** the wait is right. The first node cannot tell this history from one in which the lost log had further acknowledged commits, or in which the empty node is a clone and its original still commits. So it is a lost asynchronous primary, and needs `promote --accept-data-loss`. Two things were wrong. No node said so. And the simulated operator counted a primary as lost only once its id had disappeared. That usually happens, because a serving follower makes the empty node take a new id, but a restarted one refuses it earlier.
- **Fix:** with k = 0, a follower whose primary's address answers without a database says so in `progress`, and names the forced promotion. That also covers an emptied disk. The simulation counts a primary without a database as lost, asserts the advice and 60 s without a commit, and then takes the existing step. The forced promotion needed no change, and the seed passed with it.
- **Test:** `promotion_is_advised_and_forced_after_the_primary_has_lost_its_database`, with two and three nodes, with the old id and a new one. It failed without the fix, and replaces an expected failure that ran the seed.
- **Wrong guess:** the first fix read the answers of the current survey. A late answer is missing there, so the advice was absent in a third of the polls. It now uses the last finished call.
- **A regression of the advice:** an independent tester (a model) had a follower miss a switchover. It took the emptied former primary for the lost one, although the successor was only stopped. The advised command was refused for lack of a majority. The message now names the silent voters first; `follower_that_missed_a_switchover_names_the_stopped_successor` fails without that.
- **Cost:** none; only a message changes.
