# Making a backup's cost follow the changes

Two reviews (by models) measured what grew with a backup's age or the database's size, and what failed on ordinary S3 accounts.

| Finding | Evidence |
|---|---|
| Each start, audit and restore listed every log object, and there is one per second | A year projected to 53 minutes and 13 GB |
| Each single backup read the whole database | An unchanged one uploaded 92 kB and read 15.4 GB |
| A restart of the source moved the backup to another node | 100% of the table files were uploaded again |
| An idle backup renewed its lease every 2 s | 86,400 billed requests a day |
| Retention removed the objects of a running restore | Exit status 3 on an intact repository |
| Without `s3:DeleteObject`, only the first backup succeeded | Removing the previous lease was fatal |

## Listing

The `audit` object stores the first LSN that the end needs, and the next start, audit or restore of the end lists from there. The partial listing decides only if its path
leads to the newest upload; a lossy promotion or a lost object falls back to the full one. A fixed distance of 700,000 LSNs, the most that one object can hold, would need no record,
but spans eight days at one commit a second.

Table files are named by checksum, so their listing has no such offset. It is streamed through the names of one manifest, and runs beside the archiving of the log.
A request per needed file was the alternative. It is cheaper only while the repository has over 1,000 files per needed one, and was not built.

A one-row database with synthetic old log objects on tmpfs; one run each on a busy machine, the new code as a debug build. The time is that until `head` first changes, which takes at least 2 s.

| Old objects | Before | After |
|--:|---|---|
| 100,000 | 3.4 s, 56 MiB | 2.3 s, 29 MiB |
| 1,000,000 | 16.3 s, 373 MiB | 4.8 s, 55 MiB |

What still grows is the walk of a local directory, which cannot start at a name. S3 can. `restore --list`, `--lsn` and `--time`, and a backup with retention, still list everything (12 s for a million).

## Merging

Merging bounds that number at low rates: in a test with 2,000 small objects, 31 remained, and an audit listed 68 keys. At 16 MiB of log per second there is nothing to merge, which is why the offset is needed too.

A path through the log leads only to earlier uploads, so a merged object with a new upload id would be unreachable from its successors. It takes the id of its last part.
An object whose commit time is ahead of its upload is not merged, as the new upload time would hide that from `restore --time`.
A restore that misses an object lists again and continues, and one whose planning fails plans once more, so merges need no pin, and do not disturb a restore with read-only access.

## The rolling audit

The record holds a hash of the name and modification time of each verified object. That hash also selects the object's moment in each period, so the reads spread evenly without a time per object.
Reading whatever is older than the period would read a whole first checkpoint in one hour, each period. The default of 30 days makes a nightly backup read 3.3% of the database; 7 days would make it 14%.
The price: damage that keeps an object's length and time is found within that period, not by the next run.

## The idle lease

| Option | Verdict |
|---|---|
| Renew less often | A killed backup's successor would wait that long |
| Release the lease while idle | A backup from cron would displace the continuous one |
| Renew through the reports to the node | Chosen. They are free, and a second backup asks its nodes while it watches the repository |

If the second backup cannot reach that node, it takes over, which is safe for the data. The first version still sent 20 requests in 20 s with `--log-interval 1h`: it had nothing to report until its first upload.

## Pins

A restore writes a pin before it lists, and retention reads the pins after it has listed, so one of them sees the other. Once planned, the pin is raised to the chosen checkpoint; otherwise overlapping restores would stop retention for good.
Planning again after a removal was rejected: a restore that takes longer than the retention would never end.

## Credentials

`object_store` renews web identity, container and instance credentials. It has no shared credentials file, which is the only way to give a running process new keys, so that is read with `configparser`.
The instance endpoint is used only if it is named: the library would otherwise send a request to a link-local address whenever a variable is mistyped.
S3 reports an expired token as status 400, which the library does not tell from other errors, so the backup looks for the code in the text. Web identity needs HTTPS, and has no test.

## A year of history

`benchmarks/scale/backup-history.py` mocks a bucket with one log object per second and one checkpoint per hour, and 100 ms per page of a listing.

| History | First upload | First audit | Memory | Names listed |
|---|--:|--:|--:|--:|
| 36 days | 1.5 s | 2.1 s | 20 MiB | 2,611 |
| 365 days | 2.3 s | 4.7 s | 21 MiB | 26,313 |
| 365 days with `--keep-time 365d`, before | | Not within 30 s; 53 minutes projected | | |
| The same, now | 2.5 s | 5.8 s | 21 MiB | 35,077 |

With a retention, each hourly audit had listed all objects and read every kept manifest. A removal now waits until the retention is exceeded by 1/32, which the names of the checkpoints show.
For a year that is one full pass in 11 days, and it still takes 400 bytes per object. Listing only the old end would bound that too, but after a lossy promotion only the whole path tells which checkpoints are usable.

## Three tests that failed under load

| Test | Cause |
|---|---|
| `checkpoint_waits_for_the_restart_of_its_source...` | A node merges its small runs after `DB.CHECKPOINT` has returned. The first backup took the two runs, and the next uploaded their merge: a later failure showed `new_bytes=213046`, both runs' rows. It now waits for the merge |
| `second_backup_of_an_unchanged_database...` | By inference the same: the one table that was read is a merge's new file. The benchmark of a second backup met this too, and read 260% until it waited |
| `single_backup_from_cut_off_follower...` | By inference, not reproduced: `kill` returns before SIGSTOP has stopped any thread, so the primary could still confirm the follower. The harness now waits for the stop, in all tests |
