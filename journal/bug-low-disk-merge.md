# A merge used up the disk reserve, and a range delete then freed nothing

**Found by** an independent tester (a model).

**Symptom.** A node filled its disk until it refused writes. After a `DELETERANGE` of all rows it kept 2.5 GB of files, and refused writes, also after a restart.

**Cause.** A low disk makes compaction as eager as on an idle node. The merge that this started needed one file of space per input, which exceeded the reserve.
Its partial output stayed, and the runs of an unfinished merge took part in no other, so the newer range tombstone never reached them.

**Fix.** Three parts, in `crates/store/src/compaction`:

- A merge starts, and continues, only if the free space suffices (`space.rs`). One that waits causes no back-pressure, which would hold up the deletion that it waits for.
- Files that newer range tombstones cover, and expired ones, are removed unread, also from an unfinished merge. That needs only the space of a manifest.
- On a low disk, single files are rewritten without their deleted or already merged entries (`reclaim.rs`).

**Tests.** The six of `low_disk` in the store, which all failed with `ENOSPC` before. Further seeds of the store's two random models run with a disk that always counts as low.

**Rejected.** The first two parts alone: with random keys and runs of one file, a range delete of half the keys covers no whole file.
Abandoning an unfinished merge: its inputs have already released files.

**Cost.** A nearly full disk has more runs, and writes up to seven bytes for each that it frees. A range delete of less than an eighth of each file frees nothing until a merge fits.
In a run of over 64 files, a partly deleted file can lack a sampled key, and then waits for a merge too.
