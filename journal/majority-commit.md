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

**Reads on the primary pay for it.** Beside 150,000 commits/s with k = 1, a point read there took 0.59 to 0.64 ms at p50 instead of 0.18 to 0.20, and 4.0 to 5.8 at p99 instead of 2.7 to 3.6
(three alternating runs on a VM with other jobs). With k = 0 it took 0.19 instead of 0.17, in one run. Reads on followers never wait. A read could skip the wait if no unapplied commit wrote its rows,
but scans and indexes would need their own test, so that is not built.

The parts of an import are answered early too. In the prototype they were not, and each held back the replies behind it.

## The voter that is not needed

Both voters synced every group twice, and on one disk their requests delay each other. The review's prototype paused a fixed voter, so a stall of the other stopped commits.

| Option | Verdict |
|---|---|
| The primary tells a voter to sync lazily, and cancels that when a commit is late | Not built. A new message, and a timeout to tune |
| Send in batches of 20 ms, and at once if a commit has waited 2 ms | Not built. The next row has most of its gain |
| **A voter that the last commit did not need gets frames every 4 ms** | Chosen. It syncs whatever arrives, so it needs no change. When its report commits a frame, the roles swap |

A stall of the active voter thus delays commits once, by at most the interval, and no failure detector is involved.
`benchmarks/follower-faults.py` at 150,000 commits/s, with three nodes on tmpfs beside other jobs, four trials each: the slowest commit took 10 to 17 ms without a fault, 15 to 20 with a killed voter, and 14 to 18 with a frozen one.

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

## Packing while a group waits

The primary compressed each group before its write, up to 128 KiB, and the voter the rest before its own. At 300,000 commits/s that was a quarter of the primary's `sync` stage, and it lengthens the wait for the previous group too.

A thread that packs the waiting frames gained 0.3 ms in those two stages, for 0.7 to 1.4 µs more CPU time per commit. Own disk, 300,000 commits/s, runs of 6 s on a 32-core VM, p50 / p99 in ms:

| | Steal time of 4 to 5% | Steal time of 0.1% or less | `previous_group` + `sync` there |
|---|---|---|---|
| No packing ahead | 6.59 / 15.9 | 4.70 / 8.7 | 0.44 + 0.82 |
| A thread, from 16 KiB on | 5.97 / 10.4 | 4.57 / 8.6 | 0.35 + 0.62 |
| A thread, from 32 KiB on | 5.69 / 10.0 | 4.47 / 9.1 | 0.37 + 0.65 |

**The sequencer does it instead.** It slept for 100 µs between its steps, which is about the time to pack 32 KiB, so this needs no stage, thread or wake-up. It packs nothing while it has a backlog.
This form was measured only on a VM with other jobs, with all nodes on tmpfs and syncs of 0.3 ms. Three alternating runs of 4 s at 300,000 commits/s:

| | p50, ms | p99, ms | `previous_group` + `sync` | Peak, thousand commits/s |
|---|---|---|---|---|
| No packing ahead | 5.41, 6.00, 11.4 | 15, 23, 39 | 1.36, 1.45, 2.08 | 387, 375 |
| **In the sequencer** | 4.38, 5.28, 7.86 | 12, 25, 19 | 0.93, 1.22, 1.51 | 378, 375 |
| A thread | 4.03, 14.2, 9.23 | 35, 61, 57 | 0.85, 1.15, 1.22 | |

## What gained too little

The commit "Add switches that measure the commit path" has all of these, and the next one reverts it. One machine, runs of 6 s without an import. The runs at 150,000 commits/s are those with a steal time of at most 0.5%;
another run of each had 4 to 11%, and a p50 of 6 to 8 ms whatever the variant.

| Variant | 100,000/s: p50 / p99, ms | 150,000/s | Remark |
|---|---|---|---|
| None of them | 3.38 / 7.1 | 5.84 / 11.4 at 3.7% steal | |
| Never more than one group in flight | 3.57 / 7.9; 3.31 / 7.3 | 4.44 / 8.6 | The reference on this disk. Overlap stays for [slow disks](slow-disks.md) |
| A group every 250 µs, up to four in flight | 3.55 / 6.9; 3.61 / 7.1 | | `previous_group` falls from 0.4 to 0.09, and the other stages take it all back. 4 µs more CPU time |
| Another group only after 1.5 ms | | 4.99 / 8.7 | |
| The voter's write thread also writes the witness, and another takes the next group | 3.40 / 7.5; 3.32 / 7.6 | 4.28 / 8.3 | `voter_witness` falls by 0.06 to 0.08. Not worth a second threading mode |
| One thread writes each group and its witness, on both nodes | | 5.04 / 9.5 | A quarter fewer device requests, and 2.7 µs less CPU time |
| At least 1.2 ms between groups | | 4.68 / 9.0 | The same savings |
| The primary pauses 0.7 ms between witnesses | 3.48 / 7.4 | | |
| No packing on the primary and the voters | 3.96 / 8.7 | | A third more bytes on the disk |
| The sequencer never pauses | | 4.21 / 9.1 | `queue` falls by 0.1, but each submission can wake it |

**Wrong guess:** we took the disk for a saturated queue, in which fewer groups would shorten every sync. With a quarter fewer requests, a voter's sync still took 0.6 ms, against 0.13 in a tight loop on the idle disk.
We infer that most of it is waking halted virtual CPUs, twice per request. For the same reason the witness costs as much as the log: the number of requests counts, and not their length. It had seemed to cost more because
its stage includes a hand-off between threads.

Two older mechanisms also got an off switch. Carrying a lone commit through on one thread saves 0.19 ms of 1.04 at 200 commits/s with k = 0, and nothing back to back or with k = 1, so it stays.
The threshold for starting the replay of a group before its write had only a run with 7% steal time, and remains unmeasured.

With k = 0 at 150,000 commits/s, p50 / p99 was 2.49 / 5.4 ms without the early replies and the time slices, and 2.43 / 4.9 with them.
With its own disk and the packing thread, sending every group to both voters gave 4.25 / 8.3 against 4.57 / 8.6, the opposite of the first series. So the standby interval may cost up to 0.3 ms where no disk is shared.

## What is left

A typical commit at 150,000/s on one machine takes 4 ms: 2.0 in its three syncs, 0.5 behind the previous group, 0.7 between the nodes and their threads, and the rest in the I/O threads and the sequencer.
The breakdown's limit of 1.6 ms is missed. Polling instead of sleeping would remove much of the difference, at the price of several busy cores per node; the review measured 0.5 ms for CPUs that never halt, and almost no change in p99.
At 300,000/s the slowest 1% wait mostly for the sequencer, which is then near its limit whenever the CPUs are contended.
