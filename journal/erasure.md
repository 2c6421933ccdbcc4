# Erasing a value by a deadline

In a trial as a new user, a deleted recipient was still in the feed and in a table file after three checkpoints. Nobody could say when it would be gone: one tombstone never makes a merge due, and an idle node never fills a log segment.

## Where a value lives

Each of these would have outlived a plain "merge all runs".

| Copy | Why it stays | Handling |
|---|---|---|
| A file that overlaps no other | A merge moves it unread, with its dictionary and dropped columns | A purge moves no file, and trains new symbols |
| Spare table files | A busy node keeps them for reuse. A new file in such space has the old bytes until it is finished | No spares during a purge, which ends only when every older file is listed or removed |
| Files that a snapshot or a backup holds | | The same condition |
| `manifest.base` | It has sampled keys, and an index's keys are values | Removed at the end |
| Stale index entries | A sweep only samples rows that are not in memory | A new accuracy forces one complete sweep. At first each purge restarted that sweep, so one purge a second let none of them end (a tester found it); now a running sweep ends for the earlier commands. Dropping them locally would have given the nodes different entries |
| Returned values of commit ids | Ids age only while commits are acknowledged, so never on an idle database | The purge waits for their expiry. `waybill purge` sends empty commits; the server sending them would have weakened the promise to clients that are cut off. At first each later purge moved that wait, so purges within the retention of each other never ended (a tester found it). Now they form batches. Serving each command as soon as its ids expire would rewrite all returned values 64 times per retention |
| Dropped columns | No merge filters them | The purge does. An open import could bring their values back, so the command waits for older imports |
| A repair from a peer that has not purged | It copies whole stored rows | The repair removes dropped columns from them. At first it kept those that an open import might `FILL`, until [such a drop was refused](bug-feed-hides-fill-of-dropped-column.md). I also expected returned values to come back and wrote a filter, but its test passed without it: a lost range lies within a file's keys, and the purged ones are all lower |
| Recycled log segments | The old frames stay behind the new ones | No recycling with `--log-max-age` |

The cache's warm-up lists are only in memory. One guess was wrong: that the checkpoints of an idle database keep replacing each other, so that none becomes older than `--keep-time`. I changed the retention for it,
found that no test failed without the change, and took it back. A backup does not upload an identical checkpoint again.

## Where the progress is

| Option | Verdict |
|---|---|
| A request to each node | Misses a node that is down, and one that is seeded from unpurged files |
| A logged command, and its prefix in the catalog | The catalog is the same on all nodes, so the prefix, which may be a name, would stay for good |
| A mark on each run | A new manifest version |
| A logged command, and a list of unfinished purges in the node's checkpoint (chosen) | The list travels with exactly the files that need it. The store keeps nothing durable, so a restart repeats the merge |

## A prefix

Keeping "files that do not overlap the prefix" in a whole merge saves nothing when the writes are scattered. Filtering each file by itself is not enough either, because an update is a patch on the old row.
So one step folds the prefix of all runs into a new run, and rewrites one file per run without it.

## The age of the log

The retention's samples restart with the process, so a node that restarts daily would never reach 30 days. The bound therefore also uses the commit times in the frames. A wrong clock can then only remove log that recovery does not need.
Removing the open segment as soon as its first frame is old would also take the newest frame from followers, so segments are closed at 1/16 of the age, and removed at 7/8.

## Under load

Three nodes ran the ledger load, with `--log-max-age 30s`, ids of 20 s, and a backup with `--keep-time 40s` and a checkpoint every 5 s. A value was in an indexed column and in a commit id's returned values, and was deleted by a
`DELETERANGE`. Before, it was in 23 files, among them four manifests in the repository, as the sampled key of an index. The primary was killed during the purge, which ended after 18 s. At the deadline, 57 s later, no file had it.

For one run, replay in the simulation added a purge at every 23rd LSN, with and without a prefix, and a third of the seeds had a maximum age. 460 seeds of five modes found no violation; two of those modes alone
finished 16,000 purges and removed 3,600 segments by age. That is not in the simulation for good, because its nested steps cannot wait for the locks that a purge takes.
