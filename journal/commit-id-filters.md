# Filters in place of the tags of commit ids

## Problem

At 150,000 commits/s the default retention holds 90 million ids. [Their index](commit-ids.md) took 323 MiB of a node with 1,650 MiB: 2.5 bytes of tags per id, and two whole generations of 72 MiB for the writer.
The row cache was left with 150 MiB, where the million recent shipments need 295 MB, and [the rate fell to 97,000/s](peak-hour.md).

## The limit

A new id must be told from 90 million others. With G generations on disk and a share e of the commits that read the disk in vain, no filter can take less than log2(G / e) bits per id.
For G = 15 and e = 1% that is 10.6 bits, or 113 MiB. Halving e costs 11 MiB. By calculation, those 11 MiB save 2,200 disk reads/s in a row cache that is too small, and almost none in one that is large enough.
So e should be 1 to 2%. Fewer generations need fewer bits and probes, but the writer holds 15 bytes for each id of one.

## Options

Only the last was built. The sizes are for 90 million ids.

| Option | Verdict |
|---|---|
| Tags of 8 bits | 12% of false matches in each generation |
| Elias-Fano coding of each bucket | 2 bits above the limit, and an offset table that costs a second cache miss |
| A blocked Bloom filter | 16 bits for the same false matches, against the 20 of the tags |
| A binary fuse filter | Three cache misses per generation, only 8 or 16 bits, and 100 MB of temporary memory to build one |
| A filter of the tags alone | Tags of 16 bits match 0.05% by themselves, which doubles e. The check bits of the locators lower that to 0.01% |
| One filter for several generations | A third of the probes, but they would need a common hash seed, which changes the format |
| Merging generations on disk | About 140 MiB in all. Only replay writes those rows, so it needs a second writer |
| The highest suffix for each prefix of the ids | Free for ordered ids, and useless for random ones |
| **A homogeneous ribbon filter for each stored generation** | Chosen. 12.1 bits, two adjacent cache lines, and its construction cannot fail. No file changes |

We found no maintained crate of that filter which builds from a stream of segments, so it is 200 lines of ours.

## Result

One thread on a busy machine, 90 million ids. Memory includes the writer's two generations.

| | Tags, 9 generations | Filters, 24 | **Filters, 15** |
|---|--:|--:|--:|
| Memory, MiB | 323 | 183 | 215 |
| False matches | 0.44% | 1.5% | 1.0% |
| Lookup of a new id, alone, µs | 0.42 to 0.50 | 1.7 to 1.9 | 1.0 to 1.3 |
| In batches of 8, all prefetched first | 0.44 to 0.59 | 2.2 to 3.0 | 1.3 |
| The same, prefetching one id ahead | | | 0.95 |

Testing four planes per branch, in place of eight, then took the last row to 0.83 to 1.06 µs, beside 0.93 to 1.41 in runs at the same time.

So 108 MiB cost about 0.5 µs per commit, and 0.6% more cold commits. A generation now takes a tenth of the budget in place of a sixth. From a limit of about 4 GiB on it has 16 million ids either way, and only the filters remain of the change.

Building takes 50 to 80 ns per id, so 5 to 7 s after a restart. The tags load about 20 times as fast, and the row cache is still empty then. So they load first, and the filters replace them one by one.

With k = 1, the followers without a vote had held the tags too. Under a limit below 2 GiB they now hold no filter, which gives their row caches another 128 MiB.

**Wrong guesses.** That small generations were nearly free: a probe takes 60 to 70 ns even when it is prefetched, and 24 of them, with the doubling below, took 13% of a primary's CPU time.
And that the filters lacked huge pages: aligning their mappings changed nothing.

## Conflicts doubled every lookup

A conflict is a record under a key of its own. One conflict within the retention made every commit probe all generations for that key too, and so did a restart, because the files do not tell where conflicts are.
The node now keeps the last LSN of a conflict for each of about 50,000 hash buckets, and probes only the generations that begin before it. After a restart those are the older generations, until they have expired. This was not timed alone.

## Ids in a cold batch

The ids of a batch were looked up after all its rows had arrived, and again in each later round. So a false match cost a round of disk reads by itself, and repeated the lookups of up to 16 ids.
Each id is now looked up once, in the first attempt. This was not timed alone either.
