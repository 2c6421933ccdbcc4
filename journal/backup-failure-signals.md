# How a backup reports a gap or a stall

Two reviews (by models) found backups that lost data and looked healthy.

- With every upload refused for 30 s, `backup_age_s` never exceeded 12 s. The backup reported when it had *received* the node's frames.
- A backup that continued behind a gap warned, and exited with 0. No metric showed it.

## The age

The backup samples the node's committed LSN whenever the node proves that it is current. A sample counts once that LSN is archived and restorable, and its time is what the report carries.
An idle database therefore stays at an age of 0 without any upload.

The first idea, the age of the oldest frame that waits for its upload, was dropped on paper: a failed upload ends the connection, and the next one receives the same frames as new.

One threshold cannot serve a nightly backup and a continuous one, so the report also has `--log-interval`. A node keeps a report after the backup has moved to another node, so the alerts use the newest of the cluster.

## The gap

| Option | Verdict |
|---|---|
| Exit at once | Rejected: the commits after the gap would be unprotected too, until an operator acts |
| Fail while the repository has any gap | Rejected: without retention that is for ever, and a permanent failure hides the next one |
| Fail only the run that made the gap | Rejected: a killed run hides it, and a continuous backup usually ends that way |
| Record the gap until a run has ended with it | Chosen. The record precedes the manifest that makes the later range usable |

A promotion that discards archived commits is a gap only if the new primary's checkpoint is later than the last common frame.
`--allow-gaps` is for those who run a nightly backup against a log of minutes, and want only snapshots.

## The stall

Each permanent cause once needed its own rule for an exit, and a bug report found the next one: retired addresses, an expired token, a replaced authority.
`--stall-timeout` covers all of them. Any finished upload counts as progress, so the first copy of a large checkpoint is no stall. Its default of 15 minutes is the timeout of one upload request.
