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

Three things keep replay from stalling. A full generation is stored over the next eighth of a generation, not in one step of 120 MB. The next one
is allocated and faulted in by a background stage. And the same stage frees and loads tags.
