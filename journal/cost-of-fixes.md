# Checks and cost of the fixes since `154fe1c`

[Another entry](fault-test-results.md) has the results of the fault runs.

## Fixes caused bugs

Independent testers (models) read each batch of fixes and tried to break it. They found a regression in most batches, although the project's tests passed.
The worst made a forced promotion [discard commits](bug-stalled-voter-blocks-election.md) that `154fe1c` kept. The last testers still found new bugs, so more remain.

## Speed

`benchmarks/ledger-load.sh --commit-rate RATE --duration 20` with `CPU_LISTS="0-9 10-13 14-17 18-21 22-25 26-31"`, on an otherwise idle VM with 32 vCPUs (AMD EPYC)
and one disk. The two commits of each series ran alternately, three times each. Every answer was right.

| Series | Commits/s | Commit | Runs passed | Median commit, ms | Worst window's commit p99, ms | Import, s |
|---|---|---|---|---|---|---|
| 1 | 150,000 | 154fe1c | 2 | 3.1, 2.4, 2.7 | 11.8, 7.6, 8.0 | 1.3, 2.8, 3.5 |
| 1 | 150,000 | 6569310 | 3 | 2.5, 2.5, 3.0 | 7.3, 7.0, 9.0 | 2.6, 1.8, 4.5 |
| 2 | 40,000 | 154fe1c | 3 | 1.9, 1.8, 1.9 | 7.0, 7.2, 8.9 | 1.5, 2.7, 2.5 |
| 2 | 40,000 | 108e6d2 | 2 | 1.8, 1.8, 1.6 | 12.4, 6.7, 9.0 | 1.8, 1.4, 1.6 |
| 2 | 150,000 | 154fe1c | 1 | 3.4, 2.9, 3.1 | 14.7, 10.1, 9.7 | 1.6, 2.1, 5.8 |
| 2 | 150,000 | 108e6d2 | 2 | 3.1, 4.1, 2.7 | 8.7, 11.4, 8.3 | 2.9, 12.3, 3.9 |
| 3 | 40,000 | 154fe1c | 2 | 1.8, 1.9, 1.6 | 14.6, 8.6, 6.9 | 1.5, 1.3, 1.6 |
| 3 | 40,000 | dbf515c | 2 | 1.9, 1.7, 1.7 | 15.9, 7.1, 6.0 | 2.3, 1.3, 1.4 |
| 3 | 150,000 | 154fe1c | 0 | 4.4, 3.6, 3.5 | 31.5, 48.4, 22.7 | 6.4, 1.4, 2.7 |
| 3 | 150,000 | dbf515c | 0 | 12.4, 7.3, 7.3 | 232.2, 21.7, 31.1 | 8.7, 4.0, 6.3 |
| 4 | 40,000 | 154fe1c | 3 | 1.9, 1.5, 1.7 | 8.7, 6.5, 7.8 | 1.3, 1.5, 1.5 |
| 4 | 40,000 | d3a47b9 | 3 | 1.9, 1.6, 1.6 | 8.9, 8.0, 6.5 | 2.0, 1.6, 1.7 |
| 4 | 150,000 | 154fe1c | 0 | 3.8, 2.7, 6.0 | 12.1, 12.2, 17.0 | 6.3, 2.0, 2.6 |
| 4 | 150,000 | d3a47b9 | 0 | 7.0, 5.3, 3.8 | 83.9, 141.2, 21.1 | 7.0, 3.8, 4.6 |

Both rates of series 2 together took 752 to 806 CPU seconds at `154fe1c`, and 732 to 763 with the fixes. These runs show no cost beyond their noise.
The failed run at 40,000 had a commit of 78 ms, whose cause is unknown. In the run with the import of 12.3 s, the VM waited 12 s for its host's CPUs; in the others, under 2 s.
In series 3, no run at 150,000 passed, and the median commit of `dbf515c` was at least twice as slow. Runs of 30 s at that rate did not separate
`154fe1c` from the earlier `22bc090`: their slowest windows had medians of 463, 140 and 10 ms, against 9, 9 and 5 ms.
Series 4 has the code of release 0.2.0. At 40,000 it shows no cost. At 150,000, each of its runs had a worse p99 than every run of `154fe1c`, and two had a commit
of over 100 ms. With series 3, that is probably a real cost, whose cause we have not isolated. Both rates together took 728 to 841 CPU seconds at `154fe1c`, and 744 to 796 with the fixes.
Peak rates were not measured again.

### Reads that miss the caches

The [validation of table files](bug-forged-table-files.md) has a clear cost. One node on 8 cores stored 8 million shipments (1.9 GB, in the page cache), and restarted with `--memory-limit 512MiB`.
The load was `waybill bench --shipments 8000000 --rows varied --import-interval 0 --commit-rate 1000 --read-rate max --read-skew 0 --duration 10`, alternately and three times each.

| Commit | Reads/s | Read p99, ms |
|---|---|---|
| 154fe1c | 755,000, 812,000, 830,000 | 3.5, 3.4, 2.7 |
| 70b8385 | 481,000, 490,000, 495,000 | 4.5, 4.2, 5.0 |

That is 40% fewer, or about 6.5 µs more of a core per read. These runs compare all fixes together, and do not isolate that one.

## Other costs

- More restarts wait for `member remove --lost`, because [an address does not stand for a member](bug-address-answers-for-member.md).
- A backup [reads all that a restore needs](bug-backup-audit-skips-objects.md) before it succeeds.
- Rows expire late by the downtime of the primaries.
- Recovery [halts after the loss of a witness block](bug-damaged-witness-block-hides-damage.md), so a device that destroys a whole block at a power loss needs an operator.
