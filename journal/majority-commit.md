# The serial path of a majority commit

## Problem

With three voters and k = 1, no ledger run passed even at 40,000 commits/s. The [breakdown](time-breakdown.md) put the median at 4 to 4.8 ms, 70% of it in four syncs in series
or behind another group's: the primary's log and witness, then a voter's log and witness. The primary's replay followed, because it may not begin before the quorum.
A performance review (by a model) had prototypes for three of these terms, with no crash or failover test, and one of them broke a promise.

## How few syncs are possible

| Sync | Can it leave the series? |
|---|---|
| The primary's log | No. Followers receive only what the primary has synced |
| The primary's witness | **Yes.** Only the reply needs it, so it runs beside the voter's two |
| The voter's log | No |
| The voter's witness | No. See below |

A voter that reports before its witness (the review's `EARLY_ACK`) can trim a damaged group that it has confirmed. We looked for a form that keeps the promise on each node, and built none of these:

| Option | Why not |
|---|---|
| Write the log and the witness together, with one flush | A power loss can keep the witness and tear the group. That is byte for byte the state after damage, so the node must halt at ordinary power losses |
| The same, and fetch the group again instead of halting | Recovery would then change files after damage below its mark, and depend on a peer |
| Put a second copy of the group into the witness record | It survives any single fault, as the witness's own two copies do. But damage in the last group would be repaired silently instead of halting, and the log's bytes double |
| Let the primary remember what the voter has confirmed | The promise then holds for the cluster, and not for the voter |

So three syncs is the minimum. Each is a write and a flush on this virtual disk, which has no FUA. `RWF_DSYNC` would make it one request on a device that has FUA;
we have none to measure, and [it gained nothing here](log-io.md#space-and-sync-method). Every 4 ms a sync also writes the inode, because ext4 without a journal flushes the modification time even
for `fdatasync`. Only the mount option `lazytime` or a journal avoids that; no flag of `open` does.

## Shipping beside the witness

A voter can now hold frames that the primary later trims: the primary loses power before its witness, and the synced group is damaged. That needed no new rule of failover, for three reasons.

- Replies, reads and the quorum LSN in heartbeats all wait for the primary's witness, so such a frame was never exposed anywhere.
- A restarted primary needs an election, and then fetches the frame or replaces it. The new term skips its LSN.
- A voter that reconnects to the running primary while it is ahead was already postponed, as a snapshot of the primary's disk is.

**The prototype shipped every frame early, which is wrong.** A follower opens its gate when it sees a membership with k = 0, and would have exposed the frames behind it before any witness of the primary.
Frames are therefore shipped early only while the last membership is synchronous and witnessed. `ship-early-without-quorum.patch` plants that bug.

The primary counts its own copy from its log sync on. Otherwise a report that precedes its witness would commit nothing until the next report.

The model has three scenarios with such a frame, of 2.4, 2.9 and 8.1 million states, and finds a loss in six steps if the reply does not wait for the witness. Its first version reported a loss that was none:
a frame had its quorum, a forced promotion declared its holders lost, and the reply left afterwards. A reply can always be late, so the promise now dates from the quorum.
The simulation damages the first unwitnessed frame at half of its power losses: 395 times in 2,000 new seeds, without a violation.

## Replying before replay

| Option | Verdict |
|---|---|
| Replay before the quorum, and publish at the quorum, as with k = 0 | Not built. No read would wait, but a deposed primary would have to undo rows in its memtables, caches and commit ids, or stop serving reads and recover |
| **Reply at the quorum; a read on the primary waits for the last acknowledged LSN** | Chosen |

Writes needed no change: the sequencer already brings prefetched rows and commit ids up to date from the unapplied writes. All reads pass two functions of the session, and `INFO`.
Three things limit the lead of the replies:

- A schema change or the commit of an import is answered after its publication, and holds back later replies, because the next write is bound to the published catalog.
- The lead is at most 1 MiB of log, or an overloaded primary's reads would wait for its whole backlog.
- There is none while the store's pressure slows admission. We first meant to let replay pass that pressure up to the acknowledged LSN. But 1 MiB of patches can copy gigabytes of rows.

The parts of an import are answered early too. In the prototype they were not, and each held back the replies behind it.

## The voter that is not needed

Both voters synced every group twice, and on one disk their requests delay each other. The review's prototype paused a fixed voter, so a stall of the other stopped commits.

| Option | Verdict |
|---|---|
| The primary tells a voter to sync lazily, and cancels that when a commit is late | Not built. A new message, and a timeout to tune |
| Send in batches of 20 ms, and at once if a commit has waited 2 ms | Not built. The next row has most of its gain |
| **A voter that the last commit did not need gets frames every 4 ms** | Chosen. It syncs whatever arrives, so it needs no change. When its report commits a frame, the roles swap |

A stall of the active voter thus delays commits once, by at most the interval, and no failure detector is involved.

## What each change gained

A quiet 32-core VM, runs of 6 s without an import, steal time under 0.7%. Each row adds one change. Two runs each, as p50 / p99 in ms.

| One machine, 100,000 commits/s | Run 1 | Run 2 | Device writes/s | The stage that changed, typical |
|---|---|---|--:|---|
| Before | 4.66 / 12.1 | 5.14 / 9.7 | 20,500 | |
| Shipping beside the witness | 3.75 / 11.5 | 4.14 / 11.9 | 21,100 | `witness` 0.7 to 0 |
| Replying before replay | 3.55 / 9.1 | 3.83 / 11.6 | 21,100 | `replay` 0.46 to 0; in the slowest 1%, 1.8 to 0.2 |
| Time slices of 100 µs for the sender and receiver threads | 3.65 / 10.2 | 3.79 / 8.7 | 20,400 | `network` 0.43 to 0.35. The total is within the noise |
| The other voter every 4 ms | 4.93 / 10.2 (3.2% steal) | 3.38 / 7.1 | 17,800 | The three syncs 2.1 to 1.9 |
| Every 10 ms instead | 4.83 / 10.2 (3.0% steal) | 3.40 / 6.8 | 17,400 | No further gain |

With its own disk at 300,000 commits/s, one run each: 6.67 / 13.7 before, 5.75 / 11.2 with the first three changes, and 5.51 / 11.6 with the fourth.
So racing voters cut no tail that we could measure, but those two voters had steady syncs on tmpfs. There the largest stage is the reply, in the primary's I/O threads: 1.0 ms, and 5 to 7 in the slowest 1%.

The review had seen 4 to 5 ms between the primary's sync and a voter's receipt in the tail. That interval held the witness, and it is now 0.9 to 1.3 ms with the way back.
