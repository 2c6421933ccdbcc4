# One quorum function for failover

## Problem

Release 0.2.0 had 18 open replication bugs after 72 fixed ones, and its fixes kept causing regressions. A design review (by a model) sorted them by cause:

| Cause | Open | Fixed |
|---|---|---|
| A primary that acknowledges alone must find out whether its disk is current | 7 | 19 |
| That primary also changes the voters alone | 2 | 11 |
| Four overrides, and quorums other than a majority | 3 | 7 |
| LSNs are unique only where a special case jumps | 3 | 7 |

Each cause had its own mechanism: a follower set in the node file, a start-up check, a lease over a history of voter sets, a proof for lossless promotions, flexible quorums,
and a file that marked the end of a repaired log. Each pair of them had a bug.

## Options

| Option | Open bugs closed (estimate) | Verdict |
|---|---|---|
| Keep patching | 6, one by one | Three others have proofs that no patch exists with k = 0 |
| One protocol, and k = 0 by default | 5 | A paused primary still resumes and acknowledges alone |
| A quorum from three nodes on, and no votes with k = 0 | 8 | With two nodes, an old disk would serve |
| A Raft library | At most 5 | They assume stable storage. One copied disk breaks plain Raft in three steps, so the hard part would stay, beside a second log |
| Voters only by command | 0 | Breaks documented commands |
| An LSN range per term | 3 | Taken. A history id would change every cursor and row version |
| **[The quorum by default](synchronous-default.md), one protocol for every k, and LSN ranges** | 12 | **Built** |

## Design

The ten rules are at the top of `crates/replication/src/failover/mod.rs`, and [an exhaustive model](failover-model.md) checks them. Three ideas replace the mechanisms:

- **A restart, an old disk and a clone are one case:** a process that the log does not name. A quorum that counts one needs one more voter. No node resumes as the primary without an election.
- **Elections, commits and lag use one function.** Whoever can elect can commit, and lag is the age of the last heartbeat that a quorum has echoed. `READ LATEST` rests on the same fact.
- **A synchronous epoch skips 2^24 LSNs per term,** and at most 2^23 frames are uncommitted. So a forced promotion keeps the whole log, and never guesses which frames had committed.

The review proposed a term of two parts, a generation and a counter. Clients compare `term` and `log_term` as integers, so it is one: an election adds 1, and a forced promotion takes
the Unix time in microseconds, or 2^16 more than the highest known term. Two terms are of one generation if they differ by less than 2^16.

## Where the code departs from the review

The review gave k = 0 one standby and no memory of other followers. Porting the directed tests of 0.2.0 showed that each of these was safe or available before, and would not have been:

| Case | Rule that was added | Rejected |
|---|---|---|
| One frozen standby ends `MAXLAG` on all nodes, and one of two voters can never be dropped | Up to five voters with k = 0, under the same quorum function. An absent one loses its vote | A standby that a timer replaces: that is a change without a quorum |
| A rolled-back primary loses commits that only a follower without a vote holds | The membership names those followers, and a restarted primary needs all members. A new one gets frames once an earlier member has stored its name | Shipping to them only what a voter has: one frozen voter would stop all followers |
| A clone at another address leads beside its cut-off original | It waits for an answer or `ECONNREFUSED` from the logged address. No local error counts | Treating other errors as proof, which [failed three times](bug-clone-leads-beside-original.md) |
| A follower that re-seeds blocks its primary's restart for hours, as it cannot sync the epoch frame | With k = 0, data may follow the epoch once a quorum has stored the *term*. Each later election then needs that primary | Committing on the votes alone: a clone of the candidate then wins the next term |
| The two sides of a declared loss both report a lag of 0 | A promotion after `--lost` needs half of each synchronous list and all other members. A vote in an unfinished forced promotion blocks every override but `--without-majority` | |

## Failures and wrong guesses

The directed tests, ported by another engineer (a model), found about 20 defects in the first version that the random simulation had missed in thousands of seeds. Five were losses of safety, all with an override or k = 0.

- **A fix for safety caused a deadlock in the commonest case.** Once a declared loss needed all members, the new follower that replaced the lost one counted as absent, and could not connect until the promotion. A follower that has had no frames is now excused.
- **A leaf that its relay still listed was excused too early.** It may have been promoted since. It now counts only after a report from after the declaration.
- **A restart waited for a re-seed, and the stream was suspected.** So the primary also sent its term in calls. The cause was elsewhere: `--sync-followers 0` on the command line waited to log a change that changed nothing.
  The calls also let a clone with its original's address take the term, although no follower could reach it, and then neither served. Now only a voter that has halted or has a full disk gets the term in a call.
  The commits are "Let a restarted asynchronous primary announce its term by a call" and "Announce a term only on a stream".
- **Automatic changes now write to the log,** so dropping an absent voter ended a primary whose disk was full. Skipping them kept a returning follower out. A membership now takes its space from the reserve file, as the node file does.
- **A forced promotion first excused every lost commit.** Only one that accepts a loss does: after a false `--lost`, the primary halts when the node returns, as it did before.
- **A declaration outlived the voter's return.** That voter elected the node, which then forced a promotion against it, every 25 ms without end. A victory now forgets the loss of its supporters.
- **An independent tester (a model) found two gaps in enrollment.** A connected voter with a hung or full disk kept its vote beside idle spares, so the primary's loss stopped commits; it is now replaced like an absent one.
  And five voters stayed as three, one and one in three zones, because only a zone without a voter attracted one.
- **A CPU quota counted as a slow disk.** The sync monitor now leaves out the time in which the supervisor woke late, and three runs of 60 s at 0.1 cores had no such resignation. Each still had one or two elections and one aborted import.
  In the run that was traced, the followers had elected a successor to a primary that seemed absent, which they cannot tell from a frozen one. [They now learn its pauses](hand-over.md#a-silent-primary).

## Cost

- Every restart of a primary raises the term, and a change of voters takes two LSNs.
- With k = 0, a primary that is rolled back to before its last restart needs `--accept-data-loss`, and a follower whose disk hangs blocks a restart until it is declared lost.
  In the simulation with old disks and k = 0, 19 of 100 seeds now end with a forced promotion; under 1 of 100 did before.
- With k = 0 and other voters, the primary's lag is no longer 0, and that of a follower is about 50 ms higher when idle.
- Five voters with k = 1 commit on three, not two.
- **The code did not shrink as planned.** The review estimated 4,100 lines deleted and 900 added. The election code, node state and node file lost 5,194 lines and gained 5,250. The rules above for k = 0 took most of the saving; named
  transitions, wait reasons, zones and `READ LATEST` took the rest. Giving up the old-disk guarantees for k = 0 with more than two nodes would remove `leader/followers.rs` and much of `support/`.
  A later search found no unused function and one repeated run of seven lines. The mark for lost frames looks redundant beside [the clock's gap](bug-lossy-repair-reuses-lsns.md#the-lsns-of-a-rollback), but it needs no clock, and its jump tells clients and backups of the loss.
  [A third search](#why-the-crate-has-16700-lines) came to the same result.
- Frames that a primary of 0.2.0 logged have no LSN range. If it was cut off with uncommitted frames before the upgrade, and is then forced without a majority, they can share LSNs with those of its lost successor.
  No node can detect that. In one history the successor has received and committed those frames, and in the other it has logged different ones at their LSNs. The survivor has the same disk in both, and gets the same `MINLSN`.
  To answer it is wrong in the second. To discard the frames loses acknowledged commits that a supporter holds in the first, and to keep them but answer `DIVERGED` makes each feed consumer undo them there. So they stay.

## Why the crate has 16,700 lines

The plan was about 11,700, from 15,667. Of today's lines, 13,000 are code, 1,900 comments, 1,300 blank and 500 unit tests.

| Part | Lines | What deleting it would cost |
|---|---|---|
| Streaming, seeds, copies, handshakes and lag | 4,850 | Not failover. It grew, by resumable seeds, the archive, removal for space and `READ LATEST` |
| Elections, the quorum and rejoining | 3,340 | The protocol itself |
| The node's state and file, the supervisor and the waits | 2,800 | Private fields, named transitions and `wait_reason` made this 1,000 lines longer. 165 read released formats |
| Automatic voters, zones, operator commands and moved addresses | 1,540 | An operator would name each voter and address |
| Hand-over, slow disks and the watch for an exit | 750 | A failover would take a timeout, and a slow primary would stay |
| Files that only k = 0 needs | 300 | Old disks of an asynchronous primary would lose shipped commits. Its branches in the other files are not counted |
| Messages, connections, directories, status and options | 3,120 | |

The files that the plan named are gone: the lease, the proof, the start-up check, both follower sets, the last answers, the lost members and the repaired end, 1,244 lines, and also the old quorum, voter and leader, 1,880.
The plan assumed 900 new lines, because it gave up the protection of old disks with k = 0 beyond two nodes, and counted none of the features above. We kept that protection.

Each remaining rule of the election has a counterexample in [the model](failover-model.md) or a directed test that fails without it, as far as a planted bug was tried. A search for repeated runs of six lines finds one signature and lists of fields.
The fixes for the last sweep's five waits added about 30 lines, and found no mechanism to remove. Those for the release added about 60, and a fourth search for repeated lines found only the same signature. The way to a smaller crate is a decision: to support k = 0 with at most two nodes.
