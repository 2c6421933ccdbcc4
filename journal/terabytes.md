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
The manifest is still written whole: 9.6 MB and 39 ms at that count. A log of changes would be one more format to recover, and is not worth that yet.

[Scaling](../docs/scaling.md#terabytes-of-sparse-files) has the figures.
