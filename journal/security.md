# Security, monitoring and settings

**Problem.** Followers and depots are on other machines, so a node must leave loopback, and until then anyone
who could connect could drop a table or copy the database with `REPLICATE`. The constraint: a plain connection
must not pay for TLS, roles or metrics. Only the chosen designs were built; the alternatives below were
rejected by argument, not by measurement.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where TLS lives | One small crate, `net`, for followers, the client and the load generator | One copy each: three places to get verification wrong. Replication on top of the client: it needs the raw stream |
| Provider | ring, which builds with only a C compiler | aws-lc-rs, the default of rustls, is a much larger C build. The price is no post-quantum key exchange, for which rustls 0.23.48 deprecates the ring provider. Changing it is one function |
| Identity | The password selects one of three ordered roles | Users and per-table rights need replicated state. Stock clients send `AUTH password` with no user |
| Role of a command | One exhaustive `match`, with wildcard arms denied by a lint | A table by name lets a new command fall through to a default |
| Before `AUTH` | A separate loop: 4 KiB, one request at a time, one deadline | Checks inside the main loop would put a timer and a size test on every request |
| Wrong passwords | Counted, with an example alert | A delay per connection is avoided by opening more. A delay per node lets a stranger lock everyone out |
| Rotation | Several passwords per file, and rolling restarts | Reloading on SIGHUP must decide what happens to open connections. It is the obvious next step for short-lived certificates |
| Counters | 64 static shards of 128-byte-aligned atomics, one per thread; one clock pair per commit batch | A metrics library shares each counter's cache line between all I/O threads. Per-connection counters need a registry of connections |
| HTTP | hyper alone, on the accepting thread, one request per connection | A framework for eight fixed paths. The I/O threads must never run a scrape |
| Readiness | `/ready` fails on lag, `/health` only on a halt or damage | One endpoint: an orchestrator would restart followers for lagging |
| Settings | Each `clap` argument gets its variable from its name, and TOML entries become arguments | A serde struct beside the `clap` one defines each setting twice. TOML values as `clap` defaults skip `requires` and `conflicts_with` |

Two rules fail closed. An empty password file or variable is an error, not "no password", because a secret that
failed to mount must not open the node. A node with a certificate but no `--tls-ca` trusts its own certificate
rather than sending its admin password upstream in plain text.

## Cost

`benchmarks/ledger-load.sh --shipments 200000 --import-interval 0 --duration 10 --warm-up 0`: five nodes,
40,000 commits/s and 150,000 reads/s, alternating runs. The figures are CPU seconds, from the script's output.
**They are noisy:** the load average of the 32-core VM was 73 to 98 in the first table and 27 to 32 in the second,
so only rows of one table compare, and no run met the latency limits.

Role checks and counters, on plain connections without `--http-listen` (02d79db against ec5f4a7):

| | Primary `io` | Followers' `io` | `log-sender` | Sum |
|---|---|---|---|---|
| Before | 5.2, 6.5, 5.6 | 26.6, 25.2, 25.9 | 1.3, 1.5, 1.4 | 33.1, 33.2, 32.9 |
| After | 5.6, 5.1, 5.7 | 25.8, 26.8, 24.7 | 1.3, 1.4, 1.0 | 32.7, 33.3, 31.4 |

No difference shows. Peak throughput was not compared.

TLS 1.3 and passwords on every connection (63fa8ba):

| | Primary `io` | Followers' `io` | `log-sender` | Sum | Generator cores |
|---|---|---|---|---|---|
| Plain | 6.9, 7.9, 6.3 | 31.4, 31.5, 28.9 | 1.9, 1.5, 1.4 | 40.2, 40.9, 36.6 | 2.1, 2.3, 1.8 |
| TLS | 6.8, 8.3, 6.5 | 33.1, 35.1, 29.3 | 1.9, 2.1, 1.7 | 41.8, 45.5, 37.5 | 2.5, 2.5, 1.9 |

That is 4%, 11% and 2%. At this rate most requests have system calls and a wake-up of their own, which likely
dwarf the cipher. Deep pipelines and imports amortize those, so their share may be higher; it was not measured.
Neither was the 17 KiB receive buffer under TLS by itself.

Commit p99 was higher with TLS in all three pairs (441, 125 and 360 ms against 236, 32 and 57 ms), which looked
like a reply stuck in a TLS buffer. Those runs include the 364 handshakes. Three more pairs with a 2 s warm-up gave
15, 43 and 38 ms with TLS against 11, 67 and 48 ms without, so no effect remains above this machine's noise.

On an idle machine, the guess about deep pipelines held: TLS costs a read 6% at a fixed
rate, but 20% of the peak rate, where the generator's own decryption also counts. The primary used 5% to 8% *less* CPU
per commit with TLS in all three pairs. Slightly larger commit groups would explain that; it was not investigated.

`docs/security.md` has a later series, at 78f9cb5. In five of its six runs at the fixed rate, commit p50 was 3.8 to 5.0 ms, with or
without TLS, against 1.6 to 1.9 ms in the series above and 1.4 ms in the sixth. The cause was not examined.

## What went wrong

- **TLS streams buffer output, and sockets do not.** Neither the server's nor the client's loop flushed. With a
  full socket, the end of a reply would have stayed in rustls while both sides waited to read. Found by reading;
  both loops now have a test on a stream that holds back everything until it is flushed.
- **Keeping `Connection::connect` for convenience hid a caller:** imports connected without TLS (see `bugs.md`).
- **A comment does not keep a list complete.** The role `match` made the change feed name its role. The
  hand-written list of error codes, beside it, missed the feed's new code and made scrapes panic (see `bugs.md`).
- **Variables leak into child processes.** A shell that exported `WAYBILL_TLS_CA` for `waybill status` would have
  made the demo's followers expect TLS. The demo's nodes now inherit no setting.
- **To `clap`, a switch whose variable is `false` is present,** so it triggers `requires`. Such variables are
  now dropped after they have overridden the file.
- **The first documented authority had no `keyUsage`.** rustls accepted it; `openssl verify -x509_strict` did not.
- **`cargo package --workspace` also packages crates with `publish = false`,** but cannot resolve a dependency on
  one. The checker depends on `faultfs`, so `faultfs` stays publishable.
