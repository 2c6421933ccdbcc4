# The cost of TLS

TLS adds up to 2 µs (9%) of CPU time to a read of the [ledger load](../docs/bench.md), and lowers the peak
read rate by 14 to 20%. Its cost to a commit and to latency is below the variation between runs. These are three alternating
runs each of five nodes and the generator, which share an otherwise idle 32-core VM and one disk.

| Load | Figure | Plain | TLS and passwords |
|---|---|---|---|
| 40,000 commits/s and 150,000 reads/s | Primary's CPU per commit, µs | 59, 56, 64 | 58, 56, 56 |
| | Followers' `io` CPU per read, µs | 22.8, 22.8, 22.8 | 22.1, 24.1, 24.8 |
| | Commit p50, ms | 3.8, 4.6, 4.2 | 1.4, 3.8, 5.0 |
| | Commit p99, ms | 10.0, 12.5, 14.2 | 7.2, 10.5, 13.6 |
| | Read p50, ms | 0.50, 0.63, 0.51 | 0.27, 0.58, 0.77 |
| | Read p99, ms | 3.2, 4.0, 3.6 | 2.2, 3.8, 4.5 |
| `--commit-rate max --read-rate 0 --duration 4` | Thousand commits/s | 409, 364, 339 | 442, 353, 358 |
| `--commit-rate 2000 --read-rate max --duration 4` | Million reads/s, of 3.5 events each | 3.94, 3.29, 3.10 | 3.19, 2.81, 2.48 |

No CPU lists were set, and the data is small, so the peaks do not compare with those in [Performance](../docs/performance.md).
For the plain runs, omit the variables.

```sh
WAYBILL_TLS_CA=ca.pem WAYBILL_PASSWORD_FILE=write.password \
SERVE_OPTIONS="--tls-cert node.pem --tls-key node.key --admin-password-file admin.password --write-password-file write.password" \
    benchmarks/ledger-load.sh --shipments 200000 --import-interval 0 --duration 10 --warm-up 1
```

