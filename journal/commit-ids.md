# Commit ids

## Problem

Each id was a row of a hidden table, under its 128-bit hash. Random keys are the worst case of a merge tree: a tree insert on every
node, 42 bytes flushed and 63 to 108 merged, and for each new id a probe of every memtable and of 10 to 20 filters, each with 1% of false matches that read a block.
Almost every lookup finds nothing, and nothing ever scans the table.

## Options

Only the last was built. The figures of the others are estimates for 400,000 commits/s, which is 240 million ids.

| Option | Verdict |
|---|---|
| One hash table in memory, verified against an append-only file | 2.6 GB, so it breaks the memory limit. A restart reads 6 GB to rebuild it. The file is a second kind that re-seed, backup, repair and the scrub must learn |
| A sorted file per checkpoint, never merged, with a filter each | 240 probes per lookup, and 21 bits per id to keep their false matches at 1% |
| A few large filters over those files | A match does not say which of 30 to 60 files to read |
| Ids of the form (producer, sequence) | No writes at all, but another contract for clients |
| **Records and index generations, packed into rows with increasing keys** | Chosen |

The tree was slow only because of its keys. With one row per 31 ids and keys that increase, it is an append-only file that
checkpoints, re-seeds, backups, the scrub, expiry and cold reads already handle. No format gained a field.

The index is split by what a lookup needs. Tags alone answer "new id", so only they stay in memory. A false match has a probability of about 30/65,536 per generation and costs a read of the locators.
Six more bits in the locator spare 63 of 64 of those the read of the record. Tags beyond the budget are read like any row, which is slower and still exact.

[A filter](commit-id-filters.md) has since replaced the tags of a stored generation in memory.

Three things keep replay from stalling. A full generation is stored over the next eighth of a generation, not in one step of 120 MB. The next one
is allocated and faulted in by a background stage. And the same stage frees and loads tags.

## What it gained alone

A primary on tmpfs at 80,000 commits/s of `--rows varied` for 50 s, so with at most 4 million ids. The machine was overloaded, so the two builds ran at the same time, three times.

| Per commit | Rows in the tree | Records and index |
|---|---|---|
| CPU, µs | 19.5, 19.0, 21.2 | 18.1, 17.3, 19.5 |
| Of that, I/O threads | 10.0, 9.8, 11.3 | 9.4, 8.7, 10.5 |
| Flushed bytes | 399, 383, 383 | 362, 378, 362 |
| Merged bytes | 281, 206, 285 | 193, 276, 202 |

That is half of the 3 µs that a prototype without records had saved. The sequencer still tracks the ids in flight, and gained nothing. The merged bytes depend on whether one large merge falls into so short a run.

Three earlier pairs ran one after the other on a shared disk, and showed the new build 5 to 8 µs *worse* on the primary and 0.6 to 0.9 better on the follower. In each pair it had also had
the lower latency, and so probably smaller batches. There was no run on a quiet host.

The module alone, with 60 million ids in 8 generations and 360 MB of memory, on the same busy machine:

| | Index on the heap, 4 runs | In its own huge pages, 2 runs |
|---|---|---|
| Write, ns per id | 97 to 141 | 77, 94 |
| Lookup of a new id, alone | 720 to 1,259 | 605, 740 |
| The same, in batches of 4 | 464 to 842 | 411, 432 |
| Restart: indexing the last generation, s | 0.6 to 1.3 | 0.6, 0.7 |
| Loading all tags, s | 0.14 to 0.21 | 0.06, 0.19 |

The second column also prefetches the next bucket. Each id cost 27 bytes of flushes and none of merges. A repeated id takes 11 to 16 µs from the page cache, and a new one 12 to 19 µs while no tags are loaded.

**Wrong guess:** that eight prefetched cache lines would cost 150 ns. Page walks and full buckets made it several times that.

## Checks

The simulation's small memory limits give generations of a few ids. It finds each of three planted bugs as a commit that applies twice: no indexing after a restart, locators
freed before they are stored, and tags that load as empty.
