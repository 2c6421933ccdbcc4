# The peak hour on separate machines

## The question

Can the default cluster take 150,000 commits/s and 150,000 reads/s for an hour, with data of ten times a node's memory, expiry, and the loss of the primary?
One machine cannot answer it: five nodes need 100 GB of disk, and share that disk's bandwidth and its cold reads. Five machines for the nodes and two for the generators are the fewest that can.
The second series asks whether smaller filters of commit ids, admission under overload and a denser row cache end the overloads of the first, with all defaults. One machine showed that only at a third of the size.
The third series asks what binds in an overloaded primary with an idle core. Only these machines have shown that state, so it is profiled there.
Short runs come first, to find what binds, because a run with a growing backlog measures only that backlog.

## The third series

**The hour kept its rate and survived the loss of the primary, but missed the limits on backlog and lag.** It averaged 150,000 commits/s over 541 million commits and 59 imports, and no answer was wrong.
The primary's counters matched the acknowledged commits at the end. A backlog of 20 s built up once, while a host withheld up to half of the primary's cores, and 4 of 360 windows had a lag above 1 s.
The server is a profile-guided build of `fb233ede` with all defaults. It is one run. Latencies are medians over the 10 s windows; over all commits, the backlog makes p99 18.6 s.

| Minutes | 0 to 17.7 | 17.7 to 20 | 20 to 20.8 | 20.8 to 60 |
|---|---|---|---|---|
| What happened | | The host withholds 1.4 to 3.9 cores for 100 s | The primary is killed, as planned, and its directory deleted; a successor serves after 0.25 s | Four nodes |
| Commits/s | **150,000** | 131,500 | **201,600** | **150,000** |
| Time for 10 million commits, s | 67, as offered | 76 | 50 | 67, as offered |
| Its limit, s: the CPU time of the primary's threads on 8 cores | 38, at 31 µs per commit | 43, at 34 µs | 34, at 27 µs | 37, at 30 µs |
| Typical commit; p99; worst window's p99, ms | 36; 215; 952 | Backlog of up to 20 s | The backlog ends | 32; 143; 2,286 |
| Its limit, ms, as in the first series | About 6 | | | About 6 |
| Reads/s answered, of 150,000; typical; p99, ms | 149,960; 5.0; 21 | 150,000; 4.7; 15 | 148,600; 7.5; 93 | 149,100; 6.4; 81 |
| Windows with a lag above 1 s; the worst | 1 of 106; 1.04 s | 0 of 14; 0.2 s | 0 of 5; 0.4 s | 3 of 235; 2.8 s |
| Primary, of 8 cores: its threads; tunnels and kernel; withheld; idle | 4.6; 1.6; 0.1; 1.7 | 4.5; 0.9; 1.7; 0.9 | 5.6; 1.3; 0.1; 1.0 | 4.5; 1.6; 0.0; 2.0 |
| Primary: row cache, MiB; its misses/s; disk reads/s | 417; 7,900; 11,100 | 310; 10,700; 17,700 | 303; 13,400; 22,300 | 408; 8,100; 13,800 |

- **Two of the lags, of 2.8 and 1.2 s,** came while the host of the remaining voting follower withheld 2 of its cores. Commits waited for it too, for up to 2.3 s:
  we had removed the other two followers from the voters, so neither replaced the lost one, as one otherwise does after 10 s.
- **The other two, of 1.0 and 2.0 s, are not explained.** Single commits then took 4 and 6 s while the trace showed 0.1 s, and a read generator saw no pause. The lag probe shares the commit generator's tunnel, so we suspect that.
- **The slowest commit took 33 s,** in a window whose traced commits were fast. That tunnel dropped 680,000 packets during the series, and TCP timed out 260,000 times, [as before](commit-admission.md#on-separate-machines).
- **Three followers are at the limit of their disks.** They refused 0.6% of the reads, and two had up to 118 runs for a few minutes, with 1.1 GB free. Those were merged again.

### What differs from the second series

Only the first row is a gain of the product, so the two series do not measure it.

| | Second | Third |
|---|---|---|
| [Permits for commits](commit-admission.md#shared-permits-made-every-io-thread-as-slow-as-the-slowest) | Shared | Per I/O thread: 8 to 16% more commits in an overload |
| Cgroup | 1,650 MiB | 1,750 MiB. The tables had 16.4 to 22.9 GB, and on average 10.6 times that limit |
| Voters | The first three nodes | **The three whose hosts had withheld the least** in the seven minutes before. The successor's host withheld almost nothing |
| Start | Cold | After nine minutes of the load, with one restart of all nodes in between |

Both have 3,000 commit connections, which is the largest carrier's number. The ledger's 300 have at most 4,800 commits in flight, which at a typical 36 ms is 133,000/s, so we did not try them.

### What binds in an overload

- **CPU time, of which the node gets about 5.4 cores.** The tunnels and the virtual devices take 1.4, and about one stays idle.
- **Most of the idle core is the guest's scheduler, and no stage or lock of the server.** In 2,000 samples, 99% had at least 12 runnable threads and the median 21, yet each core was idle for 5 to 30% of the time.
  That kernel is started with an option that, by its name, packs threads onto fewer virtual cores. We left it as it is. The shared permits accounted for up to 0.4 cores.
- **The row cache, once it is below the 295 MB of the recent shipments.** Each 50 MB less adds about 6,000 misses/s at about 85 µs each, which is a tenth of the node's CPU time.
  The overload itself takes about 100 MiB, for commits in flight, late flushes, and the filters of runs whose merges are late. With 1,650 MiB, the cache fell to 170 to 260 MiB, and the misses rose to 24,000/s.
- **Otherwise the profile is flat.** Of 31 µs per commit, the I/O threads take 12, the rings 4.2, merges 3.4, inserts 3.0, the sequencer 2.6 and the senders 1.9. No function has more than 3% of the node's time.
  A profile-guided build reached the same 165,000 commits/s as a plain one, on another machine.

### What else the short runs found

| Finding | Outcome |
|---|---|
| After 10 minutes as an overloaded primary, a node had 20 GB of tables on its disk of 24 GB. Its merges never caught up: it reached 240 runs, and its disk filled | Not fixed. These disks have 1.25 times the live data, where [the manual](../docs/scaling.md#sizing-for-2-tb) asks for 1.4 |
| We then seeded an empty replacement under the overload. Within 25 s the primary, which had had 2 GB free, resigned for its low disk. The seed did not fit beside its spooled log, and started over | Not fixed. The hour therefore has no replacement, and three followers answer the reads of four |
| The readers of one short run counted wrong answers for 150 s | Our mistake: a commit generator expired events after 120 s while they expected 180. The count began and ended with it, and no other run had any |

## The second series

**The hour was missed.** With all defaults, 150,000 commits/s held for the 20 minutes until the loss of the primary, and not after it. The run lasted the whole hour, with 492 million commits, 60 imports,
and 18 to 19 GB of tables in a cgroup of 1,650 MiB. No answer was wrong, and the primary's counters matched the acknowledged commits at the end. The server is a profile-guided build of `57b19cb2`.

| Minutes | 0 to 20 | 20 to 24 | 24 to 38 | 38 to 60 |
|---|---|---|---|---|
| What happened before | Cold start | The primary is killed, and its directory deleted; a successor serves after 0.2 s | We restart the read generators | We promote another voter, and restart them again |
| Commits/s | **150,000** | 104,000 | 129,000 | 135,000 |
| Time for 10 million commits, s | 67, as offered | 96 | 78 | 74 |
| Its limit, s: the CPU time of the primary's threads on 8 cores | 33, at 26 µs per commit | 59 | 47 | 48 |
| Typical commit; p99; worst window's p99, ms | 29; 118; 5,562 | Backlog of 72 s | 191 s | 324 s |
| Its limit, ms, as in the first series | About 6 | | | |
| Reads/s answered, of 150,000; typical; p99, ms | 148,500; 8.4; 114 | 143,600; 7.5; 231 | 147,300; 8.2; 134 | 142,200; 11; 150 |
| Windows with a lag above 1 s; the worst | 8 of 119; 1.7 s | 0 of 20; 0.7 s | 7 of 84; 10 s | 19 of 131; 6.8 s |
| Primary, of 8 cores: its threads; tunnels and kernel; withheld; idle | 4.0; 1.0; 0.9; 2.1 | 4.9; 1.1; 0.8; 1.2 | 4.8; 0.9; 1.2; 1.2 | 5.2; 1.0; 0.6; 1.2 |
| Primary: row cache, MiB; its misses/s; disk reads/s | 357; 9,700; 15,400 | 333; 12,200; 25,200 | 282; 12,400; 22,600 | 280; 12,900; 24,500 |

The primary's figures of the first column are of minutes 10 to 19. [Smaller filters of commit ids](commit-id-filters.md) and [fewer misses on followers](follower-misses.md) ended the decline that the default retention of ids had caused.

- **The successor kept its readers.** It answered 31,000 reads/s, because the generator left a promoted follower only once the former primary was back. Restarting the readers raised its rate from 105,000 to 153,000/s at first.
  Since this run, the generator and both clients move away, and [a primary that is behind refuses such reads](commit-admission.md#reads-on-the-new-primary).
- **An overloaded primary has no margin on these machines.** It reached 110,000 to 130,000 commits/s while its host withheld 0.6 to 1.8 cores, and 165,000 to 177,000 while it withheld under 0.3. A commit then costs 38 µs in place of 26.
  Our guess that the first successor was merely a slow machine was wrong: the second did no better. A core stays idle in that state, which [the third series](#what-binds-in-an-overload) explains.
- **Disks that are nearly full let runs pile up.** With about 1 GB of 24 free, one follower had up to 224 runs, where 20 to 60 are usual.
- Single commits took 19 to 69 s during one short backlog, [probably through lost packets](commit-admission.md#on-separate-machines).

A second run, of `633f9ed5` with the earlier profile, held 150,000 commits/s for the 12 minutes until the loss. The successor then answered almost no reads, so that fix works.
It reached 147,000 commits/s in its first minute and 113,000 to 152,000 in the next eleven, while its host withheld 0.1 to 2.2 cores. We stopped the run at a backlog of 74 s. The margin was missing.

## The first series

150,000 commits/s held for 13 minutes, and not after the loss of the primary. Runs 1 to 3 were stopped once their backlog kept growing, so only run 4 reached the final check of the counters, after 91 million commits. No answer was wrong.

| Run | Commit | Cgroup; tables | Commit ids | Before the loss | After the loss of the primary |
|---|---|---|---|---|---|
| 1 | `bad0c01a` | 1,500 MiB; 9 to 17 GB | 10 minutes, the default | 150,000/s for 80 s, and for 60 s of the next load; then 118,000 to 159,000 | 70,000 to 117,000/s |
| 2 | `5ee85f14` | 1,650 MiB; 9 to 17 GB | 10 minutes | 150,000/s for 3 minutes, falling to 97,000 after 10 | No loss |
| 3 | `5ee85f14` | 1,650 MiB; 15 to 18 GB | 3 minutes, as the events | **150,000/s for 13 minutes,** from cold caches | 126,000/s for 10 minutes |
| 4 | `8fa6d223` | 1,650 MiB; 13 GB and more | 3 minutes | 101,000/s for 100 s; the host withheld up to 4 of the primary's 8 cores | 126,000/s for 10 minutes, on four nodes |

Runs 2 to 4 have `--log-retention 1GiB`, because the disks have 24 GB. They share one database, and all nodes were killed between them. After the first of those kills, commits were possible 2.1 s after the start.

### Where the time goes

Run 3: its minutes 4 to 13, and the ten after the loss. Latencies are medians over the 10 s windows.

| | Before the loss | After it |
|---|---|---|
| Commits/s | 149,980 | 125,500 |
| Time for 10 million commits, s | 67, as offered | 80 |
| Its limit, s: the primary's CPU time on 8 cores | 38, at 30 µs per commit | 51, at 41 µs |
| Typical commit; p99; worst window's p99, ms | 29; 145; 624 | Backlog of up to 98 s |
| Its limit, ms: two round trips of 1.8 to 3.5, and three syncs of 0.2 | About 6 | |
| Reads/s answered, of 150,000; typical; p99, ms | 147,600; 6.5; 77 | 136,400; 6.4; 154 |
| Windows with a lag above 1 s; the worst | 10 of 55; 14 s | 0 of 60; 0.6 s |
| Primary, of 8 cores: its threads; tunnels and kernel; withheld; idle | 4.5; 1.3; 0.2; 2.0 | 5.1; 1.2; 0.6; 1.1 |
| Primary: disk reads/s; row cache, MiB | 15,800; 322 | 36,200; 214 |
| Followers: cores of their threads; disk reads/s; disk queue | 3.9 to 4.4; 37,000 to 45,000; 47 to 56 | 3.5 to 4.4; 41,000 to 44,000; 40 to 54 |

| Stage before the loss, ms | Execute, with cold rows | Queue, sequence | Previous group, primary's sync | To the voter and back | Voter's queue and syncs | Replay, reply |
|---|--:|--:|--:|--:|--:|--:|
| Typical | 2.3 | 1.3 | 1.9 | 7.0 | 2.3 | 2.0 |
| Slowest 1% | 20 | 8.3 | 2.7 | 11 | 2.7 | 27 |

The stages add up to 17 ms of the typical 29. The rest is the client's round trip, and the time in the sockets, which the trace does not see.
The exposure of a commit on half and on all of the followers was not measured again.

### What binds

- **The primary's CPU time for cold rows, and an overload that sustains itself.** A new primary starts with a colder cache, so it falls behind. It then holds 48,000 commits in flight, whose buffers and longer imports
  shrink the row cache further, and it reads the disk twice as often per commit. Merges fall behind too, so each lookup probes more runs. [Admission](commit-admission.md) followed from this.
- **Commit ids take a fixed 320 MiB** at this rate. That is a fifth of these nodes, but half a percent of one with 64 GB. [The memory of the hour](memory-of-the-hour.md) has the other shares.
- **The last follower had a slower disk.** For the lag of 14 s, its disk took 72 MB/s at a queue of 69, while the others took twice that.
- **Followers refuse reads** at about 45,000 disk reads/s, mostly while three of them carry the load of four.

### What else the runs found

| Finding | Outcome |
|---|---|
| The primary resigned for slow syncs during the preload, after one probe, and so aborted an import | Beside imports it now [waits 6 s](hand-over.md). In run 2 it then resigned after a stall; a commit of 7 s, first blamed on that, came 20 s earlier |
| One read generator reached only 135,000 reads/s | Its machine's tunnel was saturated. Runs 2 to 4 have three |
| 4 to 15% of the reads were refused while CPUs were idle | One ring took most cold reads. With that fixed, run 4 refused 0.1% with four followers at 101,000 commits/s, but 6% with three |
| Single commits took 45 and 88 s while p99 was 2 to 8 s | [Outdated prefetches](resumed-prefetch.md) stayed in a serial backlog. In run 4 the slowest commit was at most 13 s above p99, and usually under 1 s |
| In run 1 a follower fell 30 s behind with idle threads, and the primary's socket to it was full | Not explained. Its host withheld up to half of its CPU time. A lagging stream now logs its TCP state |
| An empty node seeded 16 GB under the load of run 3 | It served after 3.5 minutes, although its disk was full for a moment |

## Method

`benchmarks/peak-hour/` on five VMs with 8 cores, one generator for 3,000 commit connections and the imports, and one or three for the reads. There are 35 or 38 million shipments, with `--mix recent` and an expiry after 180 s.
The primary is killed and its directory deleted. The VMs' traffic passes through tunnels that use their cores, and their disks and steal time vary by host.
