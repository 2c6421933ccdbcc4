# The baseline

Commit `4cd79299a07a` (tag `baseline`) is the first that runs the whole ledger: five processes, every
command, the demo and the process tests. Later versions are measured against it.

All figures are from an otherwise idle 32-vCPU AMD EPYC VM with one virtio disk, three runs each,
with a primary, four followers and the generator on that machine, and 2 million shipments.

## The target load

`ledgerbench --backend waybill run --write-rate 40000 --write-depth 16 --readers 64 --read-rate 150000
--import-rows 1000000`, 15 s, with the CPU lists `0-9 10-13 14-17 18-21 22-25 26-31`. No run had an error
or an inconsistent read, and the counters matched.

| Run | Commit p50 / p99 / max, ms | Read p50 / p99 / max, ms | Maximum lag, ms | 200 MB import, s |
|---|---|---|---|---|
| 1 | 4.1 / 41 / 76 | 1.9 / 8.1 / 30 | 60 | 5.0 |
| 2 | 3.7 / 74 / 140 | 1.8 / 6.1 / 37 | 121 | 3.5 |
| 3 | 3.4 / 65 / 110 | 1.5 / 4.7 / 18 | 101 | 4.2 |

So the baseline carries the load but misses the limit of 10 ms on commit p99.

## 150,000 commits/s offered

`waybill bench --commit-rate 150000 --duration 20`, without CPU lists.

| Run | Commits/s | Commit p50 / p99, ms | Import, s | Written by the primary |
|---|---|---|---|---|
| 1 | 150,000 | 11 / 167 | 5.8 | 5.8 GB |
| 2 | 115,700 | 27 / 4,550 | 4.7 | 5.0 GB |
| 3 | 108,800 | 20 / 5,540 | 4.9 | 4.8 GB |

In run 1 the primary used 29 µs of CPU per commit, the preload and the import included: 15 on I/O
threads, 3.9 to sequence and write, 3.6 to apply, 3.6 to flush and compact, and 1.7 to ship. Half of
the machine's CPU was idle. We had expected CPU to be the limit; it was the disk (`disk-scheduling.md`).
