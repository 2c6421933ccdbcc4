# A re-seed that is avoided, or has no room

Two gaps remained after [copies became resumable](resumed-copies.md). At 2 TB, each costs hours or an operator.

## A running follower reads the archive

A follower that was cut off for longer than the retention copied everything, although `--repository` had its missed log. Only a restart used that.

| Option | Result |
|---|---|
| The process executes itself again, and so runs the step before the start | 20 lines, but it stops listening, so it cannot vote, and a liveness probe kills it |
| A job appends the archived frames to the database | It would race with a vote, a fetch or a rewind, which one thread serializes today |
| **A thread only reads the archive, and the supervisor appends its batches as a relay's** | Chosen. Whatever closes the upstream's connection also drops the channel. The state machine sees no object storage, and a test fills the channel by hand |

The archive is tried when an upstream offers a seed, and again for as long as each pass adds frames. So an archive that is stopped, foreign or has a gap costs one attempt, and then the seed starts.

## A re-seed without room for two copies

A follower on a disk that was over half full could never re-seed: it checked the space every 5 s until an operator deleted its directory. It now does that itself if other nodes hold all that it has.

- **What proves that?** The offered checkpoint is later than its log, and was committed by a synchronous quorum. The follower cannot have been in that quorum, so every later election meets a node that was.
- **That is not enough in practice.** The other voter may since have lost its disk, and the old copy would be the only second one. So the follower also waits for a lag mark from after the offer, which shows a live quorum.
- **The first idea was the heartbeat's `has_quorum`.** But a seeding voter answers heartbeats, and so would have confirmed its own quorum. It now answers nothing while it waits.
- **It keeps its node id.** With a new one, a cluster of three that loses the other voter during the seed would need a forced promotion. With the same one, it only waits for the seed. An empty node grants no vote.
- **With k = 0 nothing is removed,** because only the primary is known to hold the data.

The node file changes first, so a crash leaves an empty node, whose next seed removes the remaining files.

The simulation's full disks never met a truncated log: no removal in 200 seeds. Its new fault stops a follower until the primary has truncated, and then shrinks its disk.
That reached 77 removals in 2,400 seeds of three modes, so it became the mode `small-disks`, with one removal in two seeds. The first failure was in the simulation itself, whose check after a crash expected a log. `seed_alternatives` in the replication tests fails without the wait for the mark, and without the removal after a crash.

**Seed 9400891 of that mode found a real gap.** After the removal, the node took its seed from a relay that was behind, and so had an older log than before, in the same process.
The rules for old disks apply only to a restarted process. It could have voted with an outdated membership, or served older rows. It now does neither until it has its former last frame, and the simulation checks that.
Refusing such a seed would be simpler, but an idle relay may take no newer checkpoint.
With that fix, about 2,000 seeds from 9400000 on had one violation, of progress, in a run without any small disk: seed 9401532 waits for a follower's former node id, after a crash during the change from k = 0 to k = 1.

## The spool

It held frames unpacked, so it was twice the size of the log that had arrived, and the new database packed them again. It now stores them as they arrive.

## What stays

A follower whose link or disk is slower than the log [cannot catch up](slow-seeds-and-read-errors.md), by any order of sending. What did end such seeds needlessly was [a sender that was slower than its link](bug-stalled-followers.md).
