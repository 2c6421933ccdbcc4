# Final conflicts

## Problem

Two processes send the same commit under an id of the application. The first request is delayed, and the second gets `CONFLICT`. The application
takes that for "not applied". Then the row changes, the first request arrives, and it applies. To the primary, that history looked like a retry loop,
because [a rejected id stayed usable](bug-repeated-commit-reported-as-not-applied.md). A Python test showed it as an expected failure.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Log the fence of `COMMIT.RESOLVE` at each conflict | No new format, but it breaks every loop that reads again and retries with a newer `CHECK` under the same id |
| Remember conflicts in the primary's memory | A client resends for 30 s, also to a restarted or a new primary |
| One record per id, with its last rejected fingerprint | After conflicts of A and then B, a delayed A applies |
| Several records under the id's key | One lookup finds all. But a key has one segment of 480 slots, so a hot retry loop would begin a new generation of the index every few hundred conflicts |
| **One record per id and fingerprint, under a key of its own** | Chosen |

The record comes from a commit frame without records, like a fence. So replay, followers, seeds, checkpoints, backups and the expiry of ids handle it
unchanged, and the reply waits for the same durability as that of a commit. A barrier frame would have hidden the LSN from reads, but the recent
writes and the rows of ids are ordered by the LSN of the view, which only a commit frame advances.

The record holds the index of the failed operation in place of a fingerprint. A repeated reply must name it, because applications take
"operation 0 conflicts" for "this scan is recorded", and a client's own resend after a lost reply gets the repeated one.

The key is a hash of the id's key and the fingerprint. Passing the fingerprint as the seed of the id's hash was rejected: XXH3 mixes the seed of a short input into
64 bits, too few for hundreds of millions of ids.

A commit now needs two lookups. The second is skipped while no conflict is within the retention. A node that opens a checkpoint assumes that one is.

## Cost

One connection to a development build on a busy machine, so the figures are rough. Three runs each. A conflict without an id takes the earlier path.

| | Pipelined, CPU µs | One at a time, µs |
|---|---|---|
| Commit, before any conflict | 7.1, 6.8, 7.5, 6.8 (four runs) | 730 (one run) |
| Commit, after 200,000 conflicts or more | 6.8, 6.1 (two runs) | 604, 729 (two runs) |
| Conflict without an id | 3.6, 3.3, 2.9 | 232, 220, 247 |
| Conflict with an id | 8.2, 6.0, 8.6 | 652, 569, 739 |

So a conflict costs what a small commit does, including the wait for a sync. The second lookup is below the noise of these runs. A repeated conflict logs nothing.

## Limits

- `ERR` is not remembered. Most of its causes are mistakes, such as a missing table, after which the same command is sent again; and a malformed request should write no log.
  The clients still resolve an id whose `ERR` follows an unknown outcome.
- A conflict expires with the ids. An attempt whose `AFTER` precedes it then gets `EXPIRED`.
- Reads can report the LSN of a conflict, as they can that of a fence.

## Tests

`commit_ids::conflict_*` and `retry_loop_keeps_its_id_and_each_of_its_conflicts_is_final` in the engine, and `test_conflict_stops_the_delayed_attempt_of_another_client`.
The simulation's model requires a durable conflict frame before each such reply, and no commit of that request after it. The history checker reports an id that commits with operations that conflicted.
