# Online repair of table files

## The problem

A review at 2 TB flipped one bit in a table file. The only remedy was a copy of the whole database: `--reseed` on a follower, and an offline `repair` on a primary,
projected at 1 to 8 hours and twice the disk. With one flip on each of two nodes, `repair` was refused although each row had an intact copy.
Nodes flush and merge at different LSNs, so no peer has the same file. Only rows at one LSN are equal.

## What to fetch

| Option | Bytes for one block | Result |
|---|---|---|
| The same file from a peer, as TigerBeetle does | 4 KiB | Not possible. It needs deterministic compaction, which would make every node merge at the same moment |
| Replay the log that made the run | The run's log | Not built. Old runs are older than any retention |
| All rows of the block's key range, installed above a range tombstone | 4 KiB times table over run | The review's proposal. Not built: at 20 TB a block of a fresh flush spans 800 MB, and a run of one block the whole table. Merges and scans would also have to seek past a block that stays damaged |
| The rows of that range with a version at least the run's lowest | The run's rows, and all newer ones | Not built. It misses lost tombstones, and an import writes rows that are older than their commit |
| **Compare hashes, and fetch the rows that differ** | 4 kB in the oldest run, 16 to 18 kB for three rows that span a table of 3 or 30 MB | Chosen |

The comparison needs no theory of what was lost. Whatever the salvaged runs give for a key, a correction overrides it if the peer disagrees. That covers lost tombstones,
lost bases of patches, and a stale block with a valid checksum. It also makes the range tombstone needless, and the damaged file leaves in the same manifest, so no read path changed.

Both sides still *read* the whole range. A random fault hits a run in proportion to its size, so the expected range is 4 KiB times the number of runs.
The rare block that spans terabytes takes hours. Skipping the files whose versions are all older would fix that for blocks without tombstones; it was not built.

The lost range comes from the keys of the adjacent intact blocks, not from the index as proposed. So a damaged index, filter or footer loses no row, and needs no peer.

## At which LSN

| Option | Result |
|---|---|
| The peer's current LSN, and replay of later operands on top | Wrong: a patch or a merging import would apply twice |
| A logged repair frame that all nodes stop at | Not built. A follower could not repair without the primary, and it changes the log format |
| **A future LSN, chosen from two samples 100 ms apart** | Chosen. It is what `verify` does. A miss costs a retry |

The corrections belong between the layers of that LSN and all later ones, but they arrive later. An empty run holds that position, and compaction stops at it as it does at a damaged run.
Once a checkpoint has it, everything below is immutable files, so the repairing node pins no memtable however long the comparison takes.

The corrections have `min_version` 0. Otherwise the lookup of a later patch, which skips the runs newer than its base, would skip the restored base.

## Hidden tables

The first plan treated the commit ids like any table. That is wrong: each node packs the records into rows by its own apply steps, and sizes its index by its own memory.
An index slot names the row that begins at an LSN, so a peer's rows would not be found, and a missing row means "expired": a repeated commit would apply twice.

- Records are compared as one row per record. A lookup that misses in a single-record row scans the next 31.
- A generation of the index is never fetched. It gets a mark that hides its summary, and is indexed again in memory until it expires. Storing it again was rejected, because its new rows would mix with the old ones after a crash.
- A start used to fail at damage in these tables. It now continues, and id lookups answer `CORRUPT` until the records are back.
  If the damage hides the list of generations, all ids are indexed in memory, at 7.5 bytes each instead of 2.5, beyond their share.

## Limits

- Keys whose lost ranges overlap on all nodes do not heal, even if each lost entry has an intact copy somewhere.
- A damaged file of range tombstones stops a start, because nothing bounds the keys that it covered.
- A missing or short file stops a start unless its damage was known, because the usual cause is an incomplete copy of the directory.

## Tests

`engine::table_repair` runs the step functions on the fault-injecting file system: 160 seeded rounds of damage with commits between all steps, a power loss at each I/O step, and a flip in each block of the hidden tables.
Four planted bugs tried them. Omitting the tombstones, the mark or the scan of single records failed at once. A `min_version` above 0 passed all 160 rounds, because small runs merge before the next lookup, and got a test of its own.

## In the simulation

The mode `repairs` runs each of five workloads. It flips bits in the table files of all nodes but one, beside crashes, partitions, full disks and promotions, and plants a crash in the node or its peer at any step
of a repair. Every read is compared with the model, and every file must be intact at the end. 400 seeds flipped 18,479 bits and completed 8,008 repairs.

It found [two wrong rows](bug-repair-keeps-unstable-fold.md) that 160 directed rounds had missed, and a missing wake-up: a boundary finishes the queued inserts, but did not wake the stage that publishes them.
So "the comparison needs no theory of what was lost" was wrong. The seeds of the tests catch all four planted bugs, `scripts/mutation-tests/repair-*.patch`.

The first oracle took a file's name and checksum as its identity, and failed when a re-seed brought the intact twin of a damaged file. It now verifies the file.
