# Seeds and restores that resume

A review killed a follower at 80% of a seed, and it started again at byte 0: up to 6 hours at 2 TB. A failed restore discarded everything too.
The space check ignored the spool, so a disk that filled late threw the copy away and repeated it for ever.

## What to trust after a crash

| Option | Result |
|---|---|
| Verify every kept file again | Not built for seeds: it reads terabytes to save a download of the same size |
| A progress file | Not built: one more format, which must agree with the files after any crash |
| Only whole files | Not enough. A file has up to 128 MiB, so a store of 1 GB would lose up to 13% |
| **The name says it:** `NAME.CHECKSUM.partial` until a file is synced and verified | Chosen. A footer proves that a named file is the one that the manifest lists, and a partial one continues at its length |

A power loss can leave holes in a partial file. Its verification then fails, and it is copied again without blaming the source.
At first that counted as a failed copy, with a back-off that doubled up to 40 s. An attempt ends at its first damaged file, so after a few power losses `columns` seed 32500008001 was still copying two minutes later. Now the next attempt starts at once.
A restore that had begun to replay verifies its kept files in full, because the store overwrites obsolete files in place.

Seeds and restores share this code.

## The spool

Its final size is the log rate times the duration of the copy, and neither is known at the start. A projection would only tell early that the seed cannot finish.
With files that outlive an attempt it can: when the spool reaches the space of the missing files, it is dropped, and the next attempt starts from a newer checkpoint
that shares most files. So the spool needs only the log of one attempt.

## A damaged file of the source

The follower used to halt until its restart, so that no re-seed would hide the damage. That reason holds for the log only.
A table file now [heals](online-repair.md) within seconds, so the follower keeps its files and tries again.

A range request to `rclone serve s3` was answered with status 200, which the client refuses. So after any error, a resumed file is fetched whole once.

## Starting from the repository

Beyond the retention, an outage still cost a copy although a continuous backup held the missed log.

| Option | Result |
|---|---|
| The running follower switches to the archive when its upstream offers a seed | Built [later](seed-alternatives.md), beside this step. We feared that it puts object storage into the follower's state machine and its simulation |
| **A step before the node starts** | Chosen. It appends archived frames as an upstream would, and the ordinary handshake then judges the result |

The step covers a machine that was down, which is the usual long outage, and an empty follower. It does not cover a running follower that was cut off for longer than the retention.
The node neither answers nor votes meanwhile, so the step is skipped when the upstream is absent: an election may need this node.
