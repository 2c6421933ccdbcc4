# Fewer bytes, written evenly

## Problem

With three voters on one disk, five nodes wrote 3.7 to 3.8 kB per commit at 150,000 commits/s, which is all that many hosts' disks take. At 40,000/s,
51 to 100% of the slowest commits coincided with flushes, merges or zero-filling ([where the time goes](time-breakdown.md)).

## The terms

Bytes per commit at 150,000/s, from `BYTES=1 VERDICT= LAYOUT=one-machine benchmarks/ledger-load.sh`. "Before" is a run of 25 s, and "after" one of 120 s.
A short run counts its import and the merge of its preload too high. The floors are estimates.

| Term | Before: primary; voter; other follower | After | Floor | What sets the floor |
|---|---|---|--:|---|
| Log of the commits, packed | About 180 | About 180 | 125 | 130 random characters of 6 bits, a tracking number and a fingerprint |
| Log of the imports | 43 | 18 | 15 | 160 MB per minute |
| Padding, and the unpacked end of a large group | 50; 25; 0 | 49; 23; 1 | 0 | Half a block per group |
| Witness | 14 to 26; 12 to 23; 2 | 19; 16; 2 | 2 | A block per group |
| Zero-filling | 132 to 156; 152 to 179; 0 | 0 | 0 | |
| Flushes | 295 to 304 | 249 to 257 | 165 | The same entropy, and 24 bytes of commit id |
| Of that, commit ids; imports | 27; 55 | 27; 23 | | |
| Merges | 171 to 216 | 59 to 103 | 0 in 2 minutes | One merge per byte up to 30 GB per table |
| **Five nodes** | **4,155; 4,396** | **2,839** | 1,550 | |

**The target of 2.2 kB is missed.** One log and one flush per node, in today's encodings, are 2.25 kB without a merge or a padding byte. What remains, by estimate for five nodes:

| Not built | Would save | Why not |
|---|--:|---|
| An entropy code for the values in table files | 290 | Only random text of a small alphabet gains, and each uncached read pays |
| A code for the keys in table files | 250 | A new format, whose searches must decode what they now compare in place |
| A ratio of 22.5 | 250 | It only moves the first merge out of a run of two minutes |
| Shorter records of commit ids | 40 | A shorter hash can collide |
| An import's rows written only as tables | 90 | The log must hold them for followers, feeds and backups |

## What each change gained

One run of 25 s per cell, in one series, with 0.1% steal time unless stated. Cells have the bytes per commit, and the commit p50 and p99 in ms.

| Variant | 40,000/s | 150,000/s |
|---|---|---|
| Before | 7,405; 4.4, 17.5 (steal 2.2%) | 4,155; 17, 903 (steal 11%) |
| Even rate alone | 7,622; 3.9, 8.0 | 4,396; 6.9, 104 |
| No zero-filling alone | 6,331; 4.0, 8.3 | 3,553; 8.0, 1,117 |
| Both | 6,412; 6.6, 35 (steal 2.7%) | 3,853; 12.8, 146 (steal 6.3%) |
| And checkpoints of 2.5 times the size | 5,670; 3.9, 7.4. And 5,997; 4.1, 8.5 | 3,317; 6.6, 88. And 3,321; 6.5, 104 |
| And a ratio of 15, in runs of 20 s on another host | | 2,779; 7.5. And 2,782; 7.8 |

The bytes are firm, and the latencies are not. The switches are in "Add switches for the rate of bulk writes, zero-filling and the checkpoint size".

### An even rate

The old rule left the disk idle for as long as each request took. So one flush took half of the device, and five saturated it, although the load needs 8% of it at 40,000/s.
Each of a commit's ten serial requests then queued behind up to five bulk requests.

The first version gave bulk requests 1.2 times the rate at which commits fill the memtables, and all runs above have it. The existing measures of backlog raise the rate, so a load that needs more only loses evenness.
**Wrong guess:** that a flush is 0.6 of its memtable. It is 0.42 here, less for text and nearly 1 for long random rows. And merges of garbage or of long runs hardly count as backlog, so nothing would have raised the rate for them.
The node now measures that ratio. Flushes get 1.75 times what they need, and each running merge adds that need once.

- **Imports do not count.** The prototype followed the log's rate, and so flushed fastest while an import's log was also being written five times.
- **Unfinished work does.** Beside a light load the rate is 17 MB/s, at which the 300 spills of an import of 100 GB would by calculation be merged in 100 minutes, and a dropped terabyte freed in two hours.
  So such work adds the rate that would end it in two minutes. That is 11 MB/s for a regular merge, and leaves one of 50 GB only the idle time.
- **Cold scans do.** Their surplus reads raise the rate as much as they pay for merges. Otherwise a follower with few commits would merge at 20 MB/s while its reads wait.
- **Rejected: subtracting an import's log rate** ("Add a switch that lowers the bulk rate by an import's log rate"). In two runs each, the p99 during the import was 15 to 19 ms with it, and 14 to 25 without. The postponed flush then ran faster.

### Reads of the log

The scrub of the log, and a follower that is behind, read 4 MiB at a time and took no turns. [Requests of that size](disk-scheduling.md#what-the-disk-really-is) delay a sync ten times as long as those of 256 KiB.
No short run shows it, because the scrub's first pass meets an empty log and its second begins after ten minutes. Both now read 256 KiB, and the scrub takes turns. The gain was not measured.

### Zero-filling

`fallocate` cannot replace it here. `FALLOC_FL_ZERO_RANGE` leaves unwritten extents too, and `FALLOC_FL_WRITE_ZEROES` needs a device with `write_zeroes_max_bytes` above 0.
A sync in unwritten extents also writes the inode. On this file system, which has no journal, that did not change the median measurably at either rate, but it added 300 bytes per commit at 40,000/s.
On ext4 with a journal, on a loop device, a sync of 36 kB took two cache flushes in place of one, and 12 kB more. A busy node pays that in its first two minutes, and later for the segments by which its retained log grows.
So a node still zero-fills up to 32 MB/s of inserts (about 50,000 commits/s), where groups are small and the disk has room.

| Not built | Why |
|---|---|
| Syncs in a small recycled ring, and the retained log written in bulk | It writes the log twice, as zero-filling does |
| Obsolete table files as segments | Merges free them in bursts, and none in the first two minutes |

### Larger checkpoints

Asynchronous followers had them, but no member of a cluster with voters. All nodes now have up to 512 MiB, each a random 75 to 100% of it.
[An earlier attempt](merge-policy.md#larger-checkpoints) was removed for its cost in cache, so the size now yields to the indexes of commit ids and files, which grow with the load and the data.

**The cost** is the restart after `SIGKILL` at peak load: 4.4, 4.8 and 4.4 s for 735 to 853 MB of log under a load average of 64, against 1.0 to 1.5 s. With voters, commits do not wait for it.

### One merge instead of two

A flush now holds 7 s of events. Merging eight of them joins no real shipment's history, which spans days; it only bounds the run count. With a ratio of 15 for runs above 32 MiB, one merge makes a long run.
Simulated write amplification, and mean run count, for flushes of 140 MB:

| Ratio | 20 GB | 70 GB | 300 GB | 2 TB | 20 GB that expire |
|--:|---|---|---|---|---|
| 7.5 | 2.9; 8 | 2.9; 10 | 3.9; 21 | 3.8; 24 | 2.8; 12 |
| **15** | 2.0; 12 | 2.0; 22 | 3.0; 24 | 3.7; 31 | 2.1; 16 |
| 22.5 | 1.9; 14 | 2.0; 22 | 2.7; 27 | 3.6; 32 | 2.1; 17 |

A read that misses the row cache probes that many more filters. Cold scans still [pay for earlier merges](merge-policy.md#cold-scans-pay-for-merges).
A node with less than 2 GiB keeps the ratio of 7.5. Its flushes are too short to skip a level, and with data beyond memory each run costs its lookups 0.3% of a disk read.
A merge of 15 flushes releases 2 GB of input at its end, so more obsolete files are now kept for reuse instead of being discarded.

## Does the backlog stay bounded?

One node at `--memory-limit 512MiB` on tmpfs, for 16 minutes: 5 million shipments, `--mix recent --retention 200`, 60,000 commits/s, and 80 MB of import per minute. Other jobs starved it of CPU time for five minutes,
and it then caught up at 126,000/s. Its files levelled off at 4.4 to 5.4 GB, ten times its memory. The largest table had 19 to 50 runs, without a trend, and the peak memory was 477 MiB. Every answer was right, and every window missed the latency limits. The hour at 150,000/s was not run here.

## What binds now: a slow state of the disk

The run of 120 s at 150,000/s, and one of 70 s at 40,000/s, alternate between two states of the device, with 0.1% steal time:

| State | Lasts | Device takes | Commit p50, p99 at 150,000/s | At 40,000/s |
|---|---|---|---|---|
| Fast | Until 11 to 16 GB are written | Over 700 MB/s | 5 to 7; 11 to 17 ms, also beside 550 MB/s of flushes | 3.5; 4.5 to 7 |
| Slow | 12 to 20 s | About 330 MB/s | 12 to 25; 20 to 70, and 12; 21 without any flush | 4 to 5; 9 to 11 |
| A stall in the slow state | 0.1 to 0.3 s | | Up to 293 | 244 |

The slow state begins after the same number of bytes at both rates, also occurs while nothing is flushed, and single syncs take 70 ms in its stall. We infer that the host then writes its cache back.

**A plain writer confirms only the onset.** `benchmarks/probe-disk.py /var/tmp --rate 350 --size 17` had no stall up to 13.7 GiB, and then 4 to 5 per second, of at most 10 ms. Its median sync stayed at 0.22 ms,
and it ended 10 s later. So it does not explain why the nodes' syncs take three times as long, or the stalls above 100 ms. [A probe with their mix of requests](sustained-writes.md) later did, and changed the rates of this page.

## The final runs

With the measured flush ratio, and the shorter commit path of the same release. One run each, at `bf12bc3`. **None passed,** and every answer was right.

| Load | Bytes per commit; disk MB/s | Commit p50; worst p99; slowest, ms | Windows passed | Steal time |
|---|---|---|---|--:|
| 150,000/s for 120 s | 2,724; 416 | 11.1; 306; 335 | 2 of 24, of 5 s | 3.2% |
| 40,000/s for 65 s | 4,672; 195 | 3.1; 15.5; 31 | 8 of 14, of 5 s | 1.0% |
| 150,000/s for 20 s, `--rows varied` | 2,067; 319 | 5.4; 13.8; 22 | 0 of 2 | 2.4% |
| 150,000/s for 10 s, `--mix recent --drift 1000` | 2,385; 370 | 5.4; 18.4; 24 | 1 of 2 | 0.1% |

The bytes are those that the nodes' processes wrote. At 40,000/s, zero-filling is 1,000 of them and witnesses 380; whether zero-filling still pays there has not been measured since the first series.
A primary that was killed at peak load on that quiet machine served again after 2.3 and 3.5 s, for 635 and 793 MB of log.
