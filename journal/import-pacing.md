# How fast an import may run beside commits

## Problem

An import at full speed keeps the disk and the apply stage of every node busy, and tripled the latency of the commits beside it.
Two limits grew up against that, for two different machines:

| Limit | Rule | Origin |
|---|---|---|
| Fixed, in the sequencer (9556deb) | 30 to 110 MB/s, less the more the commits log | [Five nodes on one disk](disk-scheduling.md#wrong-guesses) |
| By latency, on the connection (43dd0e1) | Halve the rate whenever commit p99 exceeds 7.5 ms | [A primary short of cores](scaling.md#commit-p99-on-ten-times-the-memory) |

They had the same token bucket, so we meant only to find out whether the first could go. The comparison ran on a host that withheld 5 to 10% of the
CPU time, and showed a larger problem: **the import took 11 to 15 s, and commit p99 was no better for it.** Commits took over 7.5 ms
with or without the import, so the controller sat at its floor. A slow disk or a quorum in another zone would do the same, permanently.

## Options

The second limit now compares with the p99 of the last pause between imports, if that is higher than 7.5 ms (57848a1). It needs no background task: the first sample after a pause
spans that pause. The p99 is rounded up to a bound of the latency histogram, which leaves the import some room. Then 6c204d9 removed the fixed limit.

Switches in one binary, alternating, in runs of 10 to 15 s that last at least as long as the import. The host withheld 2 to 10% of the CPU time:

| Limits | Import beside 40,000 commits/s, s | Commit p99, ms | Import beside 100,000, s | Commit p99, ms |
|---|---|---|---|---|
| Both, with a target of 7.5 ms | 11.0, 3.7, 4.8 | 11.8, 8.7, 10.6 | 12.0, 12.9, 14.6 | 14.0, 15.5, 16.2 |
| Both, with the relative target | 2.3, 3.6 | 8.9, 17.9 | 3.6, 3.8 | 13.1, 13.9 |
| **Only the relative target** | 4.0, 3.2, 2.8 | 11.4, 11.6, 14.6 | 2.8, 2.7, 3.2 | 13.7, 13.1, 13.1 |

That could hide a benefit of the fixed limit on a quiet host, so we repeated the last two rows when it was quieter. † marks a run with over 1% withheld.

| Limits | Import beside 40,000 commits/s, s | Commit p99, ms | Import beside 125,000, s | Commit p99, ms |
|---|---|---|---|---|
| Both | 2.7, 3.2, 2.4† | 9.6, 13.2, 10.4† | 4.0, 6.6†, 4.4 | 9.6, 22.6†, 14.3 |
| **Only the relative target** | 1.8, 1.8, 3.2† | 7.7, 6.7, 10.0† | 3.3, 6.3†, 3.3 | 13.0, 20.4†, 12.2 |

The fixed limit lengthens the import by up to three quarters, and shows no gain in p99 above the noise. One run at 125,000 passed with it, and none without.

## What it costs

If the pause before an import contained an overload, its p99 is high, and the import gets up to 256 MB/s whatever it does to the commits.
The sequencer's window of 1.5 ms of staging work still applies. And a node whose p99 is 8 ms now lets an import raise that to 10.

It does not guarantee an import of 3 s. The final code took 4.5, 4.6, 2.4 and 3.6 s beside 40,000 commits/s with a p99 of 7 to 9 ms, which is where the controller steers. Alone on its disk, a node took 1.4 to 1.7 s.

With two cores per node and 15,000 commits/s, the import took 8.9, 6.5 and 6.9 s with both old limits, and 8.0, 9.0 and 10.4 with the new one. The slowest commit took 21 to 27 ms with either.

## Replacing the target of 7.5 ms

That target comes from the ledger load's limit of 10 ms. We tried two designs without it, and **kept it, because both were worse.**

**No controller, only the sequencer's window.** Imports ran back to back, and the variants [alternated every 250 ms](tail-latency.md#method). Commit p90 and p99 in ms, one run per row:

| | Controller | Window of 1 MiB | 512 KiB | 256 KiB |
|---|---|---|---|---|
| A lone primary on 2 cores, 20,000 commits/s | 2.7, 8.2 | 8.0, 16.8 | 7.4, 12.6 | 7.2, 14.4 |
| On 4 cores, 60,000 | 3.4, 6.9 | 4.7, 9.4 | 4.6, 9.7 | 4.4, 9.8 |
| Five nodes, 150,000; 5% steal time | 6.5, 8.9 | 9.3, 13.9 | 7.9, 11.5 | 6.9, 10.4 |

On few cores, the slow commits wait for their I/O thread, which no window of the log relieves.

**A limit on the added mean latency.** 1682baa learns the mean without imports and allows 1 ms more; 973b460 removes it. Five nodes on one disk, single runs, with the import's seconds and commit p99 in ms:

| Target | Beside 100,000 commits/s | Beside 200,000 |
|---|---|---|
| **A p99 of 7.5 ms** | 1.55, 6.8; 1.48, 13.4† | 5.2, 11.1† |
| 1 ms more | 2.72, 7.2 | 6.7, 14.4† |
| 2 ms more | 2.16, 9.2 | 4.8, 22.8† |
| 3 ms more | 1.68, 8.3 | 2.4, 20.3† |
| 1 ms more, and parts encoded on blocking threads | 3.76, 5.3 | 5.3, 9.1 |
| 2 ms more, and the same | | 2.6, 8.4 |

A second run of the first row at 200,000 fell 3 s behind. On 2 and 4 cores of a busy machine, p99 was 15 and 18 ms with 1 ms more, against 12 and 12. A mean hardly shows that a few commits wait for a scheduler tick.
A limit on the added p99 is untried. Encoding on blocking threads may help on many cores, but its runs had the least steal time, and on 2 cores p99 rose to 29 ms.
