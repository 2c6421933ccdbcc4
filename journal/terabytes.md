# Work that grew with the store

A review projected 14 to 45 hours for a cold `verify` of 2 TB, and found other work that one thread or a fixed limit bounded.

## The digest

It read 4 KiB at a time, on one thread, into one running hash.

| Option | Result |
|---|---|
| Hash fixed key ranges, and hash those hashes | Not built. Nodes would have to agree on the ranges, and their files differ |
| **Sum the hashes of the rows** | Chosen. Each node divides a table where it likes, and `verify` searches for the keys that differ with the same sums |

A sum does not resist an attacker, and neither did XXH3. Every digest changed, so `verify` compares only nodes of one release.
A cold digest of 312 MB went from 17 s and 76,000 reads to 0.85 s and 2,500.

An export only got read-ahead: from 30 to 37 s down to 12 s. It still pages through one connection, so 2 TB would take about a day.

## Filters after an import

A file got the small filter of prefixes only if its suffixes followed its versions, and an import gives all rows one version.
Now it also suffices that the keys of most prefixes span a small part of all suffixes.
The review's script shows 0.28 pinned bytes per event before and after an export and import. It showed 0.30 and 1.96.

## Merges

| Option | Result |
|---|---|
| Independent merges of key ranges | Not built. The manifest records one position for each merge |
| **One step writes several files, each on a thread** | Chosen. The manifest and the recovery stay as they are |

The split keys come from the longest input, and the indexes of the others check them. If that fails, the step uses one thread.
A first test expected 40% fewer steps with four threads, and got 27%: in files of 64 KiB, ranges round down to whole pages, and all inputs cross into a new file at once.
It now checks the share of bytes that long steps write. The gain in time has not been measured.

## 200,000 files

At most 16,384 files stayed open, because each could take a memory mapping. The mappings now have their own limit.
Listing the files twice a second would take a third of a core, so the interval grows with their number.

## The manifest

Each checkpoint and merge step wrote it whole: 9.6 MB and 39 ms at that count, with keys of 13 bytes. That is 7% of a merge step. Worse, it was the one bulk write that reached the device at once, and so did the discard of its predecessor.

| Option | Result |
|---|---|
| Pace its write | Not built. Its lock would be held for 0.1 s or more, and the old file cannot be shrunk gradually, because it may have another link |
| Longer files in large stores | Not built. A file's filter is built in memory, and a repair copies whole files |
| A log of changes | Not built. Its torn tail would need a witness to be told from damage |
| **A delta of an earlier whole manifest, replaced atomically as before** | Chosen. 29 kB and 5.4 ms |

One base file suffices, because it is replaced only after a whole manifest is durable. That writes the list twice, in 80 ms, once per 4,000 new files.
A store below 250 GB, also one with thousands of small tables, a seed and a backup have the same manifest as before. What remains of the 5.4 ms is a pass over the files' pointers.

[Scaling](../docs/scaling.md#terabytes-of-sparse-files) has the figures.
