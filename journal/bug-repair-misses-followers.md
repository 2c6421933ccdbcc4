# A repair of the primary asked only the listed follower

- **Found by:** an independent tester (a model).
- **Symptom:** all nodes had stopped, the end of the primary's log was damaged, and `repair` listed the follower that was behind. With a witness, it refused and advised giving up commits that another running follower held. Without one, it succeeded 13 acknowledged commits short, and the primary then halted.
- **Cause:** discovery goes from a follower to its primary and from there to the other followers. The primary was the stopped node.
- **Fix:** unless `--no-discovery` is given, the repair of a primary also asks the followers in its `node` file. The finder suggested the voters that a follower reports, but those omit followers without a vote.
- **Tests:** `primary_is_repaired_from_an_unlisted_follower` and `primary_without_a_witness_is_repaired_from_an_unlisted_follower`. Both fail without the fix.
- **Cost:** without a witness, a recorded follower that is down refuses the repair until `--no-discovery` gives it up.
