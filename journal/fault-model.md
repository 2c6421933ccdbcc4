# The fault model

## Problem

Killing a process tests nothing about durability, because the page cache survives. We need a disk that
loses everything that the contract in `waybill-vfs` lets it lose, replays from a seed, is cheap enough
for millions of crashes, and also runs under the unmodified binary.

`crates/faultfs` is one in-memory model with two thin interfaces, the `FileSystem` trait and FUSE. Both
call the same operations on inodes, so a fault cannot exist in only one of them. Only the chosen designs
were built. The other options were rejected by the reasoning given, or tried as the mutations listed below.

## File contents

| Option | Verdict |
|---|---|
| Cut each file back to its synced length | Never reorders writes or loses an overwrite, and the log overwrites prepared segments. |
| Keep the old or the newest version of each dirty page | Misses intermediate versions and the 512-byte sector. |
| Keep a list of unsynced changes with page after-images | Chosen. A sync replays a prefix of the list; a power loss replays a subset of its sectors. |

- Lengths survive independently of sectors, so an append can leave zeros. The last write to each file may end at any byte.
- A sync covers only the changes made before it began, even if it was held while more arrived.
- A failed sync turns its pending writes into pure length changes. The pages stay readable, a later sync
  succeeds, and the device never gets them. Writing any byte of a page makes all of it dirty again, as on Linux.
- With one fair coin per sector, 100 sectors would all survive with probability 2^-100. So 1 loss in 8 keeps
  nothing, 1 in 8 keeps everything, and the others draw a probability from 0 to 1 for each file's sectors,
  each file's length, and the directory changes.

## Directories

Restoring each directory on its own would duplicate or lose a file that was renamed between two of them.
Keeping a prefix of all changes, as a journal does, would hide a missing sync between two changes. We keep
any subset of whole changes, with three dependencies. Each prevents an outcome that no program could guard against:

| A change survives only with | Otherwise |
|---|---|
| Earlier changes to the same name | `current -> old` is lost, `new -> current` survives, and the old directory is gone |
| Earlier changes inside a directory that it removes | A file that was moved out vanishes with the directory |
| Earlier moves of directories to another parent, if it is one | Two directories contain each other and are unreachable |

This is weaker than ext4 on purpose. Syncing a file or directory does not sync its own entry, and a file that
is moved into a directory whose entry is unsynced can vanish with it. Syncing either directory of a rename
makes the whole rename durable.

## Cost of a crash

The first guess was that copy-on-write pages are enough. They were not: the page maps were still copied, with
an entry for every zero page, and log segments are mostly zeros. The table shows an 8 KiB write plus a power
loss on 8 files of 1 MiB, each 7/8 zeros, in three alternating runs.

| Version | µs per crash |
|---|---|
| Shared pages | 65.6, 59.1, 53.1 |
| Also no map entries for zero pages | 14.6, 15.7, 15.3 |
| Also share files that have no unsynced changes | 3.6, 4.8, 4.6 |

A file whose sync failed has no unsynced changes but still differs from the device, so it must not be shared.

## FUSE

- The kernel caches no data, name or attribute. With its page cache on, a flipped bit stayed invisible, and a
  handle from before a power loss could still read. The price is one request per read.
- A power loss mounts a new instance, so no lock or inode carries over. Inode numbers are the file identities:
  a power loss or block-level clone keeps them, and a copy draws a new random range.
- A sync that may block gets its own thread, so that held syncs cannot occupy the four request threads.
- The kernel makes a killed process wait for a request that the server has already read. So an interrupted
  sync is answered with `EINTR` while it stays held. Without that, waiting for a killed process hung.
- Dropping the guard unmounts lazily. `auto_unmount` covers a killed test process; it needs `fusermount3`, in
  version 3.15 or later for a user other than root.

Five mounts at once, each appending synced direct writes; the range covers all mounts in three runs:

| Group | Groups/s per mount | MB/s per mount | p50 | p99 |
|---|---|---|---|---|
| 16 KiB | 2,065 to 3,724 | 34 to 61 | 0.26 to 0.36 ms | 0.5 to 1.8 ms |
| 1 MiB | 296 to 514 | 310 to 539 | 0.8 to 3.1 ms | 4.8 to 11.9 ms |

40,000 commits/s of 500 bytes need 20 MB/s per node, so we did not split the one mutex per disk. All figures are
from `cargo run --release -p waybill-faultfs --features fuse --example measure_faultfs` (deleted; `2bc7889` has it) on a 32-core VM with
a load average of about 10 from other builds, so they are noisy.

## Checking the model

Small scenarios assert the exact set of outcomes over 3,000 seeds, so a missing fault fails like an impossible
one. Random sequences are compared with a plain byte vector and with the operating system's file system.
Six mutations were each caught: removing each of the three dependencies, sharing a file whose sync failed,
enabling the kernel's page cache, and ignoring interrupts (as a hang).

## Not modelled

- Misdirected writes, and damage to synced bytes next to a torn write. A flipped bit is always explicit.
- Eviction of the pages of a failed sync. Every read, also a direct one, sees them until the power loss.
- Holes in the capacity: a file counts with its whole length. Hard links, symbolic links and permissions.
- Through FUSE, cache misses and the alignment of buffer addresses. The kernel also locks an inode during its
  sync, so a held sync blocks writes to that file, or changes and new lookups in that directory.
- Size beyond memory. Every unsynced version of a page costs 4 KiB until the file is synced.
