# Sharing a node among users

## The problem

With 300 depots on one cluster, one of them will have a bug. `benchmarks/flood-ledger.py` runs the ledger load for 300 users beside one more that floods. Without any sharing, 200 pipelining connections raised
the commit p99 of the others from 6.6 ms to 825 ms, and 20 connections with counts raised it to 259 ms. Every queue of the node served requests or connections in order, so the share of a client grew with its connections and its pipeline.

## Options

| Option | Verdict |
|---|---|
| A rate limit per user | The operator must guess the capacity, a default would cap a service that has the cluster to itself, and a request has no fixed cost |
| A queue per user in the sequencer | Adds work to the serial path, and helps nothing behind it: the log, replay and flushes are still full |
| Refuse with `TRYAGAIN` | A flood resends at once, and a legitimate bulk job fails |
| Make the busy user wait before each queue, only while others need it | Chosen |

## The mechanisms

**I/O threads.** Time is the only cost that fits every request, and the loop that polls a connection already reads the clock. So the deficit round robin sits there, and also covers TLS and replies. It needs no feedback.
A poll could take hundreds of milliseconds, because a turn was bounded by bytes and a count is 60 bytes. For a user, a turn now also ends after 0.2 ms.
A TLS handshake precedes the user's name, so all unauthenticated connections share one queue.

**The commit pipeline.** A fixed window cannot fit both a local disk and a quorum 80 ms away, so it follows the latency of the other writers. Four details came from thinking through the honest cases:

- A service that is the only writer must never be cut for its own latency, so a lone writer has the largest window.
- A user that has reached the window does not count among the victims.
- The target is relative to the lowest latency, because no window removes that of a slow disk.
- A connection waits before it parses, not before it submits. Otherwise thousands of them would each hold a parsed batch.

**What the first version missed.** Two floods still failed:

| Flood | Commit p99 | Cause | Added | Commit p99 |
|---|--:|---|---|--:|
| Commits of 10,000 rows | 13.8 ms | A window admits one commit of any size, and one after another fills the pipeline | A pause after a large commit, in proportion to the window | 9.5 ms |
| Counts | 866 ms | Over a hundred blocking threads took the cores, despite their niceness | A limit on each user's long reads | 10.6 ms |

All these figures are single runs of 6 to 8 s at 40,000 commits/s, on three nodes on tmpfs, on a machine with a load average above 50. Without a flood, its p99 was 6.6 to 7.4 ms.

**Two floods still miss the pass mark of 10 ms.** Alternating runs of 8 s under the same conditions, with a load average above 70:

| Flood | Commit p99 of the others, ms |
|---|---|
| None | 7.8, 9.2, 6.8 |
| Counts | 135.9, 10.1, 11.4 |
| Imports | 31.6, 25.6 |

The parts of an import pass only the node's import pacer, not the window of their user. The cause of the 135.9 ms is unknown.

**Connections.** A user may have no more connections than there are free slots. That is half of the slots for one user alone, and leaves every later one half of the rest, without a setting.

## What is not shared

The caches, the disk's space, and the queue of cold reads. A user that scans cold data can evict the rows of the others.
