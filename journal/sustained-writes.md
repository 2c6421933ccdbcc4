# Why long runs on one disk failed

## Problem

Runs of 20 s passed at 40,000 commits/s, and every longer one failed, at any rate. The disk alternated between a fast state and one
in which syncs took three times as long ([the first observations](even-bulk-writes.md#what-binds-now-a-slow-state-of-the-disk)). One sequential writer had not reproduced that.

## The cause

`benchmarks/probe-disk.py` now sends the nodes' mix of requests without any node: three logs with a witness, at 600 groups/s each, and five bulk writers. All use direct I/O.
A group is a write of 48 KiB, a sync, a write of the witness and another sync. One run per row, in sequence on one idle 32-core VM, with windows of 3 s:

| MB/s | Blocks | Seconds | Group p50; p99, ms | Slow periods | In those: MB/s; p50; slowest, ms |
|--:|---|--:|---|---|---|
| 450 | 3 GB, overwritten | 70 | 0.6; 1.3 | None | |
| 450 | 3 GB, removed and created again | 70 | 0.8; 2.2 | None, but each five removals of 64 MiB block the disk for 40 ms | |
| 450 | 9 GB, overwritten | 80 | 0.5 to 0.8; 1.5 | 18 to 36 s, 51 to 69 s | 221 to 454; 0.5 to 5.2; 175 |
| 450 | 18 GB, overwritten | 90 | 0.8; 1.6 | A second at 18 s, 39 to 60 s, from 78 s | 387 to 436; 0.7 to 5.4; 43 |
| 450 | Always new | 80 | 0.8; 1.6 | 36 to 54 s, from 69 s | 389 to 409; 0.8 to 4.6; 133 |
| 200 | Always new | 110 | 0.8; 1.7 | None in 22 GB | |

| Hypothesis | Verdict |
|---|---|
| Our merges, truncation or checkpoints | No: the probe has none |
| The guest's write-back | No: the probe bypasses the page cache |
| Journal commits | No: the file system has no journal |
| Discards | No: the slow runs have none. Large ones stall the disk, but the nodes free 2 MiB at a time |
| First writes to a sparse image | No: overwriting 9 GB is slow too, and new blocks in 3 GB of files are not |
| The total of the written bytes | No: 31 GB into the same 3 GB stay fast, and so do 22 GB of new blocks at a lower rate |
| **The distinct blocks written in about half a minute** | **Yes.** From about 8 GB on, the disk takes at most 390 MB/s for half of each period of 33 to 36 s |

That is how Linux throttles a process that dirties pages faster than they are written back, and the period matches its default expiry of dirty pages. The host cannot be inspected from the guest, so that name is still an inference.
The behaviour is measured. It is also that of an SSD whose write cache is full, and of a cloud volume without burst credit: **a device that takes bursts far faster than it can sustain.**

Wrong guess: that the slow state begins after a number of bytes. Across the six runs its starts lie on one grid of about 35 s, so it is a periodic pass, whose length follows the distinct bytes.

## The nodes on another host

The switches are in "Add switches for the rates of flushes, merges, imports and zero-filling", which the next commit reverts. "Even" gives flushes 1.2 times their need and all merges together 0.5, and limits an import to 16 MB/s.
One run each, of 75 to 100 s, with windows of 3.3 s. **None passed,** and every answer was right.

| Commits/s | Variant | Steal time | Bytes per commit; MB/s | Passes with stalls; their length, s | Slowest commit, ms | p99 of quiet windows, ms |
|--:|---|--:|---|---|--:|---|
| 150,000 | Even, and nothing for merges | 0.6% | 2,444; 372 | 3 of 3; 23 | 3,170 | 9.7 to 13.5 |
| 100,000 | Before | 8.5% | 2,666; 273 | 3 of 3; 10 to 13 | 712 | 16 to 25 |
| 100,000 | Even | 2.6% | 2,594; 271 | 3 of 3; 13 | 374 | 6.8 to 11.2 |
| 80,000 | Even | 2.1% | 2,734; 233 | 1 of 3; 10 | 327 | 5.6 to 10 |
| 40,000 | Even | 0.1% | 4,436; 189 | 3 of 3; 3 to 10 | 254 | 4.1 to 6.4 |
| 40,000 | Even, without zero-filling | 3.5% | 3,377; 151 | None | 46 | 7.8 to 14 |

**Wrong guess:** that an even total below 390 MB/s would pass. This host does not limit the rate during a pass. It stops the device for 100 to 160 ms, several times, also at half of that rate.
The steal time differs too much for these runs to show what the even rate gains in latency.

The probe's worst stalls came while it overwrote recently written blocks, and zero-filling does the same. A write to a page that the host is writing back may have to wait for it.
A log cannot avoid that altogether: its witness and its inode are overwritten for every group.
`benchmarks/probe-stalls.py` sends one request at a time, to name the kind that stalls. **It did not decide this.** Its only run on an idle VM met a host with few stalls: one overwrite of 44 ms and one append of 48 ms, in 50 s at 400 MB/s.

## Decisions

| Change | Gain by itself | Cost |
|---|---|---|
| Zero-filling ends at 16 MB/s of inserts in place of 32, and during a fast import | 1,060 of 4,436 bytes per commit at 40,000/s, and the last row above | On a journaling file system, a journal commit per sync from 25,000 commits/s on, until segments are recycled after at most 10 minutes |
| Flushes get 1.25 times their need in place of 1.75, and each merge as much in place of 1 | By calculation, a node's bulk writes at 150,000/s peak at 60 MB/s in place of 77 while no merge runs | A checkpoint completes up to 1.5 s later at that rate |
| An import's rows add the rate that flushes them in 20 s | Without it, the lower margin would end each import in a backlog that lifts the limit on all nodes at once | |

| Not built | Would save | Why not |
|---|---|---|
| A limit of 16 MB/s on imports | About 2 ms of p99 during an import at 40,000/s | Imports take four times as long, also on disks that have room |
| A ring of a few recycled segments on followers without a vote | 15% of the distinct bytes | Feed consumers and cascaded followers that move to such a node need its retained log, and it can become a voter |
| Syncs in a small ring, and the retained log written in bulk | Only the padding | The retained log still takes new blocks |
| Merges that last until the next one is due | By calculation, a fifth of the largest pass at 40,000/s | Lookups would meet about six more runs per table, also on disks that have room |
| 6 bits per character for values of a small alphabet | 175 bytes per commit in flushes, by count | The gain exists only because of how the default load generates its text. `--rows varied` gains nothing |
| 4 bits per hexadecimal digit in keys | About 100 | Searches compare keys in place |

The flushes of one node, by table, in bytes per commit: events 132, inventory 48, shipments 27, commit ids 27 and their index 5. Of those, 141 are values that no general codec shrinks by more than a quarter.
Rows that are overwritten before their flush are already written only once.

## Verdicts

`LAYOUT=one-machine VERDICT= BYTES=windows benchmarks/ledger-load.sh` at `c9d912b0`, with three voters and default settings, on a third host. Every answer was right.

| Commits/s; seconds | Verdict; windows passed | Commit p50; worst p99; slowest, ms | Read p99, ms | Bytes per commit | Disk, MB/s | Steal time |
|---|---|---|--:|--:|--:|--:|
| 80,000; 120 | **Passed;** 12 of 12 | 3.6; 8.0; 18 | 1.3 | 2,768 | 238 | 0.0% |
| The same | **Passed;** 12 of 12 | 3.7; 8.3; 20 | 1.3 | 2,730 | 235 | 0.1% |
| The same | **Passed;** 12 of 12 | 3.4; 8.8; 34 | 1.7 | 2,760 | 238 | 0.1% |
| 40,000; 420 | Failed; 39 of 42 | 3.0; 18.9; 61 | 1.9 | 4,011 | 176 | 0.1% |
| 150,000; 120 | Failed; 1 of 12 | 6.1; 204; 262 | 5.8 | 2,875 | 442 | 0.8% |

- **80,000/s passes on this host, and had failed on the second.** So the host decides as much as these changes, and no run isolates their share.
- **The run of 7 minutes failed from 30 to 60 s,** with a p99 of 18.9, 10.8 and 11.3 ms. It had no import or merge then, and its slow commits waited for syncs. It began right after two builds on the same disk, whose write-back may be the cause.
  The last 35 windows, with five imports and all merges, had a p99 of 4.6 to 8.3 ms.
- **2.2 kB per commit is missed.** At 150,000/s, five nodes wrote 1,031 bytes of log, 53 of witnesses, 1,328 of flushes and 451 of merges.
- 250,000/s with k = 0 was not run. It needs about 600 MB/s, and these disks sustain 370 to 440.

### Beside `13509e9`, on a fourth host

80,000 commits/s, alternating, each release with its own generator. **`8ddc4b7e` passed none of its runs.** Those of `13509e9` lasted only 30 s, so its pass does not show that it sustains the rate, and its bytes count the import higher.

| Commit; seconds | Verdict; windows passed | Commit p50; worst p99; slowest, ms | Bytes per commit | Disk, MB/s | Steal time |
|---|---|---|--:|--:|--:|
| `13509e9`; 30 | Failed at 70,000/s; 0 of 3 | 2,497; 4,567; 4,600 | 3,584 | 252 | 36.6% |
| `8ddc4b7e`; 120 | Failed; 0 of 12 | 34; 601; 645 | 2,540 | 209 | 35.9% |
| `13509e9`; 30 | Failed; 0 of 3 | 14; 34; 49 | 4,405 | 359 | 18.5% |
| `8ddc4b7e`; 120 | Failed; 2 of 12 | 8.3; 26; 42 | 2,604 | 220 | 14.3% |
| `13509e9`; 30 | Passed; 3 of 3 | 3.5; 9.9; 32 | 4,509 | 370 | 0.0% |
| `8ddc4b7e`; 120 | Failed; 11 of 12 | 3.3; 12.0; 24 | 2,722 | 235 | 0.1% |

So 80,000/s for two minutes passed three of the four runs without steal time, and three of six in all.

## The log on a small disk

On disks of 24 GB, merges waited for space while the log kept its minimum of 4 GiB, so [the peak hour](peak-hour.md) needed `--log-retention 1GiB`. The log now keeps a quarter of that size while a merge waits.
It does not release all of it, as it does near the disk reserve: a merge may never get its space, and every short outage of a follower would then end in a re-seed.
