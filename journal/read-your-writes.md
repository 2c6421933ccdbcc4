# Read-your-writes on a follower

## Problem

A follower exposes a frame only after its own sync. It synced every 10 to 20 ms, ten times the duration of its last write, so that four followers do not fill the queue
of a [shared disk](disk-scheduling.md). A `MINLSN` read just after a commit waited for that timer.

## Options

| Option | Result |
|---|---|
| Expose frames before the follower's sync | Not built. A read could go back after a power loss |
| Always sync at once | Not built. Every follower would pay, for reads that may never come |
| Sync at once while any read waits | Not built. A read of an LSN that never arrives would end the batching |
| **Sync at once when a read waits for a queued frame** | Chosen |

Since a waiting reader no longer depends on the timer, the timer is now a fixed 20 ms, and the rule that adapted it is gone. A read without `MINLSN`, a feed and a follower behind
a relay can therefore be 10 ms further behind per hop on an idle disk. A relay does not learn of the reads that wait below it.

## Result

The median lag that `waybill bench` reports, which is the time from an acknowledgement until a `MINLSN` read returns. [The same runs](parallel-apply.md#method) as for apply, in ms:

| | Before | After |
|---|---|---|
| 5,000 commits/s and an import every 3 s; one follower on the primary's disk | 9.5, 9.2, 9.3 | 3.3, 3.2, 3.5 |
| The ledger load at 100,000 commits/s; four followers on tmpfs | 25.2, 20.2, 19.8 | 4.9, 5.0, 5.1 |

**The target of 3 ms is missed.** What remains is the sender's interval of 2 ms, which its timer rounds up, two syncs, and the replay of all that has queued since the last group.
A follower could ask its upstream to skip the interval, and could replay frames as they arrive. Neither is built.

**A follower's CPU time did not fall.** With its reads it was 29.4, 20.4 and 20.5 µs per commit before, and 22.0, 22.0 and 21.2 after. The generator's probe makes it sync every 10 ms.
Without reads, a commit costs it about 7 µs: 3 for replay, 1.3 for the write with its compression, and 0.4 for receiving.

## Asking for frames, and replaying them on arrival

87afcc0 builds both. A follower whose reader lacks a frame sends a report at once, and again after each batch that does not reach it. Streaming without
an interval to every follower that has had such a read would have meant 1,500 sends per second in place of 360. A relay still does not pass the request on.

| Median in ms, one run each on a quiet host | Without | With |
|---|---|---|
| 5,000 commits/s, one follower on the primary's disk | 2.6 | 1.5 |
| The ledger load at 100,000 commits/s, five nodes on one disk | | 3.3, 3.8, 2.8 |

The second row is from runs of 6 to 7 s, a quarter to a half of which had an import. The two changes were not measured apart.
