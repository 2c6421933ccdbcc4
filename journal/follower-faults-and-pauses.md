# The slowest commit when a follower fails, and the pauses without a fault

Both ran at `d4fc6428` on a 32-core VM, in one series. Its host withheld 2 to 19% of the CPU time, so none of these runs had a quiet host.

## Faults of followers at 150,000 commits/s

The target is 100 ms. At 100,000/s it had been up to 1.7 s.

```sh
GENERATOR=benchmarks/follower-faults.py LAYOUT=own-disk FOLLOWER_COUNT=3 CPU_LISTS="0-11 12-16 17-21 22-26 27-31" \
    SERVE_OPTIONS="--memory-limit 4GiB --log-retention 1GiB" \
    benchmarks/ledger-load.sh --commit-rate 150000 --retention 15 --faults kill freeze reseed --outage 1.5
```

The primary has the disk, and three followers use tmpfs with syncs of 0.3 ms. Slowest commit of each trial in ms; **v** marks a voter:

| Run, steal time | Killed and restarted | Frozen | Emptied and re-seeded |
|---|---|---|---|
| 1, 19% | **2,171 v, 3,592**, 52 v, 15 | **3,807 v, 847**, 38 v, 13 | **12,280 v, 2,540**, 23 v, 18 |
| 2, 7% | 13 v, 30, 43 v | 33 v, 37, 48 v | 23 v, 37, 45 v |
| 3, 13% | 41 v, 34, 21 v | 49 v, 46, 36 v | 53 v, 43, 21 v |

**So 24 of 30 trials met the target.** The six others were the first six of one run, one after another, whatever the fault and the role. No sampled commit spent over about 130 ms in the
three longest stages, and those were the ones that wait for a CPU: `reply`, `network`, `queue`, `replay`. The seconds were a backlog in the generator, because the cluster did not reach the rate.
We attribute that to the steal time, which was measured only per run. A control without a fault was not run there.

On a busy development machine, eight trials had 24 to 48 ms, two of them without a fault. With outages of 12 s, which replace the voter, a freeze had 45 ms. The next trial had 4.4 s:
the shared disk stalled, and the primary resigned in favour of a follower with five CPUs. The script now stops if the primary changes. With the primary on tmpfs too, one trial each of a voter's kill, re-seed and freeze for 12 s had 29, 25 and 26 ms.

No fault needed a fix of its own. We did not find which change removed the 1.7 s; the catch-up now runs on [its own thread](bug-stalled-followers.md), and no longer on those of the voters' streams.

## Pauses at 40,000 commits/s

Five nodes on one disk, 25 s, in windows of 5 s. [The trace](commit-trace.md) gives the mean ms of the slowest samples:

| Steal time | Windows passed | Slowest commit | `previous_group` | `sync` | `voter_sync` | `voter_witness` | All others | Ran meanwhile |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 17% | 0 of 5 | 320 | 43 | 101 | 81 | 73 | 7 | The voter's segments and scrub |
| 3.1% | 3 of 5 | 58 | 7 | 2 | 2 | 1 | 5 | Segments, on both |
| 2.3% | 3 of 5 | 23 | 6 | 1 | 1 | 4 | 6 | Flushes, on both |

- **The long pause is the disk.** Four writes in a row, of two processes and to three files, each took 43 to 101 ms, while no flush or merge ran. That agrees with
  [the host's disk turning slow](even-bulk-writes.md) after 11 to 13 GB, which a run of 20 s with its preload just reaches.
- **The ordinary tail is in the syncs too:** 6.7 of 10.2 ms and 8.2 of 12.5 ms for the slowest 1%. In the second run, segments were being prepared during 73% of those commits, against 45% of the typical ones.
- **The pause of 58 ms is not explained.** The slowest sample had 17 ms. So it hit few commits, or happened in the generator or a socket, where the trace does not look. `--slow-log-threshold 20ms` would tell those apart.
