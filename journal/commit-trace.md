# A permanent trace of the stages of a commit

## The problem

A third of the runs at 40,000 commits/s had one pause of 44 to 111 ms, and nothing in the product could say where. The prototype (`2cd736d`)
needed a mapped file per process, one clock for all nodes, and NumPy. So it worked on one machine only, and only when someone expected the pause.

## Options

| Option | Cost | Why not |
|---|---|---|
| Each commit carries its timestamps | 100 bytes per commit in flight, and a pass over all commits in each stage | The stages work on groups, and would have to visit commits |
| Only sampled commits carry them | Small | A slow commit is known only at its end, so most `SLOWLOG` entries would have no stages |
| A histogram per stage | Small | The p99 of each stage does not say which stage delayed the slow commits: a voter that is not awaited may be slow without harm |
| **Each step records its last LSN and the time; a commit looks itself up at its reply** | A lock and a clock read per step | Chosen |

The lookup is made for one commit in 31, and for each that enters `SLOWLOG`. The hooks in the pipeline are one line each.

## Details that were not obvious

- **The voters need no common clock.** Before a report, a voter sends how long ago it received, wrote, synced and witnessed one frame. The round trip is what remains,
  and includes the wake-ups of the threads at both ends.
- **That frame is the oldest that is new in the report.** With the newest, a witness that stalls for 50 ms would appear as a wait for the previous group.
- **Stages that overlap are clamped to the critical path.** So the figures sum to the latency, and stay right when the order of the stages changes.
- **`INFO` sums buckets of latency, and sorts no samples,** because every client asks for it once a second.
- **Background work counts from 0.5 ms per step,** which separates it from a step that finds nothing to do, without a change to any of those steps.

## The cost

At 150,000 commits/s, the trace's functions have 0.35% of the samples in a profile of the primary, and all reads of the clock together 0.3%. That is at most 0.2 µs of 29 per commit.

The time that a request waits in its socket is not seen. A stalled I/O thread shows as `reply` in the commits that were in flight.
