# Renaming and dropping a column

## The problem

A rename took four steps and 11 s in a trial, overwrote 1,143 of 1,211 concurrent corrections, and left the old column for good. With
[stable column ids](catalog.md) the change itself is one record. What remained was everything that holds a name across it.

| Holder of a name | Choice | Rejected |
|---|---|---|
| A commit in flight | It fails if one of its columns has lost its name, and otherwise runs unchanged | Letting it through by id. Its LSN would follow the rename, so no serial order would explain it |
| The feed, which decodes old records | A table remembers its renames and the LSN of each drop, and a page rewinds it to each commit | Names in each record, which every commit would pay for. Today's names, with which a copy would see a column before its rename |
| An open import | Staged rows have ids and stay. Later parts need the new name, and are refused once a name has moved to another column | Refusing the rename while an import is open, which a nightly job would turn into an hour. Binding parts to the names at the import's start, which would silently discard the values for a column that was dropped and added again |
| A snapshot | Its view has its catalog. `READ SCHEMA` reports it | The export's earlier loop, which compared the node's list before and after opening the snapshot |
| Python's cache of columns | Each read of a dataclass with optional fields asks `SCHEMA table UNLESS version` | The earlier rule, to list again if a row with a null is newer than the cache. A drop changes no row, so the field would read as `None` for ever |
| `CHECKCOLUMNS table n` | `SINCE lsn`, which `waybill import` uses | The count alone: a drop and an addition cancel out, and the import would erase the new column |

The history is bounded, because every checkpoint holds it. Behind it the feed answers `TRUNCATED`, and never a wrong name.

## Dropped values

Reads, the feed and the digest skip them. An update removes them from its row, or a dropped value of 3 MiB would have kept a new one out of the 4 MiB that a row may have.
Merges do not purge them yet: that needs a filter in the store, which the digest now allows.

An id is never reused, so dropped columns count toward the 1,024 of a table, as they do in PostgreSQL. An import's merge can add 8 KiB to each column without reading the row,
so that count also bounds the size of a stored row.

## Mistakes of the first version

Both were found by reading, while I wrote the simulation's model and merged the feed's `TYPES` option, and each has a test in a `column_changes.rs`.

- An import's check compared former names only with current ones. A name that had moved to a second column and was gone again passed it.
- A rewound table kept its later columns. If one had the name of a dropped column, the feed gave an old row that later type.
