# Reading the past from a backup

A trial as a new user (by a model) needed a whole restore and a second server to read one row as it was, and `tail` could not read the log that the backup already held.

## `tail --repository`

| Option | Verdict |
|---|---|
| Restore the log into a temporary node, and run the usual `tail` | Needs disk for the whole range, which is terabytes for a month |
| Decode the objects as they arrive (chosen) | The feed's decoder needed only frames and a catalog. A scan one object ahead applies the schema changes to the catalog of the preceding checkpoint |

An import is read when its commit is reached, by a second download, so open and aborted ones cost no memory. The pages go through the server's encoder and the client's decoder. That costs a copy, and makes
the lines equal to a node's by construction; the test compares them byte for byte. 67 MB of log became 801,172 lines in 0.8 s, and 0.16 s with a filter that matched none.

## `export --repository`

Replay reads no row, so a checkpoint without some files still replays to the right rows for the remaining keys. The export restores such a checkpoint and reads it through a temporary node, which keeps all its formats.

| Version | Fetched for one row, besides the log |
|---|---|
| Only the files whose key range has the prefix | 1,037 of 1,804 MB (57%). The wrong guess was that few files would remain: under load and imports, each of 17 runs had one |
| Range requests for the index and the blocks, copied into small files (chosen) | 25 kB of 6,674 MB, in another database with two such files. With its 67 MB of log that is 1% of a restore |

The log since the checkpoint is now the cost, and `--checkpoint-interval` bounds it. The target was 5% of a restore. With 10.37 GB of table files in ten overlapping imports, and the bytes counted by `strace`:

| Log since the checkpoint | Fetched | Of a restore |
|---|--:|--:|
| None | 53 kB | 0.0005% |
| 0.91 GB: a preload and 20 s at 40,000 commits/s | 0.91 GB | **8.1%** |
| 1.42 GB: 20 s more | 1.43 GB | **12.1%** |

So the target holds only while that log is below a nineteenth of the table files. Late in the default hour at that rate, this database would need 90% of a restore's bytes, and only one of 1.7 TB would meet the target. Two remedies were not built:

- A checkpoint whenever the log reaches 4% of the table files. Here that is one every 16 s. As a default it would upload nearly every intermediate run, and shrink what `--keep-checkpoints` covers from hours to minutes. As an option it equals a short interval.
- A filter of the keys of each log object, about 2% of its size. A filter answers for whole keys and not for a prefix, and replay needs every frame for the running checksum, so skipped objects would need a second replayer.

rclone's S3 server answers a
range request with status 200, so the export falls back on whole files, as a resumed restore does.

## Encryption

An `ObjectStore` wrapper would have covered every call. But a multipart upload does not tell it which part is the last, and S3 refuses a short part before a trailer. The repository knows each length, so it encrypts there.
Blocks carry their own nonce and no object has a header, which keeps parts equal and ranges trivial, for 44 bytes per 64 KiB. A marker object could be lost, and would then block a restore. So each block names its key,
and only `head` and `database` turn a mismatch into "wrong key"; elsewhere it is damage, which the audit repairs.

With 6.7 GB on tmpfs, one run each: a backup took 14.9 s plain and 19.7 s encrypted, and a restore 2.6 and 4.5 s.

`undo` has [its own entry](undo.md).
