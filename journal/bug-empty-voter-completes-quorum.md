# A voter that had removed its database completed a quorum

**Finder.** The simulation: `small-disks` 41104900006, one of about 1,950 seeds of that mode in the sweep for the release.

**Symptom.** With k = 1, a term had a primary while the previous one still committed. The voter that had served both halted with a forked history. That seed lost no commit,
but a voter that had not yet learned of those commits would have removed them, and the new primary would have gone on without them.

**Cause.** A node without a database supports a candidate without storing the term. That was meant for a new follower, or for a disk from before its first seed, whose process is not admitted.
A voter that removes its database for a seed keeps its node id, and its process can be admitted. So it counted as one that remembers its vote, finished its seed from the old primary, and reported syncs to it.

**Fix.** The process that has removed its database no longer calls itself empty, and so supports nobody until it has its frames again. After a restart it cannot know of that removal.
So any empty supporter now counts as a process that is not admitted, and the quorum needs one more voter. [The model](failover-model.md) has no removal for a seed, which is why it missed this.

**Test.** `voter_without_a_database_elects_no_primary_beside_the_old_one`, with and without a restart. It failed before the first change. Its case with a restart also passes without the second, which rests on reasoning alone.
