# Row cache, read overload and warm start

## The problem

With 12 GB of data in 1,300 MiB, a follower's disk reads rose to 40,000/s within four minutes, for 37,500 tracking reads/s. It then fell
44 s behind its load. Memory held 4 KiB pages where the job needs a shipment and its newest events, and each merge moved the hot rows to
cold pages. [The result cache](read-path.md#the-result-cache) could not help: a write invalidated its entry, and it had 1/64 of the limit.

## The design (eb348a0)

An entry is a row, or the first rows of a prefix in one direction. The writer applies each write to it.

| Question | Choice | Rejected |
|---|---|---|
| When may a reader fill? | If its view includes the last write to the entry's set | A stamp per shard: a cold read holds its view for a millisecond, in which most shards are written |
| Imports | A Bloom filter of the staged keys, checked when an entry is next used | Probing a million keys at the commit would stall replay. Invalidating the table would empty the cache at every import |
| Is an entry checked against a range delete? | It counts the changes that it has passed | Its sequence number. A commit's rows and its range delete share one, so the updated entry would look checked |
| The index | Linear hashing over sets of 256 bytes | A fixed table for small rows is 4% of the capacity, resident from the start |
| Rows that a lookup finds in a memtable | Not cached | A hot counter would cost an update per commit, and its entry would mostly be newer than the reader's view |
| Scans with other bounds | Not cached | Paging through a large prefix would fill one set, all of which each write must check |

## With data beyond memory

Five 8-core VMs, `--shipments 56000000 --mix recent`, 40,000 commits/s with imports, `--memory-limit 1GiB` in a cgroup of 1,300 MiB. Each follower
served 37,500 reads/s to a generator on its own VM. Two followers of one primary ran with and without the cache; without it, blocks got its
memory. 2bc7889 ran on two more VMs, and started with 14 GB in place of 12. **One run each.**

| Disk reads per tracking read, in minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | Windows with read p99 within 10 ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2bc7889 | 0.22 | 0.58 | 0.97 | 1.11 | 1.06 | 1.08 | | | | | Saturated, with a p99 of 44 s at the end |
| Without the row cache | 0.20 | 0.38 | 0.61 | 0.65 | 0.92 | 1.04 | 1.23 | 1.45 | 1.29 | 0.84 | 60 of 60 |
| With it | 0.14 | 0.27 | 0.43 | 0.47 | 0.62 | 0.75 | 0.89 | 1.04 | 0.97 | 0.66 | 60 of 60 |

The figures divide the device's reads, those of merges included, by 37,500, so they understate the saturated node. **The cache alone saves 22 to 33%,
and the target of 0.35 is missed.** The other two followers are void: their hosts withheld up to two cores.

The cause is size. The cache had about 165 MB and hit 71%. These runs lack the last change of [Returning memory](#returning-memory), but a void follower with it had no more. Commit ids took 84 MB; memtables, imports, filters, log buffers and the heap's
slack took the rest. These costs are nearly fixed, so a larger node should do better, but we have not measured one.

The primary gained nothing visible: 6,000 to 15,000 disk reads/s, against 7,500 to 10,400 for 2bc7889. With four followers and its generator on the same VM, it
passed 3 of 60 windows; their median commit p99 was 20 ms. The worst was 17 s, and we did not find why. 2bc7889 had one follower, and kept commit p99 within 10 ms in 30 of 41, so the two are not comparable.

### A better policy would not help

A model of the sets, with 16 million reads of that mix. Figures are the share of misses; with drift, 1,000 shipments per second become the most popular.

| Policy | 120,000 shipments | With drift | 400,000 shipments | With drift |
|---|---|---|---|---|
| The most popular ones, as a bound | 19.9% | | 11.5% | |
| Admit every miss | 25.8% | 25.6% | 15.6% | 15.8% |
| **Admit the second miss** | 21.7% | 25.5% | 12.9% | 16.1% |
| Admit the third miss | 20.7% | 27.8% | 13.2% | 18.6% |
| Second miss, and use counts of up to 15 in steps of 3 | 20.8% | 25.2% | 12.9% | 16.0% |

Direct I/O was not built. Moving 176 MiB from the page cache to the limit gave the row cache 40 MB, and no fewer disk reads, though on a void VM.

## Returning memory

The first version lost its cache at the first import and never regained it. One follower with `--memory-limit 768MiB`, 60,000 reads/s, 20,000 commits/s and an
import every 20 to 25 s, in single runs on a busy machine. Each row includes those above it.

| Change | Capacity of 210 MB that was left between the imports |
|---|---|
| None | 32 |
| Shrinking evicts whole heap pages, the least used first | 62 to 77 |
| Blocks no longer borrow what rows leave | 51. No gain was shown, but the split is simpler |
| The governor also releases spare memtable pages while the caches are shrunk | 121 to 188 |
| mimalloc without its 4 MiB pages | 175 to 208 |

We first blamed the entries' fragmentation, but the process stayed as large with no entry at all. A dump of the heap showed 150 MB of buffers of 64 to 512 KiB
in 350 MB of pages. `cargo install --git` ignores `.cargo/config.toml`, and so lacks the last row.

## With data in memory

Two followers of one primary ran eb348a0 and its parent, which has the result cache, at the same time on a busy machine. 2 million shipments; µs per read in four runs.

| Load per follower | Threads | Row cache | Result cache |
|---|---|---|---|
| 37,500 reads/s beside 40,000 commits/s | I/O | 12.1, 19.9, 22.2, 11.4 | 12.9, 22.3, 24.2, 13.1 |
| | Apply and insert | 5.2, 4.0, 4.0, 3.6 | 3.6, 2.7, 2.8, 2.2 |
| | All | 21.9, 26.0, 28.6, 17.3 | 21.1, 28.9, 29.4, 17.9 |
| 200,000 skewed reads/s | I/O | 5.5, 10.1, 6.2, 4.1 | 5.4, 10.4, 6.3, 4.1 |
| 200,000 uniform reads/s | I/O | 7.1, 9.9, 6.3, 5.4 | 8.1, 10.4, 7.2, 5.5 |

The result cache no longer pays, and is removed. Reads beside commits cost 6 to 13% less, and replay costs about 1.3 µs more per commit, so the sum hardly changes.
**The target of 15 µs per read is missed**: most of a read at this rate is still its own wake-up. The effect on the peak commit rate was not measured.

### Updating at the write, or at the flush

The alternative updates entries when a memtable is flushed, and merges the memtables into every hit. We built a prototype that is right only for the ledger's writes,
so it was not committed. Three followers of one primary ran the variants at once: 300,000 shipments with 10 events each, at a target of 40,000 commits/s and 37,500 reads/s
per follower. The machine was saturated and reached neither, so only the differences count. Figures are µs per read in three runs.

| Threads | At the write | At the flush | No row cache |
|---|---|---|---|
| I/O | 23.2, 22.1, 18.5 | 24.5, 22.9, 20.8 | 24.5, 23.1, 21.3 |
| Apply and insert | 9.9, 11.4, 8.9 | 6.5, 7.4, 6.0 | 6.4, 7.5, 6.1 |
| Flush | 1.3, 1.8, 1.6 | 2.6, 2.4, 3.2 | 1.4, 2.1, 1.7 |
| Sum | 34.4, 35.3, 29.0 | 33.6, 32.7, 30.0 | 32.3, 32.7, 29.1 |

The sums differ by no more than the runs do. Updating at the flush spares replay, but a hit then saves a reader almost nothing. It also needs flushes in order, and entries on
memtable boundaries for operands. So updates stay at the write, as a task of their own beside the memtable's inserts. If replay becomes the limit, this is the first thing to revisit.

## Overload (d0c619d)

Cold reads queued without a limit. A fixed timeout would fail reads at every stall of the disk, and only after they had waited. So a node
limits the pending cold reads by Little's law, and only once the queue has stood for 0.5 s.

A follower with 20 GB and a disk capped at 15,000 requests/s got 28,000 uniform reads/s beside 20,000 commits/s, for 90 s. It served 14,200/s, with a p50 of 7.6 ms and
a **p99 of 83 ms, where the target is 50**. We suspect that the cap pauses the disk for tens of milliseconds, and did not verify that. Lag was at most 28 ms in six samples.
The runs rose from 14 to 18, so the run is too short to show that they level off.

Reads that saturate the cores are not refused, because they wait in the sockets. One of the void followers reached a p99 of 9 s in that way.

## Warm start

Indexes and filters were loaded one file per merge step, so for seconds a read missed them in every run. Recovery now loads them. After `SIGKILL` and
with the table files evicted from the page cache, under the load above, in one restart each on different VMs:

| | Serving after | Read p99 in the first four seconds, ms |
|---|---|---|
| 2bc7889, 20 GB | 1.4 s | 611, 1,085, 1,327, 1,370 |
| Now, 14 GB | 2.0 s | 6.8, 5.5, 6.4, 4.5 |
| Now, on a VM that lost up to two cores to its host | 2.6 s | 367, 460, 426, 194 |

The row cache starts empty. Saving its hottest keys would only move the same disk reads before the first request, so we did not build that.

## The second run beyond memory

With [the measured memory plan](memory-plan.md#measuring-in-place-of-shares-f1f1702), on five 8-core VMs as above, from a cold page cache. The reads began a minute after the commits. One run.

| Node | Row cache, MiB | Windows within 10 ms | Disk reads/s |
|---|---|---|---|
| Primary, default limit | 319 to 401 after three minutes | 56 of the first 58 | 3,000 to 5,300 |
| Follower, default limit | 416 to 498 | 51 of 51 | 8,200 to 23,200 |
| Follower, 1 GiB | 347 to 448 | 45 of 51; its host withheld up to 1.2 cores | 7,800 to 22,700 |
| Two with [more merges](merge-policy.md#the-price-of-a-surplus-read) | 419 to 509 | 49 and 51 of 51 | 7,700 to 18,900 |

The primary's two failures came when it first passed its high watermark, and released all spare pages at once. It now releases only the excess; we did not prove that this was the cause.
At 70,000 and 100,000 commits/s, for 40 s each, its p99 was 7 to 27 ms and 12 to 22, while its host withheld 0.4 to 1.1 cores. The stall of 17 s did not recur.

**Eviction by hits per byte (59eab54).** A shipment takes a fifth of the memory of its events, and saves nearly as many disk reads. In a model with 450 MB, ageing entries by their size saved 7% of the disk reads with `--mix recent`, and 4% with 2.5 million
skewed shipments. Also admitting shipments at their first miss cost 8 to 12%. Neither was measured on a node.

**A patch and its base** took two rounds of disk reads. A miss in a run of mostly operands now also starts the read of the key's oldest entry. It was not measured alone.

### With all changes (068fe99)

Ten minutes at the default limit, from a cold page cache. The first primary's host withheld over two cores, so we promoted the follower with the least steal time before the run.

| Node | Cores withheld, per minute | Windows within 10 ms, of 60 | Disk reads per tracking read |
|---|---|---|---|
| Primary | 2.0 in one minute, otherwise at most 0.4 | 52; the slowest commit took 240 ms | |
| Follower | 0.1 to 0.6 | 60 | 0.13, 0.19, 0.26, 0.28, 0.32, 0.42, 0.36, 0.38, 0.45, 0.43 |
| Three void followers | 0.3 to 3.1 | 57, 29, 31 | At most 0.48 |

**Both targets are missed.** The primary's run is void too, and we did not match its eight failures with the steal time. The disk reads exceed 0.35 from the sixth minute on, and have not clearly levelled off:
the histories still grow, and filters and ids take memory from the cache, which falls from 490 to 394 MiB.

## Fully cold reads

5 million shipments with 10 events on average, in a cgroup of 700 MB, on an 8-core VM that also ran the generator. Both builds were idle for a minute after their load. Three alternating runs of 6 s, with 128 uniform reads in flight.

| | Data | Thousand reads/s | Disk reads per read |
|---|---|---|---|
| 2bc7889 | 8.6 GiB | 25.1, 24.1, 23.7 | 4.1 |
| 59eab54 | 6.9 GiB | 59.3, 59.2, 57.7 | 1.7 |

The caches held some of the blocks, which is why the count is below 2. A first series gave 13,000, 22,000 and 33,000 for the new build, against 21,000 to 26,000. Its disk reads rose from 23,000/s to 57,000/s without any change, so we suppose that the host's cache
had lost its files. PostgreSQL was not run with histories.

## Five nodes on one disk

2.5 million shipments with 10 events, 3.7 GB and growing, in cgroups of 1,200 MB on one 32-core VM, under the whole ledger load. **It does not pass: the disk is the limit.**

| | Disk reads/s | Reads served per second | Read p99 | Commit p50, p99 |
|---|---|---|---|---|
| Limit of 10 ms, on 16 cores of a busy machine, from a cold primary | 41,000 to 49,000 | 58,000 to 80,000 | 7 to 31 s | 33, 92 to 219 ms |
| Limit of 3 ms, alone on a VM whose host withheld 0.5 to 5.6 cores | 55,000 to 73,000 | 122,000 to 137,000; the rest is refused | 8 to 19 ms | 16 to 29, 28 to 74 ms |

By the model, 18% of these reads miss a cache of 450 MB. At an estimated 2.5 to 3 disk reads each, the followers need 70,000 to 80,000 disk reads/s beside 250 MB/s of writes. A commit waits for about five requests in a row, each behind the reads of four followers.
Compressing cached values, or storing a row beside its prefix, would lower that. Neither was built.

## A shorter queue under overload

The first row above shows that a limit of 10 ms did not shed enough. Replies keep their order, so a client with 16 requests in flight could not even send its load, and queued for 30 s. The limit is now 3 ms. An overload
still begins only at four times that, and ends once under 5% are refused, because bursts alone reach so low a limit. A disk with a latency above 3 ms would never leave that state, so the
node tries the higher limit every 2 s. The runs in this table and the previous one predate that probe.

| 120,000 uniform reads/s on a node that can serve 65,000; two alternating runs | Served per second | p50, p99 in ms |
|---|---|---|
| 10 ms, at least 32 reads | 59,000, 67,900 | 15, 43; 14, 36 |
| **3 ms, at least 16** | 58,500, 67,100 | 4.3, 15; 4.1, 15 |

A follower under that load and 20,000 commits/s, right after its bulk load, served 4,200 reads/s at first and 29,400 after 80 s, as its merges caught up. Their p99 was 16 to 28 ms, and three samples showed a lag of at most 20 ms and 13 to 20 runs.

Reads that saturate the cores are still not refused. Parsing a cached read and sending an error would cost about half as much as answering it.

## The regression at the peak

After the result cache was removed, the comparison's peak fell from 1.27-1.65 million reads/s to 1.05-1.42. We suspected the encoding of each hit, which had about a fifth of the profile. But that run also starts with an empty cache, and
each fill faulted in new heap pages. The changes: entries in recycled huge pages, a block cache whose table fits its capacity, digits formatted eight at a time, and cached scans written straight into the reply.

| 4 cores of an 8-core VM; µs per read in two runs | First 4 s after the writes | Next 4 s |
|---|---|---|
| 2bc7889 | 6.3, 5.2 | 4.1, 4.2 |
| a62777a | 5.9, 5.2 | 5.5, 3.6 |
| All but the last change | 5.0, 3.7 | 3.8, 3.7 |
| All | 4.0, 4.8 | 3.4, 3.9 |

The last change is within the noise of these runs. Four further rounds varied by a factor of five with the host. In the comparison itself, three alternating runs gave 1.55, 1.47 and 1.55 million reads/s, against 1.37, 1.32 and 1.69 for 2bc7889.
**The regression is undone, but the new build is not clearly faster there.** The profile is flat: the kernel has 29%, and no function more than 6%.

At a fixed 37,500 reads/s beside 40,000 commits/s, a follower on a busy machine took 34 µs per read, 22 of them on its I/O threads. **The target of 15 is missed**; replay, flushes and merges alone take 12.

## Filters were left as they are

They take 122 MB of 1,300 MiB with 12 GB of data. A ribbon filter would save about 35 MB, or 3% of the disk reads by the model, for a second format and a slower build. Fewer bits would add false positives in every run.

## Tests

The simulation repeats a few reads in current and old views, and catches five planted bugs, which are the patches in `scripts/mutation-tests/` with `cache` in their names.
`waybill-checker faults --seed 1` caught the two that we tried on it: the stale row, and the prefix that outlives its range delete.
