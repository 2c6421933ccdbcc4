# Where the time goes

The ledger load with three voters (k = 1), before any speed work on majority commits. The server is `13509e9`; on one machine it has the
trace of `2cd736d`, which `0a25cc0` reverts. **No run passed, and no answer was wrong.**

**These runs are not full size.** The machines have 24 GB of free disk, so the largest database had 50 million shipments in 9.7 GB, against 2 TB.
The runs last 70 to 200 s, against an hour. The node count of the separate machines is the target's: a primary and eight followers.

## The table

| | One machine, 40,000/s | One machine, 150,000/s | Nine machines, 40,000/s | Nine, 150,000/s | Nine, 150,000/s, 3,000 connections | Nine, 40,000/s, 9.7 GB in 1,300 MiB |
|---|---|---|---|---|---|---|
| Runs | 3 | 3 | 1 | 1 | 1 | 1 |
| Commits/s reached, thousands | 40 | 133, 146, 134 | 40 | 58 | 102 | 40 |
| **Time for 10 million commits, s** | 250, as offered | **75, 68, 75** | 250, as offered | **174** | **99** | 250, as offered |
| **Its limit, s** | | **46** (disk) | | **41** (primary's CPU) | **46** (the same) | |
| **Typical commit, ms** | **3.9, 4.6, 4.6** | 6,156; 43; 1,517 | **16** | 36,372 | 47,415 | **38** |
| **Its limit, ms** | **1.6** | | **7.0** | | | **7.2** |
| Commit p99, ms | Worst window: 31, 49, 1,031 | Worst window: 11,854; 1,550; 9,265 | 122 | 85,852 | 67,011 | 1,373 |
| Typical read; p99, ms | Worst p99: 5.1, 6.2, 2.5 | Worst p99: 13, 6.3, 14 | 4.6; 44 | 9.5; 96 | 7.0; 425 | 8,438; 14,803 |
| A commit is exposed on half, 90% and all of the nodes, typical, ms | | | 8, 29, 48 | 11, 38, 68 | Lost | 8, 26, 50 |
| The same at p99 | | | 26, 103, 6,089 | 54, 129, 316 | Two nodes over 100 s | 30, 118, 1,004 |
| Import: until it is acknowledged, s | Longest: 3.1, 4.1, 2.4 | Longest: 7.7, 6.9, 11.5 | 5.2 to 7.5 | 11 to 22 | Up to 108 | 6.4 to 6.8 |
| Then exposed on half, 90% and all, worst of three, ms | | | 8, 77, 207 | 13, 51, 54 | Lost | 5, 78, 1,191 |
| Primary, cores: computing | 2.3 to 2.6 in all | 3.2 to 3.7 in all | 1.39 | 1.42 | 2.73 | 1.68 |
| sending and receiving | | | 0.29 | 0.30 | 0.32 | 0.34 |
| issuing disk requests | | | 0.30 | 0.19 | 0.25 | 0.48 |
| Primary, threads: blocked on the disk | | | 0.59 | 0.57 | 0.71 | 0.67 |
| **runnable, but without a CPU** | | | 0.58 | **4.83** | **8.12** | **2.99** |
| Primary, of 8 cores: withheld by the host | | | 1.2 | **3.2** | **3.4** | 2.3 |
| idle, waiting for requests, voters or the disk | | | 3.9 | 1.0 | 0.9 | 2.4 |
| Median follower, cores: computing; network; disk requests | 1.7 to 1.9 in all | 2.0 to 2.3 in all | 0.65; 0.17; 0.10 | 0.77; 0.17; 0.11 | 0.85; 0.20; 0.13 | 0.89; 0.24; 0.31 |
| threads blocked on the disk; without a CPU | | | 0.27; 0.11 | 0.17; 0.30 | 0.15; 0.30 | 0.17; 0.80 |
| Steal time | 3.9, 3.1, 1.9% | 11.9, 4.1, 4.1% | 2 to 51% | 0 to 41% | 0 to 43% | 11 to 64% |
| Disk writes, MB/s | 269 to 274 in all | 493 to 563 in all | 28 to 54 each | 38 to 58 each | 17 to 83 each | 38 to 50 each |
| **What binds** | Four syncs in series; bulk writes in the tail | The common disk | Two round trips, and steal time | The primary's CPUs, and 4,800 commits in flight | The primary's CPUs | CPUs; reads refused as disk overload |

Where the rate is not reached, the latency is mostly the backlog in the generator. "Lost" means that the observer failed on the nodes that never caught up, which it now counts.

### How the limits are counted

- **Disk, one machine.** Each of five nodes must write a commit's log once (250 bytes) and its rows once (270). That is 2.6 kB, against 3.7 to 3.8 kB written.
  The best run sustained 563 MB/s. At 101 µs for all nodes and the generator, the 32 cores would allow 32 s.
- **CPU, nine machines.** The primary took 33 and 37 µs per commit, and has 8 cores. This limit keeps today's cost per commit, so it is no floor.
- **Latency.** The invariants put three syncs in series: the primary's log, and a voter's log and witness. On one machine a sync takes 0.4 ms under load; half a group's wait and the computing add 0.4 ms.
  On separate machines it takes 0.17 ms, and the round trips to the primary and to the nearer voter take 3.7 and 2.8 ms. A cold row adds a disk read.

### The stages of a commit on one machine

Mean ms of the middle half of the commits, and of the slowest 1%. At 150,000/s, the run that came closest.

| Stage | 40,000/s, run 1 | Run 2 | Run 3 | 150,000/s |
|---|---|---|---|---|
| In the generator | 0.09 / 0.6 | 0.09 / 0.8 | 0.09 / 773 | 241 / 1,508 |
| I/O thread, execute, sequence | 0.30 / 1.9 | 0.39 / 4.0 | 0.36 / 3.6 | 1.7 / 1.8 |
| Waiting for the previous group; packing | 0.44 / 5.2 | 0.51 / 4.6 | 0.54 / 41 | 3.5 / 5.3 |
| **Primary's log sync** | 0.50 / 3.6 | 0.58 / 4.1 | 0.57 / 49 | 3.3 / 5.3 |
| **Primary's witness** | 0.66 / 3.5 | 0.75 / 4.7 | 0.74 / 33 | 2.4 / 2.6 |
| Shipping; the voter's previous group | 0.47 / 2.4 | 0.54 / 4.2 | 0.52 / 8.2 | 2.9 / 3.3 |
| **Voter's log sync** | 0.48 / 3.8 | 0.55 / 3.6 | 0.53 / 36 | 3.6 / 6.0 |
| **Voter's witness** | 0.59 / 2.3 | 0.66 / 3.1 | 0.63 / 32 | 2.0 / 2.6 |
| Its report | 0.21 / 0.9 | 0.25 / 1.9 | 0.24 / 0.4 | 0.5 / 0.5 |
| Replay on the primary | 0.27 / 2.4 | 0.39 / 5.3 | 0.38 / 5.7 | 3.3 / 4.6 |
| Reply | 0.23 / 2.1 | 0.29 / 3.4 | 0.27 / 3.1 | 1.3 / 1.2 |

A commit spends about 70% of its time in syncs or behind another group's, and under 10% executing.

## Why the last ones were last

- **One machine: bulk writes on the same disk.** Flushes or merges run during 12 to 16% of the time, but during 51%, 81% and 100% of the slowest commits of the three runs.
  In run 3 the disk stalled for about a second while the nodes flushed, and one sync took 204 ms. At 150,000/s, flushes and zero-filling run over 70% of the time.
- **Nine machines: a slower machine.** The node with the most steal time was the last most often: for 31% of the commits at 40,000/s (4.1 cores withheld), and for 57% beyond memory (5.1).
  The node with 0.1 withheld cores was last for 0.2%.
- **Not explained:** in two runs, all of the slowest 1% were on one node with ordinary steal time, for 6 s and for 1 s. The observer's own connection may have stalled in the first.
- **Not explained, and serious:** with 3,000 connections, a voter and another follower fell 108 and 139 s behind, and the second import took 108 s.
  They wrote a third as much as the others, their threads were mostly idle, and no log has a warning. After the load they caught up at 370,000 and 170,000 commits/s. Their links were not measured meanwhile.
  [One cause](bug-stalled-followers.md) was later reproduced and fixed.

## What the runs found

1. **The generator did not see a follower that was 139 s behind,** and reported 1.3 s. Its probes had moved to the primary. [Fixed](bug-bench-probes-read-from-primary.md).
2. **A primary that is short of CPU compresses the log once per follower.** With 3,000 connections, seven of eight streams were compressed, and the senders took 0.77 of the primary's 3.3 cores, against 0.32.
   A link looks slow when the machine that feeds it is busy, so the remedy probably adds to the cause.
3. **4,800 commits in flight need a latency under 32 ms for 150,000/s.** At 58,000/s each commit took 83 ms. Ten times as many connections raised the rate by 76% on the same machines.
4. **The same holds for reads.** The default 64 connections reached only 136,000 reads/s across machines, so the later runs have 512. The read figures at 40,000/s in memory are of the commit generator's 1,000 reads/s.
5. **Beyond memory, followers refused 11,943 reads as disk overload at about 5,000 disk reads/s.** Their threads waited for a CPU longer than for the disk.
6. Loading the 50 million shipments took 336 s, or 30 MB/s. The slowest disk would take the log and the rows in about 33 s.

## What follows for the speed work

The machines mostly wait, so coordination comes first: ship after the primary's log sync, and take replay off the reply's path. On one disk, the bytes of flushes, merges and zero-filling set both the rate and the tail.
On separate machines, the primary's work per follower must not grow with its own overload, and the stall of two followers needs its cause. These hosts withheld too much CPU time to judge a p99 of 10 ms.

## After the new failover protocol, the catalog and the indexes

One machine, 20 s per run, alternating. The host withheld up to a third of the CPU time, so these runs can only exclude a large change in CPU time. None passed, and every answer was right.

| Load | Commit | Commit p50 / p99, ms | Primary's CPU time, s | Steal time, CPU s |
|---|---|---|---|---|
| 100,000/s, k = 0 | `13509e9` | 2,527 / 4,096; 24 / 402; 17 / 420 | 77 (at 81,000/s); 101 (in 30 s); 77 | 328; 264; 214 |
| | `2540d10` | 9.3 / 23; 21 / 162; 486 / 1,684 | 80; 74; 75 | 48; 133; 306 |
| 40,000/s, k = 1 | `2540d10` | 4.3 / 15; 4.8 / 22; 32 / 167 | 72; 68; 53 | 11; 0.6; 143 |
| The same with two indexes, and a build of a third | `2540d10` | 4.5 / 18; 6.1 / 57; 8.7 / 258 | 97; 89; 83 | Not recorded |

No run reported the end of the third index's build. The run at 40,000/s with almost no steal time still had a p99 of 22 ms, and a slowest commit of 94 ms.

## After early shipping, early replies and even bulk writes

One machine with k = 1, three alternating runs, without profile-guided optimization. A run lasts 20 s at 40,000/s and 30 s at 150,000/s, and has one import. Steal time was 1.2% in the first run of `13509e9`, and otherwise at most 0.1%.
[The peak hour](peak-hour.md#where-the-time-goes) has the table for separate machines and data beyond memory, and [a later one](peak-hour.md#the-second-series).

| | 40,000/s: `13509e9` | `017b6f53` | 150,000/s: `13509e9` | `017b6f53` |
|---|---|---|---|---|
| Runs passed; windows passed | 1; 3 of 6 | **3**; 6 of 6 | 0; 0 of 9 | 0; 3 of 9 |
| Typical commit, ms (limit: 1.6) | 4.8, 3.8, 3.8 | 2.9, 2.8, 2.9 | 19, 6.8, 8.2 | 9.6, 4.3, 4.6 |
| Worst window's p99, ms | 27, 8.4, 10.2 | 7.3, 7.6, 7.6 | 835, 169, 51 | 140, 14.4, 10.4 |
| Slowest commit, ms | 103, 15, 17 | 15, 24, 17 | 864, 187, 76 | 161, 20, 20 |
| Worst window's read p99, ms | 2.0, 0.5, 0.5 | 0.9, 0.9, 0.9 | 2.7, 1.8, 1.7 | 2.2, 1.6, 1.6 |
| Bytes per commit, kB (limit: 2.25) | 8.1, 8.0, 8.0 | 5.7, 5.8, 5.8 | 3.3, 4.0, 3.9 | 2.4, 2.6, 2.6 |
| Disk, MB/s | 324 to 331 | 237 to 243 | 501 to 611 | 366 to 409 |
| Primary's CPU time per commit, µs | 61, 75, 73 | 80, 74, 80 | 25, 26, 27 | 25, 27, 28 |
| Follower's CPU time per read, µs | 19, 20, 20 | 22, 22, 22 | 23, 22, 23 | 23, 23, 24 |

| `017b6f53`, last run: typical / slowest 1%, ms | Previous group | Primary's sync | Shipping and the report | Voter's queue | Voter's sync | Voter's witness | Reply |
|---|---|---|---|---|---|---|---|
| 40,000/s | 0.35 / 1.1 | 0.61 / 1.3 | 0.45 / 1.5 | 0.12 / 0.4 | 0.45 / 1.2 | 0.48 / 1.1 | 0.19 / 0.8 |
| 150,000/s | 0.45 / 1.2 | 0.79 / 1.7 | 0.60 / 1.7 | 0.19 / 0.4 | 0.67 / 1.5 | 0.58 / 1.2 | 0.39 / 2.3 |

A commit still mostly waits for the disk: two thirds of its time are in syncs or behind another group's. In the worst run at 150,000/s, all syncs took two to three times as long as in the other two.
**CPU time did not fall,** and a cached read at 40,000/s costs 2 to 3 µs more than before, probably because [I/O threads stay active longer](io-thread-scaling.md).

## The question for separate machines

On one machine, five nodes saturate their common disk at 150,000 commits/s with three voters, so that run hides every other limit.
What binds when each node has its own disk and cores, at the target's size of eight followers: the primary's CPU, the serial syncs, the network, or a late follower?
And what binds with data beyond memory and 3,000 connections? Nine machines for the nodes and two for the generators are the fewest that answer it.

## Method

One machine is the layout of [the manual](../docs/performance.md): `benchmarks/trace-ledger.py --sync-followers 1 --duration 70` at `2cd736d`, with the two rates alternating.

The separate machines are AMD EPYC VMs with 8 cores and 32 GiB. Their disks write 0.6 to 3.3 GB/s. Their traffic passes through tunnels that use the nodes' cores: other processes took 0.4 to 1.9 cores on the primary.
One generator sends the commits and imports, and a second one 150,000 reads/s. The run beyond memory has `--mix recent`, and a cgroup limit on each node.

```sh
waybill bench --json --duration 130 --read-rate 1000 | benchmarks/time-breakdown/track-commits.py ADDRESS ...
benchmarks/time-breakdown/profile-node.py PID DEVICE --duration 120    # on each node
```

"Computing" includes the kernel's scheduling and page faults. The exposure times count from the first node that exposes a commit; with nine nodes, half is the fifth and 90% the eighth.
A follower's work is continuous, so its shares are of the whole run. On one machine, only the totals of CPU time were measured, and the follower is a voter.
