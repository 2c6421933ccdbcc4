# Scaling: memory, links and separate machines

[docs/scaling.md](../docs/scaling.md) has the hardware and the current figures. This has what broke.

## The memory limit was not kept

The history checker measured 1,260 to 1,480 MiB on the primary at a limit of 1 GiB, and 840 to 930 at
256 MiB, on 32 cores. The shares of the limit bound what is allocated, so we first looked for a leak in
the accounting. A temporary allocator that counted live bytes by thread and size showed none: at 1 GiB,
about 350 MiB were live in the heap while 900 were resident. The difference is the memtables' huge pages,
whose pool keeps its peak, and what mimalloc retains. Small memtables come from the heap and large ones
from the pool, so neither reuses what the other has freed.

Peak MiB at a limit of 256 MiB, the checker's load without faults, 4 cores, one run each:

| Variant | Primary | Follower |
|---|---|---|
| As it was | 519 | 360 |
| mimalloc purges after 10 ms instead of 1 s | 411 | 277 |
| No transparent huge pages | 392 | 287 |
| No huge pages, and immediate purging (last sample, with the counting allocator) | 337 | 258 |
| **Chosen (06b7eea)** | 238 | 209 |

No setting of the allocator was enough, and each would slow a node that is far from its limit. The
chosen change has four parts, which were measured only together:

- A task reads the resident size. Above 80% of the limit it empties the page pool, purges the heap, and
  then shrinks the block cache. Below that it costs one read of `/proc` per 20 or 100 ms.
- Huge pages are off below 2 GiB, as each thread's heap would waste parts of several.
- The store's share is computed after subtracting 128 MiB of fixed overhead.
- Snapshots are closed when memtables reach 3/8 of the limit, not 1/2.

At 128 MiB the primary still reached 176. Such limits stayed accepted, with a warning, because tests use
them to force spills. One run with faults at 256 MiB reached 327 MiB on one node, and had not finished
after 4 minutes when its machine was released; we do not know why. The same seed at a quarter of the
load passed in 38 s on 6 cores, with peaks of 166 to 231 MiB. The 32-core case was not repeated.
Refusing work near the limit was not built: resident memory falls too slowly to steer admission by it.

**A warning was no fix** (72d5e55). Under the checker's faults, two seeds each, the primary peaked at 401 and
355 MiB with a limit of 256, at 359 and 369 with 384, and at 421 and 445 with 512. Both runs at 256 were also stopped
unfinished after 150 s. One reply can take 64 MiB and one batch of commits can read 128, so no share of such a limit bounds
them. Limits below 512 MiB are now refused, and tests use the hidden `--test-memory-limit`.

## An import outran the followers' links (921d3df)

On one machine a follower receives as fast as the primary writes. On separate ones the primary logged
200 MB in 2 s while a link carried 30 to 60 MB/s, and lag reached 2.3 to 7.9 s. A 2 GB import gave 19 s.

| Option | Problem |
|---|---|
| A fixed rate for imports | Too slow for fast links, too fast for slow ones |
| Send commits ahead of import frames | The log is one sequence, and followers store the same bytes |
| Hold parts while reported lag is high | The signal is late by the threshold itself, so it overshoots |
| **Hold parts while a follower has unsent log** | Chosen; sees only direct followers |

A follower must not be able to stop imports. So a part waits for at most its size at 4 MB/s, and stalled
or seeding followers, and those over 128 MiB behind, do not count. One of four followers 80 ms away,
alternating:

| | Maximum lag, ms | Import, s |
|---|---|---|
| Not paced | 4,805, 4,964, 4,932 | 2.8, 2.6, 2.1 |
| Paced at 4 MiB | 947, 982, 1,053 | 13.3, 13.3, 13.4 |
| Paced at 3 MiB (86384d2), one follower, slower VMs | 1,059, 688, 645 | 40, 17, 16 |

So the target of 1 s is borderline at 80 ms. The probe's own round trips are part of the figure, and the
default 4 MiB socket buffer left the import only 15 MB/s beside the commits. The 2 GB import now takes
45 s instead of 22, with a lag of 0.4 s.

**A mistake that the slow links hid.** The sent LSN in a follower's status was refreshed every 50 ms, so
at 200 MB/s a healthy follower looked 10 MB behind. Found by reading the sender. With two followers on
one 8-core VM, the import took:

| Not paced | Paced by the old LSN | Paced by the current LSN (86384d2) |
|---|---|---|
| 2.0, 1.4, 1.6 s | 2.2, 2.5, 2.2 s | 1.6, 1.5, 1.5 s |

In a cascade of 64, an import still gave 5.7 s of lag. Since c3053ba each follower reports the largest
backlog below it, and the primary paces by the sum along a path. The lag was then 381, 651 and 370 ms, and at
80 ms it was 552, 293 and 305. That commit also added [compression](stream-compression.md), and the network was
faster that day, so the three causes are not separated.

## What the test network allows us to conclude

The VMs talk through tunnels. One connection carried 23 to 150 MB/s, and one primary's total fell to
about 60 MB/s while 64 other VMs were streaming. Its followers then fell 30 s behind at 40,000 commits/s,
which at first looked like a failure of the pacing. 150,000 reads/s need 200 MB/s of replies, so one
generator could not receive them: reads waited for seconds. `bench --read-only` now runs beside each
follower. The price is that read scaling says nothing about a network.

The same sharing spoils the comparison of 64 followers with 4. Commit p99 was 12 to 36 ms against 11 to
14, so the target of 20% is missed, although the primary's work is the same. The two were not alternated.

A first measurement of read scaling compared 16 followers with the fastest of them, and gave 0.6 to 0.7.
Followers differ by a factor of 2 to 3, so the second compared each with itself. It drifted as the caches
warmed (0.76 before, 1.15 after), and neither shows nor refutes 0.9.

A second series separated the network from the database in two ways: an echo beside the load, and a
generator on the primary's VM. At 40,000 commits/s the remote p99 was 16 to 22 ms, the echo's 10 to 13, and the
local one 8 to 10. Alternating 4 and 64 followers, even the local p99 rose, from 12, 5.7 and 7.2 ms to 12, 12 and 11. The
primary does the same work in both, apart from the generator's 60 further lag probes. But the VMs share hosts:
while the cascade ran, an unrelated VM lost 20% of its CPU time to its host, against 1% afterwards, and its
commit p99 went from 16-20 to 150-180 ms. Read scaling, with warm caches this time, was 1.02 to 1.16 times linear.

A re-seed over a link of 10 to 18 MB/s copied no byte in 150 s, because frames go first and the log grew
by 20 MB/s. That is by design, but `progress` does not name the cause.

### 64 followers against 4, with a fair control

Freezing 60 followers also takes their load off the shared hosts, so that comparison measured the hosts. Now the 60 always run,
and follow either of two primaries. The means of six runs each are 9.5 ms with 64 and 9.3 with 4. Single runs range from 5.3 to 13.0,
and follow the primary's steal time: 5.3 to 6.6 ms below 0.2 stolen cores, and 11.3 to 13.0 above 0.7, on both sides. The product needed no change.
Five followers share each VM, so only 16 of the 64 streams cross the network. The primary's own histogram was no help: its buckets go from 10 to 20 ms.

## Nine minutes on ten times the memory

[Cold reads](cold-reads.md#the-ledger-load-on-aged-data) has the changes. Three consecutive runs of 180 s on dba89ff, with an import per minute:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Commit p99 of the three windows with an import, ms | 21 to 22 | 18 to 25 | 17 to 31 |
| Other windows above 10 ms, of 15 | 6 | 5 | 2 |
| Read windows above 10 ms on three followers, of 54 | 5 | 4 | 2 |
| Read p99 of the fourth follower | 12 ms to 3.6 s | 0.3 to 14 s | 5.7 to 33 s |
| Disk reads/s of a follower, thousands | 17 to 21 | 32 to 41 | 37 to 49 |
| Maximum lag, ms | 1,071 | 962 | 1,016 |

The fourth follower lost 0.6 to 1.3 cores to its host on average and never caught up with its reads. The lag peaked during imports; with
that VM replaced and on 4af9af9 it stayed under 160 ms. In dba89ff, followers had larger memtables and 800 MiB resident, which the page cache lost.
Limits below 2 GiB no longer get those. [The next section](#commit-p99-on-ten-times-the-memory) repeats the long series.

**Commit p99 was not improved.** It held in 9 of 18 windows, against 15 of 18 on an earlier build and another VM, and the two builds were not alternated.
We tested two suspects, and neither explains it:

- The low priority of the rings. Switching it every 10 s gave a median p99 of 3.1 ms on both sides, on a quiet VM. On a busy one, the medians were 6.2 ms at normal
  priority and 8.7 at the low one, with both ranging from about 4 to 14.
- Reclaim in the full cgroup during an import. One node without followers, three imports each: windows of 2.1 to 9.4 ms in the cgroup and 1.6 to 2.7 outside it
  with 25 million shipments, but 1.7 to 2.7 and 1.8 to 8.6 with half a million.

Two further re-seeds are not in the documentation, because our script started them before the primary had its data.

## Commit p99 on ten times the memory

We timed every stage of a commit into histograms, and traced the scheduler during an import. One primary with four followers and no
steal time, p99 in ms:

| Stage | A window without an import | A window with one |
|---|---|---|
| Cached prefetch | 0.1 | 0.3 |
| Cold prefetch, a third or more of the batches | 1.9 | 7.7 |
| Of that: queued for the ring; read; back to the I/O thread | 0.6; 0.9; 0.6 | 2.0; 2.7; 2.9 |
| Queued for the sequencer | 0.6 | 1.3 |
| Log write; witness | 0.7; 0.7 | 1.1; 1.0 |
| From the sequencer to the reply | 2.1 | 6.9 |
| At the generator | 4.8 | 20 |

No stage stands out: every hand-over between threads becomes three to five times slower, and the log's syncs hardly change. In the
trace, the waits above 3 ms were those of runnable threads behind other threads of the node, up to 38 ms, and some on locks. The profiles showed next to no reclaim.
Without an import 4.5 cores are busy. The import adds 1 to 1.5, for its generator, parsing, staging, spilling, four streams, their
compression and the tunnel. About a quarter of the CPU time is still idle then. We assume that the scheduler does not find those
cores for threads that run for microseconds, but did not verify it.

**Wrong guesses:** the page cache (89% of its table pages were shipments, as they should be), and the disk queue.

The p99 of the first two seconds of an import, two imports each, with switches in one binary:

| Variant | With followers | Alone, on another VM |
|---|---|---|
| As it was: up to 110 MB/s | 13, 27, 26, 33 | 13, 12, 8, 20 |
| The import's connection on its own thread | 8, 12, 39, 29 | 10, 9, 9, 7 |
| I/O threads pinned to cores | 12, 16, 48, 31 | 16, 16, 15, 9 |
| **6 ms between parts, about 33 MB/s** | 13, 13, 8, 8 | 16, 13, 8, 10 |

Lowering the sequencer's limit alone still gave 20 to 29 ms in single seconds. The client sends 32 parts ahead, and those are parsed at full speed,
so the limit has to hold back the connection. A fixed low rate would make imports three times slower on machines with spare cores. So the rate now follows the
latency of the commits (43dd0e1). Switching it each minute for nine minutes, on the same VMs:

| | Fixed limit | By latency |
|---|---|---|
| Commit p99 of the window in which the import starts, ms | 17, 18, 28, 31 | 11, 9.9, 14, 10, 12 |
| The worst window of that minute | 17, 18, 28, 31 | 12, 16, 20, 15, 16 |
| Windows within 10 ms | 8 of 24 | 12 of 30 |
| Maximum lag, ms | 110, 847, 265, 654 | 94, 129, 180, 121, 197 |
| Import, s | 3.1 to 4.2 | 11 to 13 |

It halves the p99 of that window, but **does not make the load pass**: this primary is near 10 ms without an import. With an import every 20 s on a
slower VM it gained nothing: 14 to 34 ms in both windows, against 17 to 76 in one and 8 to 13 in the other. A target of 5 ms in place of 7.5 was no better.

None of these lowered the p99 between imports beyond the noise, and none was committed. They were switched every second in random order, 32 windows of 1 s each, on two VMs. The
last three rows include the second:

| Variant | Geometric mean of p99, ms | Busy cores |
|---|---|---|
| As it was | 5.2, 5.6 | 4.68, 4.15 |
| A repeated prefetch keeps its view, and looks up only the rows that missed | 5.3, 5.8 | 4.58, 4.06 |
| Rings at the priority of the I/O threads | 4.8, 5.1 | 4.50, 4.07 |
| No periodic release of the heap | 4.7, 5.4 | 4.55, 4.01 |
| Compaction as `SCHED_IDLE` | 5.2, 4.9 | 4.58, 4.02 |

Probing the filters that are not pinned takes half a core. Doing it under the cache's lock, without the reference count, only moved that
time to the load of the filter's line. A prefetch of that line is the next thing to try.

### On 32 cores, and with more memory

If eight cores were the limit, ten should pass. We ran a primary and one follower in their cgroups of 1,300 MiB on the 32-core VM, sharing its disk, with three more followers in memory. It
**did not pass**. With 0.9 cores stolen, commit p99 was 7.2 to 13 ms per 5 s; with 2 to 6 stolen, 10 to 266 ms. A quarter of the recent shipments did not help. The primary's profile
was flat: of its CPU time, 44% was on the I/O threads and 26% on the rings, and no function of ours had more than 5%.

The two nodes made 18,000 to 33,000 disk reads/s, far more than 5% of their requests. That pointed to the stand-in itself. It has the real rates, but a 150th of the real memory, and
of that the process takes over half. The 600 MB that remain for the page cache turn over in seconds, and the filters and indexes, 166 MB by our estimate, compete with everything else for them.

So we kept the ratio and raised the size to what the disk holds: 44 GB in a cgroup of 4 GiB. That leaves room for only one node, so it took both a primary's commits and a follower's reads, with the
default million recent shipments. It made 5,000 to 12,000 disk reads/s, and **passed all 27 windows**. The host was quiet then, and the node had 16 cores, of which it used 5, so three causes changed at once.

### The followers' reads

The reads that fell 33 s behind recurred, on a VM that we had measured first: `fio` reached 39,000 to 48,000 reads/s there, against 113,000 or more on six others.
That follower stayed at 34,000 to 43,000 disk reads/s from the third minute on, with almost no steal time, and fell 81 s behind in nine minutes. So an open loop had exceeded its disk. The seven
other followers of those runs had a p99 of at most 818 ms, the worst at 69,000 disk reads/s.

One lead is open. After a restart, followers that had made 43,000 to 69,000 disk reads/s made 18,000 to 28,000, in runs of 8 s. Their resident
memory had fallen from 650-725 MiB to about 430, which the page cache gains. But they also merged runs in between, so the cause is not isolated.

### The re-seed at 59%

Three more from a follower ran at 111, 120 and 100% of the link's rate, which was measured for 4 s before each; the third had not finished after 54 s. The link itself
changed between 27 and 55 MB/s within a minute, so one sample of it can be off by as much as that miss was.

## Write amplification

[Compaction](compaction.md#merges-of-an-idle-node) has what lowered it later, and the trade-off. A load of 12 GB in flushes of about 1 MB, as many as 2 TB takes with full memtables, gave
4.2 with 60 runs left, and 5.5 with 7. That is below the simulated 7.2 because the load outran compaction,
which then merged many runs at once, so the sizing uses 7.2. Cold reads pay for each further run, which
argues against a higher merge ratio. A later build gave 4.3 and 6.9, against 1.9 and 3.8 for a tenth of the
data. The second figure of each pair includes what an idle node merges only to speed up reads.

## Faults on separate machines

The first run of the checker proved nothing: our restart script mistook a killed process for a running
one, and left three followers down. The second, with the same schedule of faults, passed. Its load was
60,000 offered commits/s, near what the network carried. Both predate quorum commits and promotion. A third
run, on a later build and still without synchronous followers, passed too.
