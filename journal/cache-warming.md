# Warming the row cache from a peer

## Problem

A follower that restarts with an empty page cache has no row in memory. At 37,500 tracking reads/s, a node with 3.8 GB of tables made 73,000 disk reads/s in its first 5 s,
which is all that its disk gave, and its read p99 was 466 ms. It had reported ready at once. A voter has the same problem when it is elected: replay reads nothing, so it holds
none of the rows that commits update, unless tracking reads happen to have loaded them.

[An earlier entry](row-cache.md#warm-start) rejected a warm-up, because it "would only move the same disk reads before the first request". That is its purpose: meanwhile the other followers answer.

## Options

| Where the keys come from | Verdict |
|---|---|
| A file that the node rewrites every minute | Not built. A seeded node has none, it is stale after a long outage, and it keeps the keys of erased rows on disk |
| Reading the newest runs sequentially | Not built. Hot rows are scattered over the oldest runs too, one per block |
| A voter looks up the key of each patch that it replays | Not built. That costs a lookup per commit, which is a third of its replay |
| **Another node lists its row cache** | Chosen. One mechanism serves a restart, a seed and a voter, and nothing is stored |

Without a serving peer there is no warm-up. Then no other node could take the reads either, so waiting would gain nothing.

`CACHE.QUERIES` lists the entries in five passes, by their CLOCK credit. The credit saturates at eight hits, so a cache that is too large to evict ranks its hot entries poorly.

The node samples 64 pages of its table files, and skips all this if the page cache has nine tenths of them. So a database that fits in memory, or a restart of the process alone, is ready as early as before.

Readiness is a field of `INFO` and not a new state, because a warming node still answers reads, votes and seeds others.

## Result

A follower with 3.8 GB of tables in a cgroup of 1,200 MiB, beside 40,000 commits/s, was killed, lost its page cache and restarted, three times per build. It got 37,500 reads/s as soon as `/ready` succeeded.
Other jobs kept the machine and its disk busy, and more so during the first row, so the rows do not isolate the change between them.

| Warm-up | Ready after, s | Entries loaded | Read p99 in each of the first four seconds, ms |
|---|---|---|---|
| 12 batches in flight, 5 s, 32 requests per ring | 5.7, 6.1, 5.8 | 47,000 to 55,000 | 214 to 926; it served only 25,000 to 37,600 reads/s |
| **48 batches, 7 s, 8 requests per ring** | 7.7, 7.8, 7.8 | 197,000 to 229,000 | 8.6, 8.5, 9.4, 7.9; 10.0, 8.1, 8.3, 9.0; 9.1, 7.0, 13.3, 9.8 |

No read was refused. The warm-up takes all that the disk gives, which delays other nodes on the same disk. What the voters' passes gain after a failover was not measured.

## A voter that becomes the primary

Three nodes at a third of the peak hour's scale on a busy machine: 5 million shipments, 330,000 of them recent, cgroups of 750 MiB, 50,000 commits/s and 25,000 reads/s. The primary was killed after 78 s, and had missed 6% of its rows.
Its successor missed 27% in its first 2 s, and 17% after 20 s. The rate held. The voter had had time for about one pass, so this is a lower bound of its warmth. One run, with all of these changes, none of which was measured alone:

| Change | Reason |
|---|---|
| A new primary evicts its cached scans | They were over half of its cache, and their readers leave. A full cache admits a row only at its second miss, and the second miss of a cold row reads the disk again |
| A pass pauses while the voter refuses reads | It used to start over, so on a busy voter it never passed the most used rows, which tracking reads load anyway |
| A pass ends after 60 s | By calculation an unused entry lasts 200 to 360 s there, and a first pass over 700,000 rows would take longer |
| Four batches in flight | With one, the disk's latency is added to the pause after each batch, which by calculation halves the 4,000 rows/s |
