# Comparing with the baseline and the peers

## Problem

The targets are multiples of PostgreSQL and Valkey figures from a noisy machine, and our own gains had
been timed beside compilers. We needed alternating runs on a VM that runs nothing else, and had about
40 minutes of it. The results are in `docs/performance.md` and `data/comparison.csv`.

## Method

| Question | Chosen | Cost |
|---|---|---|
| Generator | `waybill bench` for Waybill and the baseline, `ledgerbench` for the peers | Two generators; their CPU time is excluded |
| Cluster | One per round, shared by the figures | A figure inherits the previous one's data and compactions |
| Duration | 5 s closed loops and 20 s ledger loads; 3 s and 4 s for the peers | Bursts only, and unfair to PostgreSQL |
| Disturbed runs | Kept and marked | Only one clean round of the ledger load per rate |

There were three series, each on a new VM: the ledger load, import and idle latency against the
baseline; the peaks and recovery against the baseline; and the peers, alternating with our ledger load.
So our peak rates alternate with the baseline's, but not with the peers'.

## Findings

- Against the baseline, the peak with 16 in flight rose from 232,000 to 399,000 commits/s (medians), and
  commit p99 at 100,000 offered commits/s fell from 2,800-11,000 ms to 24-293 ms.
- Commit latency limits the ledger load, not throughput: the median is already 2.3 ms at 60,000
  commits/s, 4.1 ms at 100,000 and 6.4 ms at 150,000, while the nodes write 0.7 to 1.2 GB/s to one disk.
  One commit needs two durable writes on that disk. No profile was taken in these runs.
- Three figures got worse: one commit in flight (76,000 to 51,000/s, with twice the written bytes),
  restart (0.7 to 2.3 s) and reads (1.57 to 1.43 million/s). All follow the peak with 16 in flight, in
  which the new version stores 1.7 times as much and defers more compaction. That may explain a part;
  a new cluster per figure would tell, and was not run.
- Host contention matters more than any setting. In a round whose CPUs waited 322 s for the host, Valkey
  fell from 51,000-60,000 to 32,000 commits/s; with 303 s, our read p99 rose from 1.5 to 88 ms.

## Wrong guesses and failures

- We expected 0.3 ms for two durable writes, from back-to-back `fio` writes. At 100 pairs a second they
  take 0.38 to 0.54 ms, so the script measures the limit at the same pace as the commits.
- We expected Valkey to fail above 10,000 commits/s, as on the noisy machine. It passed 20,000 with a p99
  of 5.3 and 6.8 ms, so its limit is unknown and ten times the best peer is at least 200,000.
- We expected the disk to fall to 400 MB/s in the first round. The third round still wrote 1.2 GB/s. Each
  round deletes its data on a file system mounted with `discard`, which may be the reason.
- PostgreSQL reached under half of its earlier rate and wrote over 100 kB per commit. The script measures
  directly after a checkpoint, where every first change of a page logs the whole page. The earlier, better
  figures remain the ones to beat. With uniform commits and skewed reads, its reads also found no events.
- PostgreSQL's primary exited when started after the kill, in both attempts. The log was not kept;
  backends of the killed server that still held its shared memory are the likely cause.
- Each round had one overall timeout, and the estimates behind it were too low. It cut off the peers'
  import, restart and idle latency, all five attempts at the 60 s backlog (after roughly 25 s each, which
  includes writing the backlog), and the soak. The first series also ran the ledger load before the peaks
  by mistake, so the peaks needed a series of their own on a later commit.

## The second series

The current figures come from a second series, which gives Waybill a new cluster per figure, alternates all four
systems on one VM, and records steal time per row. The first series' rows are in the history of `comparison.csv`.

- One commit in flight was not slower than the baseline after all: on a new cluster it gives 106,000 to 108,000/s
  against 70,000 to 85,000. Reads and restart are slower, so inherited compactions were the wrong guess for those two.
  Reads lost about 5% with the heap's huge pages (`page-faults.md`); the rest, and the restart, are not explained.
- The peak fell from 399,000 to about 340,000 commits/s. The VMs differ, and flushes now slow admission earlier; the
  baseline fell from 232,000 to 212,000.
- The backlog had never been measured because of a bug in the script, not a low timeout: the background load overwrote the
  heartbeat that the script waited for with a lower number.
- PostgreSQL restarts once the script waits for the killed server's children. A warm-up did not restore its earlier rate.
- Valkey passes 20,000 commits/s and misses 30,000.

## PostgreSQL's missing half

It reached 21,000 commits/s here, against 47,600 in the earlier study, and its reads found 0.5 events. The settings were equal. The differences were:

| Cause | Evidence | Change (0ee3cd8) |
|---|---|---|
| The primary had ten CPUs | 420 µs per commit allows 24,000/s. The earlier study also got only 26,900 on ten | Without reads, it also gets the followers' CPUs |
| No huge pages | `huge_pages = try` fell back silently; the earlier study had reserved them by hand | The script reserves them, which takes 3.4 s per GiB on this VM |
| Only uniform commits | The skewed reads ask for shipments that those rarely touch | A warm-up with skewed shipments and one counter per connection |

One check with a single follower then gave 37,300 commits/s with one in flight and 41,000 with 16, at 10 and 6% steal time, and 6.5 events per read.
The changes were not measured apart. **Wrong guess:** the first two series blamed full-page writes.

## The third series

All four systems alternated on one host, and `docs/performance.md` has the result. That host was slower for all of them, and
took 1 to 6% of the CPU time in most ledger runs. The series before it, on quieter hosts, is the better guide to absolute figures:

| | 4af9af9 and d12b586, quieter hosts | f57f31a, the busy host |
|---|---|---|
| Runs passed at 40,000, 80,000 and 100,000 commits/s | 3 of 3, 6 of 6, 0 of 3 | 1 of 3, 1 of 3, 2 of 3 |
| Valkey's, at 20,000 | 3 of 3 | 1 of 3 |
| Commit p99 at 150,000 commits/s, ms | 771 to 2,100 | 19 to 26 |
| Commit p99 at peak, ms | 54 to 79 | 31 to 35 |
| Replay, thousand commits/s; the baseline's | 526 to 909; 509 to 668 | 378 to 474; 300 to 347 |
| A 200 MB import, s | 2.1 | 2.3 to 4.3 |

A higher rate passed more often than a lower one, so on such a host a verdict says more about the minute than about the rate. The hosts'
disks differ too, so the gain at 150,000 is not proven to come from [the new back-pressure](back-pressure.md). The import became slower on
purpose: it now starts slowly, and yields when commits are slow. 7c4f2a5 took 2.2 to 3.0 s on a quiet host.

Two earlier long runs show the same dependence on the host. At 80,000 commits/s for 390 s, d12b586 kept commit p99 in 38 of 39 windows. At 60,000
for 480 s on a slower disk, 4af9af9 kept it in 27 of 48, and its worst window had 150 ms.

At 100,000 commits/s on the busy host, 7c4f2a5 fell 2.2 s behind after 240 s and about 50 GB of new data. We did not trace that run, but
[a later one](disk-scheduling.md#where-a-long-runs-writes-go). On a quiet host it kept 80,000 for 350 s in 33 of 35 windows.

A time limit ended the three rounds of 7c4f2a5 early, so its reads and three of its four runs with 16 in flight are from the busy host, at up to 8% steal time.
They gave 429, 283, 256 and 247 thousand commits/s, and 100,000 passed two of three ledger runs.

## The fourth series

9c34f56 ran without the peers. Its first two rounds were slower than the published figures although the host withheld almost nothing; two durable writes took 1.0 to 1.2 ms.
So we alternated it with the previous code, which `comparison.csv` calls `previous`:

| | 7c4f2a5 | 9c34f56, from its second round on |
|---|---|---|
| Thousand commits/s, 16 in flight | 318, 287, 336 | 280, 310, 284 |
| With 1 in flight | 86, 95, 112 | 90, 108, 99 |
| Replay | 691, 562, 639 | 357, 652, 596 |
| Commit p99 at 100,000 commits/s, ms | 23.4 (7.7% steal time), 10.6, 8.9 | 12.8, 8.3, 9.4 |
| Import, s | 10.6 (3.5% steal time), 2.4, 2.6 | 4.6, 2.4, 3.6 |

The ranges overlap in every row. But the means of the new code are 7% lower with 16 in flight and 15% lower in replay, and its imports were no faster while the host was quiet.
Three runs cannot tell that from the host's drift.

## The fifth series: Tarantool

The three peers alternated for three rounds with one generator (a62777a in `comparison.csv`). Tarantool 2.6 is now the peer to beat:
78,000 to 100,000 commits/s, 0.8 to 1.1 million reads/s at 6 to 8 µs each, and an import in 4 s. It passed no ledger load, with a median
commit of 18 to 27 ms from 20,000 commits/s up, and its followers fell 6 to 11 s behind at its peak. We did not find out why its open-loop
latency is three times that of its closed loop, so a better setting may exist.

The host withheld 23 to 35% of the CPU time in most of PostgreSQL's first and third rounds, and 11 to 26% in three figures of Valkey's third.
The published ranges leave out each figure with 5% or more, so PostgreSQL's rates come from one run. They are its best so far.
**Wrong guess:** that only Waybill's wake-ups provoke steal time. It came and went under the peers too.

## The sixth series: each commit on two machines

The default is now k = 1, so the peers got a synchronous mode (1a08b60 in `comparison.csv`, with the suffix `-sync`).

| Peer | Tried | Result |
|---|---|---|
| PostgreSQL | `ANY 1 (*)` | Chosen |
| Valkey | `WAITAOF 1 1 0` after each connection's batch | A lone commit took up to 2 s on a busy machine. We infer that the replica reports its sync only with its next acknowledgement |
| | **`WAIT 1 0`, with `appendfsync always` on every replica** | Chosen: 1.2 to 1.8 ms. A replica in that mode syncs before it sends replies; we did not test that by a power loss |
| Tarantool | Synchronous spaces with a quorum of 2 | Commits or the preload hung in most runs, also with one connection. Further writes every 5 ms, meant to provoke acknowledgements, did not help. Debian's 2.6.0 is the only packaged build that we found |

Waybill reached 76,000 to 86,000 commits/s with one in flight, and the peers 24,000 to 28,000. Tarantool's 38,000 to 46,000 without any follower's sync would leave a lead of at least 1.6 times.
Alone, one in flight fell from 132,000 to 141,000 in `154fe1c` to 110,000, on another host; the two were not alternated. **Reads miss the target of twice the best peer:** they are level with Tarantool's.

Our timeouts were again too low. They cut off PostgreSQL's runs with 16 in flight and all of Tarantool's peaks, which were repeated on another VM, three times on one cluster.
Valkey and PostgreSQL were not measured again without synchronous followers, and neither were replay, restarts and imports.
