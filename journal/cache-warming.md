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
