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

**Two floods still missed the pass mark of 10 ms.** Alternating runs of 8 s under the same conditions, with a load average above 70:

| Flood | Commit p99 of the others, ms |
|---|---|
| None | 7.8, 9.2, 6.8 |
| Counts | 135.9, 10.1, 11.4 |
| Imports | 31.6, 25.6 |

The parts of an import passed only the node's import pacer, not the window of their user. The cause of the 135.9 ms is unknown.
I then tried each remedy by itself on a quiet 32-core VM: five nodes on one disk, 300 users with TLS, 40,000 commits/s, three runs of 8 s, steal at most 1.1%.

| Flood | Remedy | Commit p99 of the others, ms | The flood's requests/s |
|---|---|---|---|
| None | | 6.2, 4.1, 4.5 | |
| Imports | None | 10.7, 10.3, 13.1 | 60, 114, 165 |
| Imports | Parts are paced like large commits | 8.9, 7.4, 10.3 | 67, 53, 99 |
| Counts | None | 9.9, 9.4, 9.7 | 1,650 to 1,700 |
| Counts | The attempt on the I/O thread ends after 64 KiB of work instead of 1 MiB | 8.1, 8.2, 10.8 | 1,710 to 1,950 |
| Counts | One long read at a time | 6.1, 6.1, 6.7 | 500 to 520 |
| Counts | Both | 5.7, 4.6, 6.3 | 510 to 570 |

I had suspected the wasted attempt on the I/O thread, but most of the delay comes from the blocking threads. A fixed limit would slow a user's export on an idle node, so a long read takes four permits only while the node
answers many other requests. The shorter attempt was not kept: it would send every medium `FIND` to a blocking thread.

Pacing the parts was not enough, because the window shrank only in samples in which it had delayed somebody. The node's pacer usually delayed the flood first, and the window then returned to its initial size.
It now also shrinks after any part of an import. For imports it has a floor of 16 MB/s, so that a user's ordinary import is never slower than the slowest one of a role.
The table does not include this change, nor the quarter of the long reads. With both, three runs of 10 s gave these commit p99s in ms, with the steal time:

| Flood | Five nodes on one disk, 247cb26c | A primary with its own disk, d837e66c |
|---|---|---|
| Imports, at their floor of 16 MB/s | **16.1** (0.1%), **13.5** (3%), **20.9** (9%) | 8.1, 7.5, 7.6 (under 0.5%) |
| Counts | **10.3** (0.2%), **20.0** (10%), 9.7 (0.2%) | 6.7 (0.1%), 8.0 (0.4%), **11.8** (5%) |

So the pass mark of 10 ms holds on a quiet host with the primary's own disk, and not where five nodes share one. Those series had no run without a flood.

**Connections.** A user may have no more connections than there are free slots. That is half of the slots for one user alone, and leaves every later one half of the rest, without a setting.

## What is not shared

The caches, the disk's space, and the queue of cold reads. A user that scans cold data can evict the rows of the others.
