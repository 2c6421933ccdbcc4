# Failover

Options without numbers were rejected by reasoning and not built. All timings come from the 32-core
development VM while other builds and fault tests used it; each table gives the load average.

## One gate instead of three

A synchronous commit must be withheld from its client, from readers on every node, from the change feed and
from checkpoints, also after a restart. Delaying only the reply is what MySQL and PostgreSQL do, and both
expose unreplicated data. Here all four follow from replay, so a gate between the witness and replay covers
them, and is simply open in asynchronous mode.

Recovery then needs the quorum LSN. Replaying only to the checkpoint would hold up to a checkpoint interval in
memory. The witness record had spare bytes, so the quorum LSN rides on a write that happens anyway.

Two traps turned up while designing it:

- A follower that stops reading when its pipeline is full never receives the quorum LSN that would drain it.
  Frames that wait for a quorum therefore apply no back-pressure; the primary's own budget bounds them.
- A `CONFLICT` or a duplicate logs nothing, so a deposed primary could answer it from outdated rows. Such a
  reply now waits for a frame sequenced after it, an empty `barrier` if there is no other.

## Reads on a deposed primary

| Option | Problem |
|---|---|
| A lease | Safety would depend on clocks |
| A quorum round trip per read | Reads would stop whenever commits do, and followers are stale anyway |
| Step down on losing the quorum | Commits that could have finished become `UNKNOWN`, and the window only shrinks |
| **Serve, and report the lag** | Chosen |

Followers echo the primary's heartbeat time. The lag is the age of the newest time that a quorum has echoed,
so `MAXLAG` is exact on a deposed primary and on its followers. The heartbeat also says whether the primary has
a quorum. Without that, one follower that still hears a useless primary would block the election.

## Membership changes must be joint

The first plan was Raft's one-at-a-time change. It is unsafe with flexible quorums. With 5 voters and k = 2,
add x: {primary, a, x} commits, and {b, c, d} elects under the old membership. So until a membership frame is
committed, commits and elections satisfy all memberships since the last committed one. That allows any change:
the first k voters at once, a replacement in one frame, a new k.

The old membership need not *commit* the frame. It only has to be unable to elect someone without it, which can
take fewer voters. That lets a primary replace its only follower. A unit test checks the intersections for all
pairs of memberships over 6 nodes.

Asynchronous clusters log their voters too, because concurrent promotions need a majority of something. The
alternative, a list in each node file, has no order. The cost is one LSN per follower, which shifted the
expected LSNs of four tests and of the tutorial.

## Proving that a promotion is lossless

n − k votes prove it. With k = 0 that means every node, so one dead follower would forbid a switchover. The
second proof is the old primary's vote, as it holds all that it acknowledged. That is only true if no later
primary existed, so each vote reports the candidates that its node has voted for, and they must all vote too.

A forced promotion jumps by 2^40. Deriving the target from the term would allow only 8,191 terms, and deriving
it from the log alone lets two promotions pick the same one. Voters store the target with their vote.

## The survey is the pre-vote

A follower without a primary asks all voters for their whole state. The same answers tell it where the primary
is, which follower it can catch up from, whether it could win, and who should go first. The most advanced voter
starts at once and each other waits its turn, so elections need no random timeout and rarely a log transfer.

Votes are handled on the thread that receives frames. Handling them on the sender's thread would have needed
the term and the log position under one lock, and the simulation would not have exercised that race.

### How long a survey waits

A frozen node never completes a round, so a round ends after 150 ms, or later on a slow network. The first rule
waited twice a decaying maximum of all answer times. A primary that resumed from a pause answered its old
requests up to 1 s late, and that estimate survived until the next outage, because nothing is surveyed in
between. Two rounds then each waited for their 1 s call timeout. Only a second fault shows it, so it looked like
noise of FUSE in three series of fault runs.

| Rule | Pause in commits, 16 consecutive freezes (`waybill-checker failover --scale 0.25 --faults pause,pause,...`) |
|---|---|
| One decaying maximum | 997 ms at the first, then 1,349 to 2,342; six above 2 s |
| **Each node's last answer time; only nodes that have not answered count** | 943 to 1,190 ms |
| Forget the maximum when a primary is found | Not built: the late answers can arrive during the next outage |
| End the round when enough voters have answered | Not built: a follower would never see the answer of a distant primary |

Five runs each of the other faults that had exceeded 2 s then took at most 1,133 ms (a destruction after a pause) and 1,177 ms (with an
isolated follower). Five more freezes took at most 1,379 ms, and five partitions of the primary 1,028.

Votes wait for a sync, so their times are kept apart. Otherwise the survey before each attempt would reset the estimate,
and voters with slow disks could never elect anyone. Slow networks gain too. With three nodes behind delaying proxies, three consecutive freezes
took 1.6, 1.3 and 1.6 s until a new primary served at a round trip of 80 ms (before: 1.7, 1.7, 2.6), and 2.0 s each at 160 ms (2.3, 2.3, 3.0).

## Rejoin cuts the open log

The first version closed the database, cut the log and recovered. That seemed cheap, as only the minority side pays.
But in 100 failovers a follower answered `LOADING` 14 times, for 122 to 1,242 ms, although it had never applied
the frames that it removed.

| Option | Problem |
|---|---|
| Serve the old database until the reopened one has passed it | Twice the memory. The new store recycles table files that old views still read. `MINLSN` waits on a database that never advances |
| Hold reads until the reopening ends | Trades errors for a second of latency, and still ends snapshots |
| **Cut the log under the running database** | Chosen. Uncommitted frames are only in the log and in the quorum gate |

The cut writes no existing block: it lowers the witness, removes later segments, and starts an empty one. The
steps on disk are those of the closed cut, so they need no second crash argument. The work was in memory:

- A cursor past the cut would continue with the new frames at the same LSN. The log lists its cuts, and such a
  cursor reports truncation. Ending every cursor would have given change feed readers a false `TRUNCATED`.
- A relay could compare a follower with the old frames and then send it the new quorum LSN, which would commit
  that follower's diverged frames. A cut therefore ends all streams, like a change of role.
- A diverged membership frame can have replaced the gate's earlier ones, so the gate is rebuilt from the replay
  state instead of being trimmed.

Frames that were applied, which takes `--accept-data-loss`, still need the recovery: there is no undo.

## Measurements

Five nodes on one disk under `waybill bench` (40,000 commits/s, 150,000 reads/s, no import), at load average
52 to 72. The figure is the longest gap between acknowledgements of probes that wrote to every node each 3 ms.

| Event | k | Gap, ms |
|---|---|---|
| Switchover | 0 | 26, 33, 36, 31 |
| Switchover | 2 | 50, 48, 25, 27 |
| SIGKILL of the primary | 2 | 798, 882, 782 |
| SIGSTOP of the primary | 2 | 961, 980, 954 |

Closed loop, 4 followers, no reads, 5 s per run, in thousands of commits/s:

| Load average | k = 0 | k = 1 | k = 2 |
|---|---|---|---|
| 50 | 292 | 221 | 224 |
| 67 to 73 | 143 | 96 | 126 |
| 71 to 87 | 155 | 75 | 65 |
| 93 to 101 | 90 | 146 | 101 |

The quietest round gives 76%, below the target of 80%, and the others show mostly noise. CPU per commit in that
round rose from 15.0 to 17.0 µs on the primary and from 4.1 to 5.3 µs on a follower, which syncs and reports
each group instead of every 5 ms. Pacing the voters slightly is the obvious next experiment; it needs a quiet
machine.

With k = 0, the commit before this feature (`5a41acf`) and the one that adds it (`7e10c51`) used 16.8, 15.4, 14.9
and 16.7, 14.5, 15.1 µs of primary CPU per commit, alternately, at load averages of 400 to 740.

### The ledger load with k = 2 on one host

The goal was to pass at 80% of the asynchronous rate. **That was not shown.** The peaks reach 81 to 97%, but no run of the full load passed in either mode.
Commit p99 in ms, in three alternating runs:

| Load | k = 0 | k = 2, at 80% of that rate |
|---|---|---|
| `973b460`, the full load for 20 s on its own VM, 100,000 commits/s | 18.8, 14.3, 13.0 | 22.8, 19.4, 30.5 |
| The same at 150,000 | 150, 39, 58 | 25, 977, 333 |
| `61fa65b`, 100,000 commits/s for 6 s on 16 cores, half of the reads and no import | 41.8, 4.4, 4.7 | 7.3, 19.6, 7.8 |

With all data in memory, k = 2 adds 0.4 ms to the median. On one disk it more than doubles it, from 1.6 to 3.7 ms: a commit waits for four syncs in a row instead of two,
and five nodes instead of one sync each group. The disk of the first two rows was not probed.

| Option | Verdict |
|---|---|
| Short time slices for the sender and supervisor threads | Built and dropped. In memory at 60,000 commits/s, p99 was 6.1, 13.2 and 4.8 ms with them, and 4.2, 4.3 and 3.2 without |
| Only k voters sync each group | Not built. When one of them stalls, commits would wait up to 20 ms for another |
| Ship a group before its witness | Not built. It saves one sync of four, but a follower could then hold frames that the primary's recovery may trim |

## What the simulation catches

`waybill-simulation failover` adds promotions, membership changes, lost disks and partitions of the primary. Its
model's history may only grow, so it runs no forced promotion; directed tests cover those, with a power loss at
each I/O step. Ten planted bugs, each run until the first violation or for 150 s:

| Planted bug | First failing seed |
|---|---|
| The term is forgotten at a restart | 0 |
| Recovery takes the whole log as committed | 1 |
| A commit waits for one follower too few | 4 |
| A vote for a shorter log | 16 |
| Syncs are reported to the old primary after a vote | 19 |
| An election needs only a majority | 107 |
| A membership change ignores the earlier membership | 138 |
| Earlier terms commit by counting copies | None; now a unit test of the tracker |
| No barrier | None; now a process test |
| A copied directory keeps its vote | None; a directed test |

The fifth survived at first, because the pre-vote makes sure that voters have already lost the primary. It took
a new fault: a manual promotion of a node that alone is cut off from the primary. The real bugs that the
simulation found are in `bugs.md`.
