# Cold reads

## Problem

The ledger is far larger than memory, so cache misses must neither waste the disk nor delay the
requests that hit. In the first design, an I/O thread tried each read with `RWF_NOWAIT`, and handed a
miss to one of its 32 blocking threads. [A ring](#a-ring-in-place-of-blocking-threads-8f89bd6) has since replaced them for short reads.

All figures are from one 8-core VM that also ran the generator: 56 million shipments (12 to 16 GB) in a
cgroup of 1,300 MiB, with `--memory-limit 1GiB`. The variants were switches in one binary.

The first run gave 122,000 cold reads/s at 1.0 disk reads each. But 20,000 cached reads/s beside them
had a p99 of 303 ms, against 1 ms alone. The I/O threads, which should have done almost nothing, used 4.0
cores and the blocking threads 2.6. Their profile was mostly spin locks in the kernel.

**Wrong belief:** that `RWF_NOWAIT` only looks. On a miss it allocates the page and submits the read,
and only then returns `EAGAIN`. So every cold read was submitted by an I/O thread.

## Options (32b0bf8)

| Variant | Cached p99 beside saturating cold reads, ms | Beside 50,000 cold reads/s | Cold reads/s |
|---|---|---|---|
| As it was | 781, 112 | 7.0, 5.7 | 115,000, 120,000 |
| Ask `cachestat` before reading | 30, 38 | 5.5, 3.9 | 121,000, 125,000 |
| Blocking threads at nice 10 | 32, 28 | 5.5, 3.0 | 120,000, 130,000 |
| **Both** | 16, 17 | 4.1, 2.2 | 117,000, 130,000 |

Two alternating rounds, not three. `cachestat` is a second system call for every hit in the page cache,
so a file uses it only until it has had 256 hits in a row. Kernels before 6.5 behave as before.

Cold reads still delayed hot ones, because they saturated all eight cores.

## Overlapping the reads of a batch

A connection's cold commits were prefetched one row after another. Now the blocking thread first looks
up every row in a mode that starts a missing read and does not wait.

| Cold commits/s | Serial | With read-ahead |
|---|---|---|
| 1 connection, depth 256 | 6,100, 7,100, 10,500 | 18,100, 13,800, 17,600 |
| 300 connections, depth 16 | 90,000, 75,000, 115,000 | 84,000, 108,000, 112,000 |
| The same, p99 in ms | 106, 129, 79 | 159, 137, 124 |

It doubles one connection's rate, where we expected ten times. It does nothing for many connections,
which keep the disk busy anyway, and lengthens their tail. Under the open-loop ledger load a batch has
one or two commits, and the primary's profile was led by filter lookups on the blocking threads, now made
twice. So batches under 16 lookups skip the pass. That threshold was not measured by itself.

## Opening many files (3d9a384)

With 4,200 files and an empty page cache, a restart took 874, 815, 988, 1,110, 987 and 691 ms. Starting
the reads of all footers first gave 782, 721 and 637 ms, on the same VM with the data loaded again. We
expected several times, not 20%; the rest was not profiled. At 15,000 files that projects to 2.5 s,
above the target of 2 s. Opening files on first use would remove the cost, but a missing or swapped
file would then no longer stop the start.

### With as many files as 2 TB has

We later built a store of 13,148 files of 80 KiB, 1.2 GB in 20 runs, and served it from 8 cores in a cgroup of 500 MB. Three alternating runs each.

**The start.** Timers showed 500 to 660 ms in the pass that starts the footer reads, and only 90 to 150 ms in opening the files afterwards. That pass
was itself synchronous: each `open` waits for a cold directory entry and inode. On eight threads (48464ed), the time to serving after dropping all
caches fell from 756, 730 and 690 ms to 352, 332 and 346. Stores of under 1,024 files keep one thread, so the simulation stays deterministic.

**The descriptors.** Only 4,096 files stayed open. A read of any other one had to reopen it and check its footer, on a blocking thread, so at 2 TB most cold reads
would have bypassed the rings. The limit now follows that of the process.

| Uniform tracking reads | Thousand reads/s | Their p99, ms | CPU seconds for 80,000 reads at 20,000/s |
|---|---|---|---|
| 4,096 files open | 79, 79, 79 | 49, 63, 59 | 18.4, 17.3, 18.1 |
| **All open** | 109, 108, 126 | 25, 19, 18 | 11.6, 12.0, 10.8 |

## A regression that was none

Build 86384d2 reached 86,000 to 90,000 cold reads/s, against 117,000 to 130,000 above and one `fio` run
at 167,000. We suspected a change in between. But on one VM within 15 minutes, one binary of that
design gave 75,000 to 114,000, and `fio` on the same files 88,000 to 124,000. The host sets both, so
`fio` now runs immediately before each measurement. By that method the old design already reached 69
to 101%. It needed seven of the eight cores for it.

## A ring in place of blocking threads (8f89bd6)

`fio` showed what a read costs on these VMs. One at a time it took 65 µs of CPU, mostly the
notification of the virtual disk. In batches of 16 it took 5 µs, and one thread reached the disk's
limit. Every blocking thread paid the full price, and two context switches.

| Option | Verdict |
|---|---|
| A ring on each I/O thread | Not built. Batches would be small, and page allocation and reclaim would stall hot reads |
| Reads as `async` functions down to the file | Not built. Cursors and merges are shared with compaction, and the simulation would need an executor |
| `O_DIRECT` | Not built. It would save about 9 of the ring thread's 14 µs per read, but a large machine would never warm its page cache |
| **Record the misses, load them on a shared ring, repeat the operation** | Chosen. No layer between the server and the file changes |

The tests ran the ring's thread count as a switch. Cold reads/s on two VMs, one run each:

| Variant | VM 1 | VM 2 | Cores, VM 1 | p99 in ms, VM 1 |
|---|---|---|---|---|
| Blocking threads, now `ThreadClass::Background` | 92,000 | 75,000 | 6.9 | 40 |
| One ring, 64 reads in flight | 69,000 | 57,000 | 4.5 | 20 |
| One ring, 128 in flight | 73,000 | 56,000 | 4.1 | 20 |
| Two rings | 102,000 | 77,000 | 6.1 | 16 |

**Wrong guess:** that one thread would do, as in `fio`. In a full cgroup each buffered read also
allocates a page and reclaims another. `ThreadClass::Background` in place of a bare `nice` changed nothing
that we could measure: 92,000 and 75,000 against 97,000 to 103,000 and 72,000 to 76,000 some minutes earlier.

Three alternating runs for each row, with `fio` before each pair:

| | `fio` | Cold reads/s | Cached p99 beside 50,000 cold/s, ms | Beside saturating ones |
|---|---|---|---|---|
| Blocking threads | 124, 91, 121 thousand | 114, 92, 83 thousand | 19, 14, 17 | 26, 39, 28 |
| Two rings | | 99, 86, 85 thousand | 2.3, 2.8, 3.4 | 5.9, 4.4, 4.6 |
| Blocking threads, later | 88, 94, 101 thousand | 75, 77, 102 thousand | | |
| **Four rings** (c9d58da) | | 96, 117, 109 thousand | 3.7, 1.3, 2.8 | 8.0, 7.3, 10 |

A ring gets 16 requests before the next gets any, so at low rates the batches stay large.

**The cost.** Closed-loop cold commits fell from 80,000-93,000/s to 68,000-82,000, because a batch of
16 commits needed a round for each 16 lookups. Finding all its misses in one attempt (a729fba) gave 78,000,
74,000 and 61,000 against 87,000, 83,000 and 76,000 for blocking threads. So they remain 10 to 20% slower. Compaction is
starved in that test and tables reach 60 to 70 runs, which makes the repeated lookups expensive. We accept
it for the latency under an open loop.

## The ledger load with `--mix recent`

That mix is much colder than its "5%". Its million recent shipments are scattered by their keys, one
per block, and their events over all runs, so they need several GB of cache. With 5 to 8 runs a node made
11,000 disk reads/s, and with 12 to 18 runs 20,000 to 35,000.

With commits, reads and the generator on one 8-core VM, commit p99 stayed at 15 to 100 ms with every
variant. We traced three suspects. Reclaim took at most 4 ms, and disk reads 1.6 ms at p99. But the I/O
threads spent 23 s runnable for 29 s running, and reached 85% of a core in bursts. Their profile is flat:
1.8 reads from the page cache per operation, and TLB misses. So that VM is too small for both roles.
With five nodes, alternating, the primary's p99 in the windows
without an import was 10.1, 7.1, 8.9, 10.6, 13.7 and 8.6 ms with rings, and 13.4, 16.9, 14.8 and 16.4 without.

| Change | Effect alone | Kept |
|---|---|---|
| Admit a block only if it was read recently (37849e2). The old mark never expired, and the repetition of a miss counted as a second read | Not separated from the noise. Resident memory under cold reads fell from 250 to 165 MiB, which the page cache gains | Yes |
| Evict obsolete files from the page cache (b9ea522) | Disk reads/s, in thousands: 24.9 to 23.0, 25.5 to 21.0, 21.3 to 20.4, 25.5 to 19.5 | Yes |
| After a scan misses in one run, load its next two runs too | No less CPU, no better p99, up to 20% more disk reads. Never committed | No |
| Pin each I/O thread to a core | Commit p99 from 31 to 26 ms, in one run | No |
| Twice the memory limit in the same cgroup | About 50% more disk reads: the page cache is worth more than our cache | No |

## The whole operation on the ring's thread (75c02f4)

The ring only loaded blocks, and the I/O thread repeated the attempt. So most of a cold operation's CPU time was spent in
the same queue as the cached requests, and each round crossed threads twice. Now the operation stays on the ring's
thread, of which there is one per I/O thread, at a lower priority. The variants are switches in 553b2f7.

25 million shipments. The server had three cores and the generators the other five, so that cold reads
saturate the server alone. 20,000 cached reads/s run beside a closed loop of cold ones:

| Ring's thread | Slow VM: cached p50, p99 in ms | Cold, thousands/s | Fast VM: cached p50, p99 | Cold |
|---|---|---|---|---|
| Only loads, as before | 1.0, 7.1; 0.67, 5.4 | 59, 74 | 0.39, 4.3; 0.41, 4.7 | 112, 117 |
| Nice 0 | 0.80, 5.8; 0.65, 5.0 | 73, 85 | 0.45, 4.3; 0.42, 4.5 | 112, 118 |
| **Nice 5** | 0.49, 5.5; 0.46, 5.1 | 80, 79 | 0.27, 4.3; 0.26, 3.7 | 130, 128 |
| Nice 10 | 0.44, 5.9; 0.38, 5.1 | 68, 72 | 0.31, 5.0; 0.19, 3.1 | 99, 126 |

The median improves, but the p99 stays at about 4 ms. We take that for the scheduler's tick: a woken I/O thread that has
used its fair share does not preempt. A second series, three runs each, tried to get below it:

| | Slow VM: cached p99 | Cold | Fast VM: cached p99 | Cold |
|---|---|---|---|---|
| **Nice 5** | 4.3, 4.5, 5.3 | 81, 81, 82 | 2.9, 3.7, 3.8 | 137, 127, 116 |
| A time slice of 0.7 ms in place of 5 | 4.3, 6.4, 5.3 | 70, 76, 72 | 4.1, 3.4, 3.8 | 105, 124, 117 |
| Yield after every fourth operation | 4.1, 5.2, 4.5 | 66, 57, 64 | 2.9, 3.9, 3.1 | 92, 105, 97 |
| `SCHED_IDLE` | 0.7, 2.7, 0.8 | 51, 39, 43 | 0.5, 0.7, 0.4 | 64, 69, 80 |

Only `SCHED_IDLE` isolates cached reads fully. It halves the cold rate, and would rank a waiting client below
compaction, so we did not take it. The 24 to 30 ms of an earlier VM did not recur with either design.

### With the generators on the same eight cores

We repeated that with 56 million shipments, and also bounded the cold work. Two runs each on one VM, beside a closed loop of cold reads; the two halves of the table are minutes apart:

| Rings | Cached p99, ms | Cold, thousands/s |
|---|---|---|
| **Nice 5** | 7.2, 6.4 | 103, 109 |
| `SCHED_IDLE` | 3.4, 5.5 | 84, 90 |
| Nice 19 | 5.8, 6.1 | 100, 101 |
| Confined to four cores | 7.1, 6.6 | 102, 104 |
| **Nice 5**, again | 7.3, 6.3 | 87, 87 |
| Four rings in place of eight | 4.0, 11 | 78, 72 |
| Two rings | 3.1, 3.5 | 48, 47 |
| At most 64 cold operations | 4.0, 2.1 | 45, 64 |

`SCHED_IDLE` also raised the p99 of 50,000 cold reads/s from 4.3 ms to 15 and 67. Every gain costs as much of the cold rate, so nothing was changed.

**Wrong belief:** that the rings cause the delay. The I/O threads used 2.7 cores against the rings' 2.9, and in a scheduler trace they
waited longer behind each other (785 ms in waits above 1.5 ms) than behind rings (490). A closed loop of *cached* reads delays the same
probe about as much: 3.4 to 4.6 ms against 3.9 to 5.8. Isolation would need fair queuing between the connections of a thread, which was not built.

### With a slow disk

The tests above saturate the cores, so they cannot tell whether a cached read ever waits for the disk. So we limited a follower to 5,000 disk
reads/s with `blkio.throttle.read_iops_device`. A closed loop of cold reads then took 200 ms at the median. Beside it ran 20,000 reads/s, uniform over a hot set:

| Hot set | Hot p50 alone, beside the cold reads, ms | Hot p99 alone | Beside the cold reads |
|---|---|---|---|
| 500 shipments | 0.19 to 0.22, 0.18 to 0.23 | 0.70, 0.36, 2.4 | 0.96, 0.94, 2.9 |
| 10,000 shipments | 0.22, 0.21 to 0.23 | 0.48, 0.51, 0.57 | **171, 125, 113** |

**Wrong guess:** that the second row showed an I/O thread blocking. Samples of their kernel stacks never found one waiting for the disk, and the process had no major fault.
Our explanation is that the cold reads evict a few of the hot rows from a block cache of 114 MB. Replies keep their order, so one miss holds up 250 later reads of its connection, and
four misses in 100,000 reads set the p99. We did not count those misses.

## The ledger load on aged data

We had blamed its misses on 10 to 30 runs of events, and on followers without spare CPU. **Both were wrong.** Listing the
runs showed 7 or 8 for the events; the highest count is that of the commit ids, which a follower never reads. Followers use 4 to 5
of 8 cores. We found four other causes.

**The host.** The p99 follows the steal time. In 72 runs of 5 s on a table without events, it was 0.6 to 1.6 ms with
less than 0.1 cores stolen, and 4.8 to 7.2 ms with more than one. Keeping the virtual CPUs busy with idle-priority loops made it worse, in one run.

**One round per run.** A cold scan met its runs one by one, up to seven disk reads in a row, and the later replies of its connection waited.
The first miss now also opens up to eight further runs. The operations with three or more rounds fell from about 8% to
0.3%. Switching every 6 s, the p99 of the last pair on four followers fell from 3.3, 7.8, 3.6 and 8.6 ms to 2.5, 6.0,
3.4 and 5.0, at about the same rate of disk reads by then. We had rejected this above, on a VM that had no idle core. Using the
next ring from 4 requests in place of 16 gave 2.2, 4.3, 3.1 and 4.9, for about 10% more CPU.

**Large merges displaced the page cache.** Now a large merge of uncached runs evicts each file that it finishes. Four
followers, the mean of the last 100 s of one run, in thousands of disk reads/s:

| | Output stays | Output is evicted |
|---|---|---|
| Input through the page cache | 34 | **28** |
| Input by paced direct reads | 32 | 27 |

That experiment evicted after every large merge. The final rule first samples the input's pages, so that a machine with enough
memory loses nothing. Direct reads were not worth a second read path.

**The filters of the commit ids lost their place** (2426c71). After ten minutes of load, the primary's commit p99 rose to 0.5 to 2 s, and
shorter runs had never shown it. Every commit probes all those filters, 39 MB by then. A pin lasts as long as its file, so the oldest
files came to hold the 96 MB of pins, and the 32 MB of evicting cache thrashed. With 32 MB of pins, the same data gave 9 to 46 ms. On followers, 48 MB
cost no more disk reads than 96, and 32 or 16 MB about 10% more, so pins now get 3/8 of the cache. Two other ideas gained nothing in
runs that were too short to show the collapse: leaving room for smaller runs (553b2f7), and not pinning the sections of new files before their first use (never committed).

What remains is the size of the working set. Ten events of each of a million shipments exceed the cgroup, so a follower's disk reads grow
from 5,000/s to 40,000/s as events accumulate.

## A cache of hot rows and prefixes, second attempt

[The first](read-path.md#a-cache-of-hot-rows-and-prefixes) cached results, and writes invalidated them.
This one, built in 22058fa and removed in 429b1ad, cached *excerpts*: a small block with one file's entry
for a key, or its entries for a prefix. Files never change, so the writer was not involved. An excerpt
takes a tenth of the memory of its block, and a hit skips the index. Excerpts got half of the evicting cache.

| | Without | Admit always | Admit on the second read |
|---|---|---|---|
| Disk reads/s at 1 GiB, two VMs, thousands | 24, 10 | 22, 11 | 23, 14 |
| The same at 2 GiB, two runs each | 41, 53, 32, 43 | 49, 56, 39, 50 | |
| CPU per warm read, µs, median of each run | 11.3, 10.8, 12.2 | 11.1, 11.3, 12.4 | 11.6, 12.1, 12.0 |

The data aged from run to run, which favours the left column, but nothing suggests a gain. We had expected
one. But the shipments that miss are written about as often as they are read, so a commit or a merge
moves the row to another file before its excerpt is used. The primary never reads a version twice.

## The scrub

It read each 128 MiB file at full speed through the page cache, which displaced live pages. It now
uses direct reads, paced like other bulk I/O, and so also checks the device instead of the cached copy. `docs/scaling.md`
has its effect on commits.

## Disk reads of one tracking read

A cold tracking read takes one round: one disk read for the shipment, one for its patch if that is in another run, and one for each run that holds some of its events.
The counts are the same in both directions.

| Runs with a shipment's 10 events | Disk reads | Rounds | Option of the example `cold_reads` |
|---|--:|--:|---|
| One | 2.03 | 1.01 | `--lifetime 1000` |
| One or two | 2.4 | 1.01 | `--lifetime 40000` |
| Two or three | 3.2 | 1.01 | `--lifetime 400000` |
