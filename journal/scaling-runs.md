# Runs of release 0.1.0 beyond memory and on separate machines

What Waybill does with data beyond memory, on separate machines and with many followers, and how to
size it for 2 TB. **No figure here was measured above 48 GB.**

| Goal | Result | Limit |
|---|---|---|
| [Cold reads](#data-beyond-memory) at 70% of the disk's limit, and twice PostgreSQL's rate | Met: reads reach the rate of `fio`, and commits 79% of it or more. An earlier build had 3.3 times PostgreSQL's rate or more | The disk |
| Cold reads do not delay cached ones | **Partly met**: a cached read [does not wait for the disk](#cached-reads-beside-cold-ones), but cold ones compete for the caches and the cores. Its p99 rises from 0.3 ms to 0.6-1.0 beside 50,000 cold reads/s, and to 4-6 at saturation | The shared I/O threads: a saturating cached load does about the same |
| The ledger load on 10 times memory: [one node with 44 GB](#one-node-with-44-gb), taking the commits and one follower's reads | Met in all 27 windows | The disk had no room for followers |
| The same on [five nodes with 12 GB](#five-nodes-with-12-gb) | **Missed**: commit p99 holds in 48 of 126 windows on four primaries, and in none while the host takes half a core. Read p99 holds in 129 of 144 windows of the first three minutes, and less often later | Stolen CPU time, 8 cores, and a page cache of 600 MB |
| [The number of runs](#sustained-overload) levels off under overload | Met: at most 35 | |
| [Cost](#cost-at-1-and-10-times-the-size) does not grow with the data | Met, except for [write amplification](#write-amplification) | One more merge per fourfold size |
| [Memory](#memory) is bounded | Met | Limits below 512 MiB are refused |
| [Retention](#retention) levels off | Met | |
| [64 followers](#64-followers): lag under 1 s, and relays can die | Met, also during an import | |
| 64 followers: commit p99 within 20% of that with 4 | Met: 3% higher on average | |
| The ledger load passes on [separate machines](#separate-machines) | Up to 60,000 commits/s with each generator beside its node; **missed** from another machine | The primary's VM; the network's own p99 of 9 to 15 ms |
| Reads scale 0.9 times linearly to 16 followers | Met | |
| Lag under 1 s on [slow links](#slow-links) | Met | |
| [Re-seed](#re-seed) at 70% of the link | Met in 7 of 8 runs: 91% or more. One run at 59% did not recur | The link |
| The history checker passes under [faults](#faults) | Met | |

## Hardware and method

Each node is its own AMD EPYC VM with Linux and ext4 on a virtual disk, and 8 cores unless stated. Their
speeds differ by up to a factor of 2, and their hosts take up to two cores away, which sets the p99:
the same cached load gave 2.2 to 17 ms on twelve VMs at once, and a VM can change within a minute. The network is a
shared tunnel with a round trip of 2 to 5 ms, and 27 to 305 MB/s per connection. Times are in ms; lists give
every run. The figures come from several builds; the journals on [scaling](scaling.md) and
[cold reads](cold-reads.md) say what changed between them.

The load is [`waybill bench`](../docs/bench.md), which checks every answer. The scripts are in
`benchmarks/scale/`:

| Script | Purpose |
|---|---|
| `limit-memory.sh` | Runs a node in a cgroup, so that the page cache is limited too |
| `amplification.py` | Loads shipments in bursts, and prints the write amplification |
| `monitor.py` | Prints a node's memory, disk traffic, CPU per thread and steal time |
| `retention.py` | Inserts and expires rows at a steady rate |
| `echo.py` | Measures the round trip of the network alone |

## Data beyond memory

56 million incompressible shipments, 12 GB, in a cgroup of 1,300 MiB. The generator runs on the same VM.

```sh
limit-memory.sh /sys/fs/cgroup/waybill 1300M waybill serve --data-dir DIR --memory-limit 1GiB
fio --name=limit --opendir=DIR/store --readonly --rw=randread --bs=4k --direct=1 --ioengine=io_uring \
    --iodepth=64 --numjobs=4 --runtime=5 --time_based --group_reporting
waybill bench --shipments 56000000 --import-interval 0 --commit-rate 0 --read-rate max --read-skew 0
waybill bench --shipments 56000000 --import-interval 0 --commit-rate max --read-rate 0 --mix uniform
```

| Fully cold, thousands per second | VM 1 | VM 2 | VM 3, an earlier build | PostgreSQL 18, VM 3 |
|---|---|---|---|---|
| Tracking reads | 85, 80, 85 | 60, 48, 48 | 57, 59, 60 | 17, 15, 16 |
| `fio`, shortly before each run | 84, 68, 76 | 47, 42, 39 | 78, 59, 59 | 79, 67, 79 |
| Commits | 88, 87, 85 | 46, 44, 46 | 48, 40, 77 | 4.5, 7.9, 5.1 |
| `fio`, shortly before each run | 79, 108, 108 | 39, 39, 40 | | |

The disk's speed varies from minute to minute, and a few reads hit a cache, so some rates exceed `fio`'s.
PostgreSQL had the same rows (17 GB), the same cgroup and 320 MB of shared buffers, and was driven by
`ledgerbench` before Waybill ran. No shipment had events, so a read needed about one block in Waybill and two in PostgreSQL.

### Cached reads beside cold ones

With the disk limited to 5,000 reads/s, saturating cold reads take 200 ms. The p99 of 20,000 cached reads/s beside them is 1.0, 0.9 and 2.9 ms, against 0.7, 0.4 and 2.4 alone.
That is for 500 hot shipments. [With 10,000](cold-reads.md#with-a-slow-disk) it is 113 to 171 ms, apparently because a few of them leave the caches.

[Cold reads](../docs/storage.md#cold-reads) continue on threads of lower priority. But half of their CPU time, for parsing, the first
attempt and the reply, is spent on the I/O threads, where cached requests queue behind it:

| p99 of 20,000 cached reads/s, range of six runs, beside | VM 1 | VM 2 |
|---|---|---|
| Nothing | 0.2 to 0.4 | 0.3 to 0.4 |
| 25,000 cold reads/s | 0.3 to 0.7 | 0.7 to 1.1 |
| 50,000 cold reads/s, about the limit of VM 2 | 0.6 to 1.0 | 1.4 to 13 |
| As many cold reads as the node serves | 3.9 to 5.8, at 112,000 to 152,000/s | 2.2 to 7.2, at 46,000 to 65,000/s |
| As many **cached** reads as the node serves | 3.4 to 4.6 | 4.6 to 6.3 |

Replies keep their order, so a cold read also delays the later requests of its own connection.

### One node with 44 GB

200 million shipments in a cgroup of 4 GiB, with `--memory-limit 2GiB`, on 16 cores of the [32-core VM](performance-runs.md#hardware), whose host was quiet. The node has no followers.
It takes 40,000 commits/s, an import per minute, and the 37,500 reads/s of one follower.

```sh
waybill bench --shipments 200000000 --mix recent --read-rate 37500 --read-connections 16 --duration 180
```

| Run | Windows that pass | Commit p99 | Slowest commit | Read p99 | Import, s | Disk reads/s |
|---|---|---|---|---|---|---|
| 90 s after the load | 9 of 9 | 3.0 to 8.1 | 23 | 0.9 to 1.9 | 1.6, 1.5 | 5,000 to 9,000 |
| 180 s more | 18 of 18 | 3.2 to 9.7 | 49 | 1.2 to 3.8 | 1.7, 1.4, 1.5 | 10,000 to 12,000 |

The node uses about 5 cores and at most 1,116 MiB. After a `SIGKILL` under load, with an empty page cache, it serves again in 474, 453 and 491 ms.

### Five nodes with 12 GB

Five nodes in cgroups of 1,300 MiB, with 12 to 21 GB each, take `--mix recent`: 40,000 commits/s, 37,500 reads/s on each
follower, and one import per minute. Each generator runs beside its node, so only replication crosses
the network. **The primaries were chosen**: A, B and C were among the two best of 8 or 12 VMs under a cached load just before.

| Primary | Minutes on the data | Cores taken by its host | Windows with commit p99 within 10 ms | Commit p99 | Slowest commit | Import, s | Maximum lag |
|---|---|---|---|---|---|---|---|
| A | 1 to 2 | None | 8 of 8, with two imports | 3.5 to 9.9 | At most 92 | 7.0, 5.4 | 150 |
| A | 2 to 3 | 0.5 to 1.1 | **0 of 10** | 15 to 81 | **161** | 17 | 233 |
| B | 1 to 6 | Up to 0.2 | **25 of 33** | 6.2 to 15 | At most 60 | 5.5 to 11 | 257 |
| B | 6 to 9 | 0.6 to 1.2 | **0 of 21** | 14 to 61 | **175** | 17 | 175 |
| C | Five of 1 to 9 | Up to 0.2 | **12 of 30** | 5.9 to 20 | 68 | 11 to 13 | 197 |
| D, a follower of A after a switchover | 4 to 7 | Up to 0.4 | **3 of 24** | 8.6 to 46 | **119** | 16 | 180 |

The first limit is the primary's CPU. About 5 of its 8 cores are busy, 1.3 of them with the generator and the tunnel, and in a
[trace](scaling.md#commit-p99-on-ten-times-the-memory) the slow commits had waited for a core, not for the disk or for memory. Imports
therefore [slow down](../docs/architecture.md#imports) while they slow the commits. Ten cores on a busy host [did not pass either](scaling.md#on-32-cores-and-with-more-memory).

| Reads, in the runs of A and B | Minutes 1 to 3 | Minutes 4 to 6 | Minutes 7 to 9 |
|---|---|---|---|
| Windows with read p99 within 10 ms | 129 of 144 | 57 of 72 | 40 of 72 |
| Disk reads/s of a follower, thousands | 5 to 28 | 21 to 38 | 33 to 69 |

Read p99 held in 128 of 216 windows with C, whose followers were slower VMs, and in 41 of 96 with D.
The events of the million recent shipments outgrow the cgroup, so the limit becomes the disk: `fio` reached 39,000 to 142,000 reads/s on these VMs.
A follower on the slowest disk served only about 85% of its reads, and fell 81 s behind them in nine minutes. Its replication lag stayed under 1 s.

### Sustained overload

A closed loop of commits, one run each. Merges [take the disk and then slow admission](../docs/storage.md#memory-and-back-pressure) as they fall behind.

| | Most runs of a table per 10 s, after the first minute | Thousand commits/s | Slowest commit |
|---|---|---|---|
| Fully cold, 25 million shipments, 180 s | 20 to 34 | 67 to 99 | 261 |
| The disk capped at 200 MiB/s, 150 s | 25 to 35 | 81 to 124 | 203 |

### The scrub

One node with 4 million shipments, at 40,000 commits/s for 30 s. The scrub's effect is below the noise.

| | Scrub idle | Scrub reading 16 MB/s |
|---|---|---|
| Commit p50 | 0.9, 1.1, 0.9 | 1.1, 1.0, 1.0 |
| Commit p99 | 1.6, 3.2, 4.1 | 5.4, 2.2, 1.9 |

## Cost at 1 and 10 times the size

One VM in the same cgroup takes both 40,000 commits/s and 37,500 reads/s for 20 s, with `--mix recent
--recent-shipments 250000` and no import. The two sizes alternate.

| | 1.5 to 2.0 GB | 12.5 to 13.1 GB |
|---|---|---|
| Commit p50 | 8.1, 3.3, 2.8 | 5.7, 4.3, 3.3 |
| Commit p99 | 24, 13, 14 | 18, 16, 15 |
| Read p99 | 10, 6.7, 7.8 | 9.4, 9.4, 10 |
| `DB.CHECKPOINT` | 50, 37, 39 | 15, 39, 49 |
| SIGKILL to the first commit, with an empty page cache and 1 s of log | 383, 360, 287 | 388, 306, 265 |
| Peak resident memory, MiB | 406, 418, 418 | 498, 411, 413 |

### Write amplification

To stand in for a much larger database, the hidden option `--test-memory-limit 44MiB` writes the
shipments in flushes of about 1 MB. Then 12 GB take as many as 2 TB does with full memtables. The figures count the table files, once an idle node has finished merging.

```sh
amplification.py 127.0.0.1:7400 --bursts 14
```

| 12 GB, in memory-backed files | Write amplification | Runs left |
|---|---|---|
| In one load | 6.2, 4.4, 4.4 | 1, 10, 6 |
| In 14 bursts, with pauses | 4.5, 4.5 | 8, 6 |
| The first 0.9 GB of those | 3.4, 3.9 | 2, 1 |

One load of 44 GB on the disk, with 2 GiB of memory, gave 6.3, and five minutes of the ledger load give 3.4. Merging less saves up to 30% of that, but [doubles the runs](compaction.md#why-the-ratio-stays).

## Memory

Peak resident memory in MiB under `waybill-checker faults`: 40,000 commits/s, 200 MB imports, 12 MB
commits, snapshots, large scans, crashes and re-seeds, with five nodes on one VM.

| `--memory-limit` | Primary | Largest follower |
|---|---|---|
| 512 MiB | 421, 445, 447, 440 | 364, 331, 396, 370 |
| 384 MiB, refused | 359, 369 | 328, 309 |
| 256 MiB, refused | **401**, **355** | **272**, 251 |

On a later build, under `waybill bench` with an import every 20 s and no faults, three nodes at 512 MiB peaked at 425 to 466 MiB in three runs.

The node steers to the limit; the kernel does not enforce it. Values below 512 MiB are refused, because
they leave no margin.

A 2 GB import commits on three nodes with a limit of 1 GiB each; the peaks were 475, 446 and 442 MiB. The
primary was killed a few seconds later and served again after 0.5 s, and all digests matched. A primary that is killed before
its next checkpoint replays the whole import, which took 18.5 s.

## Retention

`retention.py` on 4 cores: 40,000 rows/s for 10 minutes, with 2 million live rows (460 MB). The table
covers the second to the tenth minute, over which disk use is level in every mode.

| Expiry | Table files, MB | Write amplification | Scan of the first rows, p50 | Prefix scan, p50 |
|---|---|---|---|---|
| Few large `DELETERANGE`s | 463 to 610 | 1.1 | 0.2 to 0.3 | 0.2 |
| One `DELETERANGE` per 10 rows | 462 to 1,270 | 3.7 | 0.3 to 0.4 | 0.2 to 0.3 |
| `DELETE` of scattered rows | 462 to 1,233 | 3.2 | 0.3 to 0.4 | 0.2 to 0.3 |
| `DELETE` at the head of a queue | 462 to 847 | 3.3 | 0.5 to 0.7 | 0.2 to 0.3 |

## Separate machines

One primary and four followers, with 2 million shipments and the default options, for 10 s. A generator beside each
follower makes 37,500 reads/s, and one beside the primary commits. So only replication crosses the network.

| Commits/s | Commit p50 | Commit p99 | Read p99, worst follower | Maximum lag |
|---|---|---|---|---|
| 40,000, with an import | 1.7, 2.2, 1.9 | 6.1, 9.0, 7.9 | 4.1, 2.3, 3.5 | 234, 158, 118 |
| 40,000 | 1.6, 1.5, 1.9 | 5.6, 5.2, 6.6 | 3.9, 2.7, 5.1 | 37, 68, 41 |
| **60,000** | 1.9, 2.0, 2.0 | 6.7, 7.5, 6.6 | 3.2, 4.1, 6.1 | 117, 150, 50 |
| 80,000 | 2.0, 3.8, 2.3 | 7.3, **12**, **12** | 2.7, 4.0, 5.7 | 170, 201, 58 |
| 120,000 | 3.7, 8.5, 3.5 | **18**, **35**, **21** | 3.7, 8.0, 4.4 | 193, 201, 106 |
| 160,000, on other VMs | 23, 20, 19 | **55**, **47**, **48** | 4.2, 3.5, 3.3 | **2,521**, 489, 199 |

The first limit is the primary's VM, which also runs the generator and the tunnel of four streams. At 160,000 the log grows by 78 MB/s, and
the four links carried 53 to 80 MB/s each, so the followers keep up only with [compression](#slow-links). That row predates its rule for a growing backlog, which cut the lag
on a link of 60 MB/s from 3.0 s to 0.2-0.3.

From a generator on its own VM, **no rate passes**, because the network alone takes about 10 ms at p99. At 40,000 commits/s
and no reads, commit p50 was 4.8, 5.5 and 4.5 and p99 17, 113 and 60, while `echo.py` on the same path had a p99 of 12, 15 and 9.
The last two runs came seconds after an overload.

### Slow links

40,000 commits/s and one 200 MB import, with one of the four links changed:

| Link | Maximum lag | Import, s | Commit p99 |
|---|---|---|---|
| Unchanged | 143, 187, 157 | 3.3, 3.4, 3.4 | 36, 48, 58 |
| 1 Gbit/s | 201, 202, 177 | 4.1, 3.9, 4.4 | 58, 52, 64 |
| Also 0.1% loss | 151, 163 | 4.0, 4.6 | 55, 56 |
| 80 ms away | 552, 293, 305 | 6.0, 5.1, 5.4 | 52, 50, 53 |
| Also 0.1% loss | 521, 450 | 7.8, 6.4 | 35, 57 |
| 250 Mbit/s | 293, 286, 324 | 7.4, 7.5, 7.5 | 38, 152, 45 |

The loss applies to all packets of the primary. They have up to 60,000 bytes, so it hits 40 times fewer than at an MTU
of 1,500. The slowest commit of these runs took 827 ms.

Two mechanisms keep the lag low:

- **Imports slow down to the slowest link.** Parts wait while 3 MiB of log are unsent along the path to
  any follower, also through relays. Followers that are stalled, seeding or over 128 MiB behind do not
  count. The import keeps at least 4 MB/s, and commits never wait.
- **A slow link is compressed.** When a connection stays full and carries less than 50 MB/s, or less than 100 MB/s while over 24 MiB of unsent log keep growing, its frames are
  compressed with Zstandard for the next two minutes. That saves a third of the ledger's bytes and more
  than half of those of text, for about 0.2 cores per follower at 40,000 commits/s.

### 64 followers

Two primaries take 40,000 commits/s each, from a generator on the same VM, and each has four followers. A cascade of 60 more, five
on each of 12 VMs, follows one primary and then the other, for 40 s each. So the shared hosts and the network carry the same
load in every run.

| | 4 followers | 64 followers |
|---|---|---|
| Commit p99, primary 1 | 11.7, 8.4, 5.3 | 13.0, 5.6, 12.0 |
| Commit p99, primary 2 | 11.3, 9.4, 9.5 | 12.2, 7.6, 6.6 |
| Mean | 9.3 | 9.5 |
| Maximum lag | 204 | 213 |

The primary sends four streams in both cases, and uses 2.0 to 2.5 cores. Single runs follow its steal time.

The remaining figures are from a cascade with one VM per follower: 4 relays feed 16, which feed 44 with 2 cores each.
An import took 7.2, 10.5 and 7.1 s there, with a maximum lag of 381, 651 and 370 ms.

When two relays in a chain were killed, their followers resumed at the primary after 0.2 s, without a
re-seed, and returned later. Lag stayed under 0.6 s until the restarted relays had to catch up, but commit p99 was 85 ms in
one window. All 65 digests matched at the end.

Reads were generated on each follower's own VM, beside 40,000 commits/s. Sixteen followers at once served
2.86, 2.50 and 2.56 million reads/s, against 2.46 million for the sum of each one alone, measured in
between. All 64 served 5.6, 5.7 and 5.2 million.

### Re-seed

Beside 40,000 commits/s. The link carries the checkpoint and the log at once, and its own rate was measured just before each run.

| From | Data | MB/s | Link alone | Commit p99 per 10 s |
|---|---|---|---|---|
| The primary | 1.5 GB, until the node serves | 102 | 112 | 2.4 to 8.1 |
| A follower | 1.7 GB, until the node serves | **80** | 136 | 2.4 to 4.1 |
| A follower, on a slow link | 54 s of 1.4, 2.1 and 2.9 GB | 39, 54, 45 | 35, 45, 45 | 3.0 to 5.4 |
| A follower of the [ledger load](#five-nodes-with-12-gb), without its reads | The first 15 s of 15 GB, three times | 267, 289, 277 | 268, 305, 274 | 7.1 to 14 |

Without a re-seed, the last cluster's commit p99 was 6.1 to 13. On a link that is slower than the log, the copy makes no
progress.

### Faults

`waybill-checker record` passed on five VMs at 60,000 offered commits/s: 5.5 million commits and 500
imports in 100 s, through 5 power losses, one of them on all nodes, and 2 partitions.

## Sizing for 2 TB

**These are projections**, from the figures above and the [file format](../docs/storage.md). They assume 10^10
rows and the ledger load.

| Resource | Projection | Basis |
|---|---|---|
| Filters and indexes | About 30 GB | 13 bits per key and prefix; about 25 bytes per 4 KiB block |
| `--memory-limit` that keeps them resident | 96 GiB | They share the block cache with rows. With less, they come from the page cache or the disk |
| Memory of the machine | 256 GB | Twice the limit or more, for the page cache to hold the recent rows |
| Cores | 16 | 8 leave a primary [no margin](#five-nodes-with-12-gb); 6 to 7 were busy at 110,000 cold reads/s |
| Disk space | Up to 3 times the live data with scattered deletes or updates; 1.4 times with large ranges | [Retention](#retention) |
| Disk writes | About 170 MB/s | Log 21 MB/s, twice on the primary; flushes 17 MB/s at a simulated amplification of 7.2 |
| Disk reads per follower | 4,000 to 20,000/s, plus misses of recent rows | 5% of 37,500 reads/s; one block per run that has the shipment's events |
| Files | 15,000 | 128 MiB each. All [stay open](../docs/storage.md#cold-reads) if the limit on open files is 32,768 or more |
| Restart with an empty page cache | 0.4 s, plus replay | 332 to 352 ms with 13,148 small files |
| Network per follower | 21 MB/s, plus imports | |
| Re-seed | 6 hours at 1 Gbit/s, with 450 GB of spool; 30 to 60 minutes at 10 Gbit/s | The link less the log, if the disks keep up |

## Figures of earlier releases

These figures are from `154fe1c`, unless they have a link. Reads that miss the node's caches now take [4 to 12% more time](value-validation.md#result).

| Setup | Figure | Result |
|---|---|---|
| 12 GB of shipments without events, 1,300 MiB of memory | Fully cold reads; commits | 48,000 to 85,000/s; 44,000 to 88,000/s, near the disk's limit |
| One node, 44 GB, 4 GiB of memory, 16 cores, `--mix recent` | Windows that pass at 40,000 commits/s and 37,500 reads/s | 27 of 27 |
| Five machines, 12 GB and 1,300 MiB each, `--mix recent`, 40,000 commits/s for 10 minutes | Windows with a p99 within 10 ms, of 60 | Commits: 52, on a VM that lost two cores to its host for a minute. Reads: 60; 57, 29 and 31 on VMs that lost half a core or more |
| The same | Disk reads per tracking read on a follower | From 0.13 to at most 0.48 |
| The same | A follower's full row cache; its merges | 380 to 490 MiB; 35 MB/s on average |
| [A follower with 3.8 GB in 1,200 MiB](cache-warming.md#result) that restarts with a cold page cache | Time until it is ready; read p99 in the first second after that | 7.8 s; 8.6 to 10 ms |
| 7 GB with histories of 10 events, 700 MiB of memory | Uniform tracking reads | 58,000 to 59,000/s, at 1.7 disk reads each |
| 120,000 such reads/s on a node that can serve 65,000 | Reads that are not refused | 58,000 to 67,000/s; p50 4 ms, p99 15 ms, measured without [the periodic probe](../docs/storage.md#read-overload) |
| Five nodes on one disk and 32 cores, histories of 10 events, 3.7 GB and 1,200 MiB each | The ledger load | Does not pass. The disk gives 55,000 to 73,000 reads/s, 8 to 19% of the tracking reads are refused, and commit p99 is 28 to 74 ms |
| Five machines, data in memory, generators beside the nodes | Highest passing rate, without an import | 60,000 commits/s |
| Five machines, followers with 4 cores, 150,000 commits/s and imports | Highest lag | 477 ms beside 20,000 reads/s for a minute; 11 s under more reads than were served, for 270 s |
| 64 followers in a cascade, 40,000 commits/s | Highest lag; during an import | 213 ms; 651 ms |
| The same | Reads of all followers | 5.2 to 5.7 million/s |
| One link of 250 Mbit/s, 40,000 commits/s and an import | Highest lag | 286 to 324 ms |
| Re-seed beside 40,000 commits/s | Share of the link's rate | 91% or more in 7 of 8 runs, 59% in one |
| 40,000 inserts/s of 918 bytes with `TABLE.EXPIRE`, 302 and 550 MB live (`retention.py age`) | Peak size of `store/` over the live keys and values | 1.44 and 1.39 |
| A full cache, and then peak commits and imports | Peak resident memory at `--memory-limit 512MiB`; at `1GiB` | 427 MiB; 951 MiB |

With a cold page cache, 20 million rows in 312 MB of files, and a load average of 60 to 100 on 32 cores, two runs each:

| Figure | Result | Release 0.2.0 |
|---|--:|--:|
| `DB.DIGEST` | 0.8 to 0.9 s | 17 to 18 s |
| Export of 18 million rows, which uses one connection | 12 s | 30 to 37 s |

### Hardware and method

Each node is its own AMD EPYC VM with ext4 on a virtual disk, and 8 cores unless stated. Their speeds differ by up to a factor of 2. The network
has a round trip of 2 to 5 ms. Memory includes the page cache:

```sh
limit-memory.sh /sys/fs/cgroup/waybill 1300M waybill serve --data-dir DIR
waybill bench --shipments 56000000 --mix recent
```

The load is [`waybill bench`](../docs/bench.md), which checks every answer. The scripts are in
`benchmarks/scale/`:

| Script | Purpose |
|---|---|
| `limit-memory.sh` | Runs a node in a cgroup, so that the page cache is limited too |
| `amplification.py` | Loads shipments in bursts, and prints the write amplification |
| `monitor.py` | Prints a node's memory, disk traffic, CPU per thread and steal time |
| `retention.py` | Inserts and expires rows at a steady rate |
| `many-tables.py` | Spreads commits over thousands of tables |
| `echo.py` | Measures the round trip of the network alone |
