# Profile-guided release builds

## Problem

The primary's profile is flat. At 150,000 commits/s, an I/O thread spends 6.3 µs per commit in the kernel, 4.2 in lookups and 7 on everything else, and no function has over 1 µs.
Each commit runs about 100 functions once, between two system calls, so code layout and branch prediction matter more than any one algorithm. Fat LTO had gained nothing.

## Options

| Option | Verdict |
|---|---|
| A profile in the repository | Not built. Symbol names depend on the compiler, the flags and the dependencies, so it would silently stop matching |
| Training on the ledger load | Rejected: the gain must not rest on that load's details |
| **Training at each release build, on other loads** | Chosen. `scripts/build-release.sh` needs only bash and the binary itself, so the Dockerfile runs it too |

The compiler treats code that the training never ran as cold. So `scripts/run-training-load.sh` also covers indexes, `FIND`, import, export, the change feed, digests, backup and restore, and keeps the
profile of the load generator. It does not cover TLS, whose time is in assembly code, or reads from the disk.

`llvm-profdata` must have the LLVM version of `rustc`. Debian 12 has 14, against 22.

## Result

`b3552fe` with and without it: a lone primary on tmpfs with syncs of 0.3 ms, the default rows and keys, which it was not trained on. A busy machine, alternating runs of 3 to 4 s.

| | Plain | Profile-guided |
|---|---|---|
| 150,000 commits/s, µs per commit | 26.4, 26.4 | 25.6, 24.8 |
| Of that, I/O threads | 15.5, 15.1 | 14.8, 14.1 |
| Peak, thousand commits/s (one run) | 457 | 548 |
| Its µs per commit: all; sequencer | 16.3; 1.57 | 14.1; 1.24 |

The gain is smaller at the fixed rate, where the kernel has a larger share, and where faster threads sleep more often. An earlier trial with a narrower training had 10% at 200,000/s.
The build takes two compilations and about a minute of load. `cargo install` and `cargo build --release` have no profile.
