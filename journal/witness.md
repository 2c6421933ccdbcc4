# Telling a torn tail from corruption

## Problem

A torn unsynced tail must be trimmed, and a bad checksum in synced history must halt. For the last group, the two can be the same bytes: a sector that never arrived in a zeroed file, and a sector that was acknowledged and later zeroed. No reading of the segment can separate them, so the evidence has to be written after the sync, somewhere else.

## Options

| Option | Syncs before an acknowledgement | What it misreads |
|---|---|---|
| Stop at the first bad frame | 1 | Any damage discards all later commits |
| Halt at any bad frame | 1 | An ordinary power loss stops the node |
| Later groups name the synced position | 1 | Damage to the last group; a log cut or zeroed at any point; a deleted newest segment |
| A checksum in each sector (a tear leaves whole old sectors, a flip leaves a bad one) | 1 | A zeroed sector in the last group, a cut log and a deleted segment pass as torn. A write torn inside a sector halts. It also needs known old contents, which costs zero-filling or a generation in each sector |
| A trailing witness, synced after the acknowledgement | 1 | Everything that the first row misreads, for the groups acknowledged since the last witness. Those are the groups that a crash exposes |
| **A witness before the acknowledgement** | 2 | A rollback of the whole disk |

The last row is the only one that keeps the promise against every single fault, so the question was its price. Of the one-sync options, the trailing witness and [sector checksums](#sector-checksums) were built. The best case of the others is "no witness", which ignores their own extra work.

## Cost

`sync_strategies` (see `log-io.md` for the method), five nodes on one disk, allocated segments. The figure is the median latency of a group in ms, from the arrival of its oldest byte, for three alternating runs of 1 s. Other jobs kept the load average at 7 to 37 on 32 cores, so the figures are noisy.

| | 5 × 25 MB/s | 5 × 250 MB/s |
|---|---|---|
| No witness | 1.7, 1.3, 1.3 | 5.1, 3.1, 3.3 |
| Witness on a second thread, overlapped with the next group | 2.9, 2.6, 3.3 | 4.7, 5.1, 5.7 |
| Witness on the writer's thread | 2.9, 2.5, 2.4 | 4.1, 5.3, 5.7 |

The witness costs 1 to 2 ms here. With a single node at 250 MB/s it cost less: 0.9, 0.9, 0.9 ms without it, 1.2, 1.1, 1.6 ms overlapped, and 1.6, 1.9, 1.3 ms serial (measured before the huge page change).

Wrong guess: overlapping was expected to hide most of the second sync. It helps one node. With five nodes it gains nothing measurable, apparently because this virtual disk serves one request at a time and overlapping only adds requests. `WitnessWriter::record` takes any number of groups and can run on either thread, so a caller can choose. Having followers sync less often gains more (`log-io.md`).

### In the server

Five nodes, 300 connections with one commit in flight each, alternating, on a host whose disk seemed to stall in all but the last two runs
(140 and 135). The trailing witness is `scripts/mutation-tests/publish-before-witness.patch`, and the fault suite fails with it. "No witness" is 14b7e59, removed in 00f856b.

| | Thousand commits/s | Commit p50, ms |
|---|---|---|
| **A witness before the acknowledgement** | 94, 101, 98 | 2.47, 2.38, 2.42 |
| A trailing witness | 99, 99, 140 | 2.34, 2.28, 1.95 |
| No witness | 109, 108, 135 | 2.14, 2.10, 1.97 |

So the promise costs about a tenth of this rate. Writing the witness on the writer's thread was slower than overlapping it: 117 against
132 thousand commits/s without the followers' disk traffic (one run each). A request's time is mostly wake-ups, which do overlap.

## Sector checksums

Built in 8cbab80, and kept as a strategy of the example, which `2bc7889` has. Each 512-byte sector ends in the offset and the length of its group, and a checksum.
Recovery halts at a sector that is neither valid nor zero, or if a later group follows an incomplete one. Otherwise it trims the incomplete group.

```sh
cargo run --release -p waybill-wal --example sync_strategies -- DIRECTORY --witness sector-checksums
cargo run --release -p waybill-wal --example sync_strategies -- --show-faults
```

Median latency of a group in ms, for three alternating runs of 1 s on an otherwise idle VM:

| | 1 × 250 MB/s | 5 × 25 MB/s | 5 × 250 MB/s |
|---|---|---|---|
| No witness | 0.87, 0.85, 0.94 | 1.1, 1.2, 1.9 | 4.9, 2.6, 4.4 |
| Sector checksums | 0.77, 1.08, 0.99 | 1.3, 1.2, 1.4 | 4.5, 3.7, 5.8 |
| **A witness, overlapped** | 1.20, 1.37, 1.36 | 3.0, 2.1, 2.7 | 11.3, 5.5, 8.9 |

They write 3% more bytes, and are about as fast as no protection. That saves 0.4 ms on one node, and half of the latency when five share the disk.
It is their best case: the example writes the trailers in place, whereas a real writer would also copy the frames around them, and recycled segments would need a generation.

Each fault was then applied at every position of a log of four groups of 4 KiB:

| Fault | Cases | Loses acknowledged commits silently | Halts without need |
|---|--:|--:|--:|
| Power loss: any subset of the last group's sectors is missing | 256 | 0 | 0 |
| Power loss: the last write ends at any byte | 4,096 | 0 | 4,088 |
| One bit is flipped | 131,072 | 0 | 0 |
| One sector is zeroed | 32 | 8 | 0 |
| The write of one group is lost | 4 | 1 | 0 |
| The log is zeroed from any sector on | 32 | 32 | 0 |
| The log is truncated at any sector | 32 | 32 | 0 |

So they find every flipped bit, but not missing data at the end of the log, however much is missing. And on a disk that tears within a sector, nearly every
torn write stops the node. Both break a promise, so the witness stays.

## Faults of the witness itself

| Fault | Why it is safe |
|---|---|
| A torn write | The other block holds the last acknowledged value. The torn value was not yet acknowledged |
| A flipped bit in the newer block | Its second copy is in another sector. With one copy, the flip would silently lower the witness and leave the last group unprotected |
| The newer block is zeroed | [Halt](bug-damaged-witness-block-hides-damage.md). A torn write leaves a valid record in its block |
| Missing, wrong length, or no valid copy | Halt. The file is created by an atomic rename, so no crash produces this |
| An old or foreign witness | It holds the database id and the running checksum, not only an LSN. A mismatch halts, and so does a value below the start of replay |
| A failed sync | The writer refuses further work. See below |

After a failed sync and a restart, block A can read as n while the disk still holds n − 2 there, and block B holds the acknowledged n − 1. The natural next step, writing the "older" block B, is wrong: if that write tears, the durable witness falls to n − 2. So recovery never writes a block in place. It replaces the file by a rename, with the value in both blocks, which also repairs damaged copies. Trusting the unsynced n is safe, because it was written only after its group was synced.

## Consequences for recovery

- The valid frames above the witness may exist only in the page cache, and after a failed sync another sync does not write them. Recovery writes them again, syncs, verifies them again, and then witnesses them.
- The rest of the segment is erased by truncating the file, and later segments are removed, never recycled. Otherwise a follower that receives the same frames again would make the valid frames beyond the trim reappear.
- Garbage in the padding of the last witnessed block cannot be erased without rewriting a synced block. So the first write after recovery starts a new segment, whose header marks where the old one ends.
- A recycled segment always has invalid bytes after its end. To avoid reporting a trim at every clean start, its header carries a flag, and only a frame header with a higher LSN then counts as a torn write. The flag affects the report, never the choice between starting and halting.

## Do the tests detect bugs?

Eleven bugs were planted, one at a time: each sync of the writer, the witness, recovery and truncation removed; no rewrite of the tail; no erasure; one witness block instead of two; truncation reported as corruption. Nine failed between 1 and 13 tests. Two passed:

- One witness block. The simulated disk never destroys the old contents of a sector that it does not write, so two copies in one block always survived. A test now overwrites the whole block that a write touched.
- No directory sync after the repair. It was redundant, because replacing the witness syncs the same directory before anything is served. It was removed.
