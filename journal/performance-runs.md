# Runs of release 0.1.0 on one machine

A primary, four followers and the load generator share one 32-core VM and one disk. Waybill has its
default settings, so every commit is durable, checksummed and deduplicated. "Baseline" is the first
working version, commit `4cd7929`. Waybill `f57f31a`, the baseline, Valkey and PostgreSQL alternated for three rounds on a
busy host. The current code, `9c34f56`, ran later and without them. Cells list every run, and † marks
a run in which the host withheld more than 1% of the CPU time.

## The ledger load

300 connections send 4-row commits with skewed keys at a fixed rate, the followers answer 150,000
tracking reads/s, and a 200 MB transaction is imported. A run passes if commit and read p99 are at most
10 ms in every 10 s window, no commit takes over 100 ms, lag stays under 1 s and every answer is right.

**100,000 commits/s passes 4 of 7 runs of 30 s**, and 25 of 29 windows of a [long run](#long-runs). That is five times the highest rate that Valkey passes.
It has no margin, and on a disturbed host even 40,000 can fail. **The targets of 150,000 and of ten times Valkey's
rate are missed.** [The disk](#what-limits-it) that the five nodes share is the limit.

Times are in ms, and p99 is that of the worst window. The peers' runs last 10 s, with one commit in flight
per connection and without the import. PostgreSQL's read p99 was 13 ms or more in every run.

| System | Offered commits/s | Runs passed | Commit p99 | Slowest commit | Max lag |
| --- | --- | --- | --- | --- | --- |
| Waybill `f57f31a` | 40,000 | 1 of 3 | 13.1†, 11.5†, 9.21† | 73†, 20.6†, 18.6† | 38.1†, 38.3†, 37.2† |
| Waybill `f57f31a` | 80,000 | 1 of 3 | 9.28†, 11.1†, 10.4† | 33.8†, 23.3†, 31.9† | 51.3†, 43.1†, 43.2† |
| Waybill `f57f31a` | 100,000 | 2 of 3 | 9.41†, 13.8†, 8.91 | 19†, 30.7†, 19.2 | 43.1†, 49†, 37.9 |
| Waybill `f57f31a` | 125,000 | 0 of 3 | 12.9†, 16.1†, 18.9† | 29.4†, 31.2†, 32† | 45.6†, 53.7†, 52.9† |
| Waybill `f57f31a` | 150,000 | 0 of 3 | 19†, 26.3†, 23.5† | 35.4†, 41†, 37† | 52.9†, 64.4†, 54.1† |
| Waybill `9c34f56` | 100,000 | 2 of 4 | 10.2, 12.8†, 8.34, 9.44† | 22.8, 25.6†, 22.7, 20.4† | 42.9, 52.9†, 39.3, 41.1† |
| Waybill `9c34f56` | 125,000 | 0 of 3 | 15.2†, 17.2†, 10.7 | 24.6†, 36.3†, 26.1 | 52.4†, 60.3†, 49.2 |
| Baseline `4cd7929` | 40,000 | 0 of 3 | 123†, 99.6†, 157 | 145†, 156†, 195 | 121†, 85.8†, 71 |
| Valkey | 20,000 | 1 of 3 | 6.11, 175†, 15.8 | 9.86, 303†, 30.8 | 2.38, 34.8†, 9.34 |
| Valkey | 30,000 | 0 of 3 | 346, 3290†, 2920† | 352, 3310†, 2930† | 623, 24.1†, 95.7† |
| PostgreSQL | 10,000 | 0 of 3 | 22.8†, 10.4†, 9.02† | 45.1†, 18.8†, 33.3† | 103†, 42.5†, 40.2† |
| PostgreSQL | 15,000 | 0 of 3 | 59.1†, 20.5†, 12.8† | 274†, 51.7†, 35.1† | 148†, 49.7†, 75.8† |
| PostgreSQL | 20,000 | 0 of 3 | 1530†, 34.6†, 115† | 1570†, 70.7†, 174† | 330†, 50.7†, 109† |

![Commit p99 against the offered rate, for each run](data/ledger-latency.svg)

### Without the shared disk

With the followers' directories in memory, only the primary uses the disk. This shows what the software can do, at `4af9af9`.
It is not the ledger load, because those followers pay nothing for their syncs.

| Offered commits/s | Runs passed | Commit p99 | Slowest commit | Max lag |
|---|---|---|---|---|
| 150,000 | 3 of 3 | 6.82†, 4.09, 5.13 | 36.3†, 18.3, 25.1 | 41.1†, 37.9, 32.6 |
| 200,000 | 2 of 3 | 11, 5.12, 5.55 | 26.7, 23.4, 26 | 37.4, 34.8, 37.2 |

### Long runs

[One run of `9c34f56`](data/soak.csv) at 100,000 commits/s, with an import each minute, lasted 290 s, which is about what the disk holds. The host withheld 0.1% of the CPU time.
It kept its rate with right answers, and memory and the number of runs levelled off. But **commit p99 exceeded 10 ms in 4 of 29 windows**.

| | |
|---|---|
| Commit p99 | 5.0 to 9.7 ms in 25 windows; 10.2, 11.2, 13.8 and 17.6 in the others |
| Slowest commit; highest read p99; highest lag | 37 ms; 1.8 ms; 53 ms |
| Memory after 70 s: the primary; the largest follower | 1,456 to 1,654 MiB; 1,765 to 1,925 MiB |
| The most runs in one table after 70 s | 16 to 26 |

On a host that withheld 8.8%, `7c4f2a5` met the limit in none of 30 windows, and once fell 2.2 s behind. In [a traced backlog](disk-scheduling.md#where-a-long-runs-writes-go), single
writes of the log took up to 148 ms.

## Peak rates, recovery and imports

Only the last four columns of figures alternated, so the result compares those. Where a target is absolute, it counts the runs of `9c34f56`.

| Figure | Waybill `9c34f56` | Waybill `f57f31a` | Baseline | Valkey | PostgreSQL | Target | Result |
|---|---|---|---|---|---|---|---|
| Commits, 16 in flight per connection, thousands/s | 268, 280, 310, 284 | 378, 312, 285 | 177†, 194, 186 | 70, 50, 48 | 24†, 38†, 36† | 5 times | Met: 5.4, 6.2, 5.9; lag at most 140 ms |
| Commits, 1 in flight, thousands/s | 86, 90, 108, 99 | 120, 96, 94 | 36†, 83, 66 | 41, 29, 29 | 27†, 42†, 36† | 3 times | **Missed**: 2.9, 2.3, 2.6 |
| Tracking reads, thousands/s | 2,384, 2,131, 2,426 | 2,930, 2,561†, 2,028† | 1,019†, 1,378†, 1,386† | 840, 598†, 557 | 298†, 331, 331 | 2 times | Met: 3.5, 4.3, 3.6 |
| Replay on a follower, thousand commits/s | 294, 357, 652, 596 | 398, 474, 378 | 300†, 347, 336 | 116, 89, 79 | 93†, 87, 75 | 5 times | **Met in 1 of 3**: 3.4, 5.3, 4.8 |
| A 60 s backlog, beside 40,000 commits/s, s | 5.3, 5.8, 4.4 | 4.3, 4.7, 4.9† | 5.6†, 5.2, 5.7 | | | 8 | Met |
| `SIGKILL` after 10 s at peak to the first commit, s | 1.2, 1.5, 0.65 | 0.69, 0.63, 1.02 | 0.72†, 1.14, 0.98† | 35, 36, 30 | 36†, 35, 45 | 2 | Met |
| 200 MB import, s | 4.5, 4.6, 2.4, 3.6 | 2.3, 4.3†, 2.7 | 5.0†, 3.3, 3.5 | 29, 43†, 40 | 9.3†, 8.7†, 8.7† | 3 | [**Met in 1 of 4**](import-pacing.md#what-it-costs) |
| Commits beside it, thousands/s | 40 | 40 | 40 | 5 | 24, 30, 30 | | |
| Slowest commit in that run, ms | 19, 22, 11, 22 | 12, 26†, 18 | 165†, 132, 122 | 6,650, 9,900†, 11,000 | 3,150†, 142†, 183† | 25 | Met |
| Highest lag in that run, ms | 40, 40, 38, 36 | 36, 39†, 37 | 75†, 107, 91 | 6,420, 8,360†, 8,060 | 69†, 22†, 21† | 50 | Met |
| Median commit on an idle cluster, ms | 2.17, 2.29, 1.83 | 1.56, 1.99, 1.91 | 3.16†, 2.52, 2.38 | 1.36, 1.85, 1.60 | 1.84, 1.94, 2.03 | | |
| The same, as a multiple of two durable writes | 2.2, 1.9, 2.0 | 2.3, 2.2, 2.3 | 3.2†, 3.0, 2.7 | | | 1.5 | [**Missed**](commit-path.md#a-lone-commit) |
| `wal verify`, in % of a sequential read | 89, 71, 95 | 133, 81, 96 | 78, 76, 69 | | | 70 | Met |

Closed loops last 5 s, so **the peak rates are bursts**; [20 s with reads and an import](back-pressure.md#result) gave about
220,000 commits/s. A multiple compares with the better peer of the same round. The peers' best known results, on quieter hosts, are
68,900 commits/s with 16 in flight, 47,600 with one, and a replay of 125,000. Against those, the first figure meets its target in 1 of 7 runs, replay in 1 of 7, and the second figure in none.
PostgreSQL gets uniform keys for its commits, and the followers' CPUs while nothing reads. Waybill's reads are skewed, so most hit its
[result cache](read-path.md#the-result-cache).

![Peak rates of each run; hollow markers are disturbed runs](data/peak-rates.svg)

A failed follower does not raise commit p99 at peak. It was 38, 37 and 39 ms with all four, 35, 29 and 29 with
one frozen, and 31, 40 and 32 with one killed. [Request shapes](data/shapes.md) times 64 other workloads.

## Cost per request

Ranges cover the alternating runs. Written bytes are the sum over all five nodes.

| | Waybill | Baseline | Valkey | PostgreSQL |
|---|---|---|---|---|
| Primary CPU per commit, 16 in flight, µs | 15-19 | 21-22 | 91-124 | 360-464 |
| CPU per commit on each follower, µs | 3.8-5.6 | 5.8-5.9 | 27-36 | 23-31 |
| Written per commit, 16 in flight, kB | 4.2-4.3 | 6.2-6.4 | 0.5 | 93-101 |
| Primary CPU per commit, 1 in flight, µs | 40-54 | 47-73 | 137-202 | 372-480 |
| Written per commit, 1 in flight, kB | 5.0-5.4 | 5.9-6.2 | 0.5 | 76-93 |
| Follower CPU per read, µs | 5.3-7.3 | 11-14 | 13-20 | 49-53 |
| Events returned per read | 7.3-7.5 | 6.9 | 7.0-7.1 | 6.5-6.7 |

Valkey keeps its data in memory, and only its primary writes a log. An idle follower uses about 1% of a core, and
its primary about 2%.

## What limits it

| Limit | Evidence |
|---|---|
| One disk queue for five nodes | A commit waits for about six requests in a row. [Without the followers' share](#without-the-shared-disk), 150,000 commits/s pass, and one commit in flight [reaches 160,000](disk-scheduling.md#compressing-the-log) |
| Its bandwidth | In a long run at 100,000 commits/s, the five nodes write 800 MB/s and keep the disk busy 95% of the time |
| The host's cache | After 11 GB of new blocks, even a lone writer is stalled for up to 33 ms, 2 to 6 times a second |
| The host's CPUs | At 100,000 commits/s, the median commit rises from 2.8 to 13 ms with the steal time |

[The journal](disk-scheduling.md) has the profile and what was tried.

## Hardware

A KVM guest with 32 vCPUs (AMD EPYC), 128 GB of memory and ext4 on one virtual disk. The primary has
CPUs 0-9, each follower has four, and the generator has 26-31. The peers are PostgreSQL 18 and Valkey 9.
There are 2,000,000 shipments, so the data fits in memory; [Scaling](scaling-runs.md) covers larger data.
On the busy host, two durable 4 KiB writes take 0.7 to 1.0 ms when issued 100 times a second, and a sequential read gives 1.6 to 2.5 GB/s.

## Commands

```sh
benchmarks/peers/compare.py /var/tmp/comparison --ledger-duration 30 > results.csv   # every figure and system
benchmarks/peers/soak.py /var/tmp/comparison --rates 100000 --ledger-duration 290
benchmarks/peers/compare.py /var/tmp/comparison --systems waybill --label tmpfs --figures ledger_load \
    --ledger-duration 30 --rates 150000 200000 --waybill benchmarks/peers/followers-in-memory.sh
benchmarks/probe-disk.py /var/tmp                                                    # the disk's own stalls

git worktree add ../baseline 4cd7929 && (cd ../baseline && cargo build --release -p waybill-db)
benchmarks/peers/compare.py /var/tmp/comparison --systems waybill --label baseline \
    --waybill ../baseline/target/release/waybill

```

[benchmarks/peers](../benchmarks/peers/README.md) defines the figures and the peers' settings.
[comparison.csv](data/comparison.csv) has every run.

## Format version 2, the row cache and the new pipeline

`compare.py`, five nodes on one disk, three alternating runs of 2bc7889 and b132da4, in the order in which they ran. Both got the same generators.
The host withheld at most 0.7% of the CPU time in the ledger loads of 2bc7889. In those of b132da4 at 100,000/s it withheld 2.5, 5.3 and 8.5%, and at
150,000/s 0.1, 2.2 and 7.6%. That may be chance, or more wake-ups of idle CPUs; it was not investigated.

| Figure | 2bc7889 | b132da4 |
|---|---|---|
| Worst window's commit p99 at 40,000/s, ms | 6.2, 5.9, 7.0 | 6.6, 10.1, 8.2 |
| At 100,000/s | 6.4, 13.9, 18.0 | 10.2, 13.5, 16.0 |
| At 150,000/s | 1,030, 72, 1,300 | 7.7, 20.1, 462 |
| Bytes per commit at 100,000/s | 6,810, 6,440, 6,690 | 3,650, 3,610, 3,600 |
| Primary's CPU per commit there, µs | 39.5, 39.4, 44.2 | 43.7, 44.6, 41.1 |
| Peak with 16 in flight, thousands/s | 382, 380, 340 | 409, 336, 340 |
| Peak with 1 in flight | 128, 120, 103 | 128, 109, 111 |
| Peak reads | 1,651, 1,508, 1,266 | 1,418, 1,054, 1,146 |
| Follower's CPU per read there, µs | 9.0, 9.6, 10.6 | 11.6, 14.5, 13.1 |
| Import beside 40,000/s, s | 4.5, 2.3, 3.7 | 2.5, 3.0, 3.0 |
| Idle median, ms; two durable writes alone | 1.09, 1.32, 1.48; 0.41, 0.52, 0.69 | 1.55, 1.92, 1.81; 0.62, 0.76, 0.72 |

The bytes fell by 46%, and 150,000/s no longer falls behind on a quiet host. The rest is no gain: a read in memory costs about 30% more CPU, and a commit at
peak 25% more. Likely causes, none of them measured alone here: a hit in the row cache still encodes the reply, which the result cache had stored; and
speculation and the insert threads spend CPU time to shorten the serial stages.

## 6c989eb and d022b79 against 2bc7889

Two series of three alternating runs, each on a fresh VM, with the new commit's generators. The first (6c989eb) has the idle latency and
ledger loads of 20 s, and the second (d022b79) the rest. Steal time was under 2%, except for 8.3% in the first run of reads of d022b79.

| Figure | 2bc7889 | New |
|---|---|---|
| Worst window's commit p99 at 40,000/s, ms | Not run | 6.76, 5.86, 5.75 |
| At 100,000/s | 8.48, 7.28, 7.58 | 7.00, 6.58, 34.0 |
| At 150,000/s | 7.04, 11.8, 11.0 | 8.54, 8.61, 7.15 |
| At 200,000/s | Not run | 9.88, 11.6, 11.3 |
| Median commit at 100,000/s, ms | 2.69, 2.21, 2.10 | 2.04, 2.02, 1.94 |
| Bytes per commit there | 6,930, 6,640, 6,560 | 3,530, 3,480, 3,530 |
| Primary's CPU per commit there, µs | 45.7, 44.1, 43.6 | 39.1, 38.7, 34.9 |
| Idle median, ms; two durable writes alone | 1.32, 1.27, 1.21; 0.48, 0.59, 0.63 | 1.46, 1.35, 1.18; 0.52, 0.48, 0.48 |
| Peak with 16 in flight, thousands/s | 229, 220, 270 | 351, 416, 413 |
| Commit p99 there, ms | 100, 106, 86.5 | 21.8, 16.3, 16.5 |
| Primary's CPU per commit there, µs | 16.4, 15.3, 16.4 | 20.5, 18.5, 18.7 |
| Peak with 1 in flight, thousands/s | 121, 125, 124 | 132, 134, 141 |
| Peak reads, thousands/s | 1,598, 1,778, 1,714 | 1,231, 1,645, 1,510 |
| Follower's CPU per read there, µs | 8.87, 7.75, 8.14 | 11.6, 9.76, 10.5 |
| Replay, thousand commits/s | 448, 477, 444 | 593, 699, 771 |
| Import beside 40,000/s, s | 5.24, 2.78, 2.60 | 2.72, 2.59, 2.95 |
| Restart, s | 1.12, 0.77, 1.20 | 1.40, 1.44, 1.40 |

Bytes, replay and the commit peaks improved. But 2bc7889 reached 340 to 382 thousand commits/s in the previous series, so the gain with 16 in flight depends on the host.
By the medians, reads are 12% slower and cost 29% more CPU time, a commit at peak costs 14% more, and a restart takes 0.3 s longer.
The idle ranges overlap. The p99 of 34 ms came at 0.03% steal time and was not traced.
