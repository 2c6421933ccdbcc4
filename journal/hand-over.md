# Replacing a primary that is silent, slow or stopping

## Problem

[Failover](failover.md) was safe, but it took 0.9 to 1.4 s for a frozen primary, and SIGTERM cost the same election as a crash. A
primary with a slow or low disk was never replaced: with its disk at 10 MiB/s, commits waited 17 s beside four healthy followers.

Unless stated otherwise, figures come from five 8-core VMs with k = 2 and a round trip of 2 ms, and `waybill bench` on a sixth at
40,000 commits/s and 50,000 reads/s.

## A silent primary

Of the pause, 750 ms were the timeout. The rest was mostly surveys, each of which waited 150 ms for the frozen node.

| Option | Result |
|---|---|
| A shorter `--election-timeout` | Not built. The same timeout decides that a primary which answers cannot commit, and overload causes that too |
| **A timeout of its own for silence, 2/5 of the other** | Chosen. It needs an election's worth of voters without a heartbeat, and an unanswered call from the candidate |
| **Wait for a silent node once, not in each survey** | Chosen. The first survey starts at half of the timeout, so its wait overlaps the other half |
| **Survey at once when the stream ends, then at intervals that grow from 2 ms** | Chosen. The intervals were 25 to 50 ms |
| An adaptive detector | Not built. Under load a heartbeat arrives with each group, so it would learn a timeout below TCP's 200 ms for a retransmission |

The three were built together, so their separate gains are known only by that arithmetic. Together they took a frozen primary from 943 to
1,190 ms to 433 to 551 ms in `waybill-checker failover`, on one host.

A follower that has stopped reading, because its own pipeline is full, gets no heartbeats either. It does not count that as silence.

The first survey started at the next poll, up to 50 ms late. With an exact deadline, the election starts 310 to 330 ms after a freeze in most trials, instead of 340 to 360.

**Under a CPU quota** of 0.1 cores, imports caused an election about once a minute (in 3 of 5 runs of 60 s). Heartbeats then arrived with pauses of about 200 ms, and of up to 700 ms,
because the kernel gives the quota to one run queue after the other. No voter can tell one such pause from a freeze, but it can tell that there have been others.
The timeout now grows to three times the longest recent pause on the stream, up to two election timeouts, and returns to 300 ms after 10 s without a pause above 100 ms. It never falls below that, unlike the adaptive detector above.
Six further runs had no election. The cost is a slower failover for 10 s after a pause. A first pause of over 300 ms still causes an election.

## A killed primary

An idle primary was replaced in 54 to 101 ms, and a loaded one in about 400. Its followers' connections closed 100 to 140 ms after the signal, and later
as the process grew. A profile of the exit of a 1.2 GB process had 335 of 344 samples in `exit_mm`: the last thread frees the memory, and only then closes the descriptors.

| Option | Verdict |
|---|---|
| Huge pages for the heap | Not built. They [stall the commit path](page-faults.md), and the delay would still grow with the memory |
| A second process that shares the address space, and frees it later | Not built. `ps` would show the memory twice, and killing by name or by cgroup ends both |
| A shorter timeout for silence | Not built. It is already near TCP's 200 ms for a retransmission |
| **An idle connection, held by a thread with its own descriptor table** | Chosen. A thread that is not the last one closes its table at once |

Each voter has two such connections, because one of those threads can be the last. The thread blocks all signals and wakes no task, as both would write to a
descriptor that it does not have. The port of the dying process still accepts connections, so the survey cannot get a refusal. It waits 50 ms for an answer
instead of 150, which keeps a proxy that closes all connections from causing an election.

At 0.8 GB the successor now serves 63 to 69 ms after the signal, in place of 129 to 154. At 1.1 to 1.8 GB it is 38 to 97 ms, in place of about 210. Clients take
longer, because they start to search only after 100 ms of silence.

## The calls of an election

A trace of three SIGTERMs gave 5 to 10 ms for the drain, 14 to 30 until the election started, and 18 to 26 until the successor served. Then 50 to 75 ms passed
until the slowest commit ended.

| Change | Result |
|---|---|
| **A spare connection to each voter,** so that a call takes one round trip instead of three | The successor serves after a median of 32 ms (27 to 45, 10 trials), in place of 42 to 58 (7 trials while the hosts were quiet) |
| **The generator waits for a probe before it reconnects,** as the clients do | It had reopened 300 connections to the former primary every few milliseconds, and resent their commits. The gain was hidden by steal time: 109 to 426 ms |
| The primary names its successor, which skips the survey | Not built. It would save one round trip |

With both changes the slowest commit fell from a median of 106 ms to 63. About 30 ms of that are the new connections and the backlog.

## Resigning

| Option | Problem |
|---|---|
| Ask the best follower to run a switchover | Built first. A switchover fetches the primary's whole log and then needs its vote, and both wait for the disk that is to be left |
| **Step down, and tell the voters** | Chosen. They hold the ordinary election, so there is nothing new to prove, and a lost message costs only the timeout |

The primary first holds back new writes and lets those in flight finish, so after SIGTERM none is ambiguous. Two details were needed:

- A node that has resigned has the most advanced log, and would win again. So would a voter whose disk is also low, and two such nodes
  would pass the role back and forth. They now stand last.
- If its last frames are not committed, it gives no pre-vote, or the candidate would fetch them from the slow disk. Otherwise it
  votes, which lets 5 voters with k = 1 hand over while one is down.

A low disk first had to last 1.5 s, so that disks which fill together would cause no hand-over. Commits were refused meanwhile, and such
disks cross the threshold many seconds apart anyway. Without the wait such disks cause a few needless hand-overs:
three in as many minutes, while the free space of all nodes hovered around the reserve under load.

## Telling a slow disk from a high load

Followers get frames only after the primary has synced them, so they are idle whether their disks are good or equally bad. The
first design therefore timed each slow group again on the followers. It needed 750 ms of groups that they synced four times as fast, and one other
group reset the count. Two trials resigned after 1.5 and 5.6 s. A trace of the primary's positions, in which nobody resigned, gave these times per group:

| Limit | Primary, ms | Followers, ms |
|---|---|---|
| The primary at 10 MiB/s, while it keeps up | 76 to 95 | 2 to 7 |
| The same, once it falls behind | 58 to 510 | 2 to 27 |
| **All nodes at 10 MiB/s, first 6 s** | **67 to 95** | **2 to 6** |
| The same, later | 32 to 506 | 34 to 241 |
| All nodes at 200 operations/s | 84 to 102 | 4 to 21 or 77 to 99, for seconds each |

**No such rule can be right,** because the first and third rows are the same. A follower syncs fewer and larger groups, so under a common limit
only the primary is slow, and its successor would be too. The first rule had passed that test by luck.

| Option | Problem |
|---|---|
| Count only syncs above 150 ms | Fits the 100 ms time slice of one throttle, and leaves a primary at a p99 of 125 ms |
| Hand over once, and stay if the successor is slow too | Aborts imports for nothing, and the next primary must learn that it is the second |
| **The voters write 8 MiB with 32 syncs, and must answer in 250 ms** | Chosen. It loads disks that may be too slow already, so it runs only on suspicion and backs off to once in 48 s |

The comparison stayed at first, as the trigger of the probe: each group added its time less three times the followers'. Replayed on the trace,
that fired after 1.2 to 1.4 s. On the next set of VMs, whose commits took longer, it took 1.3 to 5.8 s: the rule had been fitted to one network. With the
probe deciding, it was not needed at all, and was deleted. The trigger is now 750 ms of the primary's own slow syncs, or one of 1.5 s. The primary
resigns only during a slow sync, or a stall that all disks shared would end with a passed probe and a needless hand-over.

Syncs of 1 s each reached that trigger only after 3 s, because it needs three of them. The current sync and the earlier slow ones now count together toward the 1.5 s.

On five machines, the imports of a preload (200 to 430 MB/s of flushes and merges on each node) reached that trigger, the probe passed, and the resignation aborted the import. Lag had been 3 to 42 ms.
So while an import is open, and for 6 s after it, syncs must have been slow for 6 s. Without imports a wrong resignation costs about 70 ms, and the trigger stays short. The preload was not repeated on such machines.

In the second run of [the peak hour](peak-hour.md), a primary resigned after a stall of about 2 s, and its successor served 155 ms later. The slowest commit of that window took 2.7 s.
The commit of 7 s, which we had blamed on it, was 20 s earlier, while the caches were cold. It fits the [starved connections](resumed-prefetch.md#connections-that-starved) of that build.

One run at 300,000 commits/s had an election and a slowest commit of 3.9 s, and its log was not kept. **The cause is unknown:** it did not recur in 3 minutes on a quiet host. We tried the candidates at 10,000 commits/s:

| Fault | Result |
|---|---|
| All three nodes stop for 3.9 s, as under a paused VM | No election in four trials |
| The primary's syncs hang for 5 s | It resigns, and the slowest commit takes 1.9 s |
| The same, just after an import has committed | The voters depose it, and the slowest commit takes 4.3 s |

The last row has no import to protect, so one sync of 1.5 s now counts as soon as none is open, which gave 1.9 s. A successor in that layout has only 6 CPUs for a load that takes 6.6, so the 3.9 s may also have been its backlog after a short election.
`benchmarks/ledger-load.sh` now prints the nodes' warnings with each verdict.

Followers whose disks cannot pass the probe even when healthy never get the role this way. Syncs below 50 ms never count as slow.

## A link that is slower than the log

A distant voter fell behind the retention under overload, and then started a re-seed about every 70 s. Frames go before files, so each attempt filled the link and copied nothing.

| Option | Problem |
|---|---|
| Send the files first | The seed finishes, the follower never catches up, and it copies everything again |
| End every attempt whose backlog grows | An import is such a burst, and the retention would have covered it |
| **After one attempt has lost its frames, end the later ones when the backlog grows for 3 s, and back off** | Chosen. The link is then used for 3 s in 43, and the copy resumes within 40 s of a drop in the load |

The first version left that mode when a part of a file arrived. But an attempt that starts at a new checkpoint has no backlog, gets one part, and so never paused.

## Readiness without a primary

Every follower's lag grows while the primary is down, so a load balancer lost all of them after 5 s. Ignoring the lag of a follower without
an upstream would keep one that is cut off. So the lag stops counting only while its surveys show that a majority of the voters has no
primary. A follower that was far behind before stays out. A lone follower cannot tell the two cases apart, and still leaves.

## Measurements

[The manual](failover-figures.md) has the table. Its columns for 100,000 commits/s ran `a62777a` with the failover changes through `5f88666`, and the others `f911bac`, with `--window-ms 250`
and events 3 to 14 s apart. A trial lasts until the next event, so its last window can include the start of that one, as in the 455 ms of SIGTERM. The row of a follower's slow disk is from
[the first series](#the-first-series).

| Goal | 40,000 commits/s | 100,000 commits/s |
|---|---|---|
| A killed primary costs 300 ms | 10 of 10 | 9 of 10 |
| A frozen one, 600 ms | 10 of 10 | 8 of 10 |
| One that is cut off, 600 ms | 6 of 10, and all 4 without the starved VM. On another cluster 8 of 8 | 9 of 10 |
| SIGTERM, 100 ms | 8 of 10. On another cluster without imports 10 of 10: 52 to 90 ms | **2 of 10** |
| A slow disk, its backlog gone in 3 s | 7 of 10 | 6 of 10 |
| Commit p99 is unchanged by a re-seed | **14% higher** | Not run |

**A starved VM.** One node lost 37% of its CPU time to its host. As the primary it had a p99 of 100 to 500 ms, and it won most elections: equal logs are ranked by node id.
With it, a kill took 361 ms (worst 787), a freeze 532 (841) and SIGTERM 201 (853). Those three rows were repeated after its replacement, and the others were not.
Nothing makes such a primary resign.

**Slow disks.** With the compressed log, a disk at 10 MiB/s almost keeps up with 40,000 commits/s, and the probe starts after 1.1 to 2.7 s instead of 1.0 to 1.4.

**Re-seeds.** The median p99 of 181 windows during a copy was 20.4 ms, and that of 100 windows between copies 17.9. The doubling in the first series did not recur without imports. Pacing the copy
was not built: p99 varies more than that by itself, so a controller would mostly follow noise, and prolong the time with one voter less.

**Needless elections.** Five 1-core VMs ran a closed loop with the primary's core saturated, an import each minute, 1% packet loss and 10 ms of jitter on each node, and one voter 80 ms away.
`a62777a` had no election and no probe in 30 minutes at 22,000 commits/s. `f911bac` had none in 11 minutes.

### The first series

These runs preceded the work on killed primaries and on the calls of an election. They come from three clusters, with `--window-ms 500`, 1,000,000 shipments and events 6 to 34 s
apart. A trial's figure is the slowest request until the next event, or for 12 s, so it includes imports and the return of the node. The slow
disks, the follower that is cut off and the column for 70,000 commits/s ran the final trigger; the other rows ran `e50329b`. The run that cut off
the primary was ended early, and so has no check of its answers.

| Goal | Result at 40,000 commits/s |
|---|---|
| A killed primary costs 300 ms | **Missed:** 386 to 531 ms |
| A frozen or cut-off one, 600 ms | Met in 10 of 10 freezes and 7 of 10 partitions |
| SIGTERM, 100 ms | **Missed:** 100 to 215 ms. About 40 ms pass from the resignation until the successor serves. The rest includes the drain, the generator's search and its 300 new connections |
| A slow disk, p99 back in 3 s | Met in 9 of 10. With the comparison as the trigger, in 1 of 10 |
| A bad follower, no read above 100 ms | Met in 32 of 33 |
| Commit p99 is unchanged by a re-seed | **Missed:** about 15 ms before, and 25 to 150 ms for some seconds |

The primary stayed while all disks were limited to 10 MiB/s, 20 MiB/s or 200 operations/s, for 15 to 30 s each. It asked for seven probes in
the 65 s of those three runs with the final trigger.

**The peak of one node is not the cluster's.** The second rate was first 150,000 commits/s, 80% of the first primary's peak. Other nodes of that cluster
managed about 85,000 as the primary, so the backlog grew to 34 s. The election knows nothing about processors.

**Needless elections.** A closed loop with imports, 1% packet loss and 10 ms of jitter on each node, and one voter 80 ms away, ran at 147,000 commits/s
without an election or a probe. After 13 minutes it had filled the disks, and the primary resigned for that. The distant voter could not receive the log
at that rate, and started a new re-seed about every 70 s. A second run, with the final trigger and `--shape any-column`, had neither in 16 minutes
at 181,000 commits/s.

## Tests

The simulation now slows disks and links, and sends SIGTERM. Its first sweep with slow disks reported a lost wake-up in the sequencer. That was a false alarm: an
import's timeout had released a deferred commit, and the step counted it as input.
