# Backup, restore and repair

## The problem

A backup must be online, incremental and restorable to any LSN, and a repair must never shorten a
primary's history. Both need what a seed already moves: a pinned checkpoint, and frames from the oldest
import that is open in it. The options below were compared by reasoning; only the chosen ones were built.

## How the data leaves the node

| Option | Verdict |
|---|---|
| The server uploads | Puts an HTTP client, credentials and a slow dependency into every node |
| Copy the files of the data directory | Segments are recycled during a copy, and it needs the node's disk |
| Be an ordinary follower | The primary would remember it and wait for it at each start, list it, and refuse service if an old backup looked "ahead" |
| **The follower's protocol with its own purpose, `Copy`** | One more admission function. The node concludes nothing from a copy |

A follower that stops reading for 10 s is disconnected. A backup does that whenever four uploads are
running, so a copy is judged by its reports alone, which a separate task keeps sending.

## The repository

- **Table files are named by checksum and length.** `000000000007.sst` is a different file on each node and
  after each re-seed.
- **Each file is spooled and verified before its upload.** The node sends files as stored. Streaming them
  through would save a local write, but damage under the intact file's name would be shared by all later
  checkpoints.
- **A `head` object.** Without it, losing the last log object turns "restore
  everything" into a silent restore of less.
- **The log is traced backwards.** A crash between an object and the head leaves overlapping objects, and a
  lossy promotion leaves two successors of one frame. Forwards needs a search; backwards there is one path,
  provided that no object spans an LSN jump.
- **Only frames at or below the quorum LSN are archived.** Later ones can be replaced without a jump.

A mistake, found by reading before it was landed: `--keep-checkpoints` kept the checkpoints with the
highest LSNs. After a lossy promotion the highest belongs to the discarded history, so keeping one removed
the only checkpoint that led to the head. Those on the head's path now rank first, and
`backup_continues_after_promotion_that_discards_archived_commits` covers it.

## One writer, and late requests

The first version only documented "one writer at a time". Two overlapping runs with `--keep-checkpoints 1` left a
repository that did not restore in 12 of 24 rounds, and both exited with 0: each removed the tables that the other had
uploaded or skipped. The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| `flock` for a directory, a conditional put for S3 | Two mechanisms, and not every S3 service has conditional puts. A killed holder needs a timeout, and after it a paused holder's `DELETE` still arrives: it cannot be made conditional on another key |
| The newest writer always wins | No timeout, but two supervised backups displace each other for ever, and a job that overruns its schedule never ends |
| One head per writer | Makes a late head harmless, but the head must then follow each log object, or the loss bound grows |
| **A lease from listings, and requests that are harmless when late** | The timeout only decides who may try. It costs 6 s after a kill, and one listing and one put every 2 s |

Three changes make late requests harmless:

- **No name is used twice,** so a late `DELETE` cannot hit an object that was uploaded again.
- **A removal is announced, and then the lease is checked.** A successor writes its lease, and then reads the announcements. One
  of them sees the other. The first draft let the successor complete an announced removal at its start. That is wrong: a displaced
  writer can announce from an old listing, fail its check and be killed, and the next writer would remove live tables.
- **The end of the backup comes from the listing,** and `head` is only a lower bound. That also let the head drop from one write per
  log object to one every 2 s.

Releasing a lease by deleting it was also wrong: a predecessor that was paused just before a renewal would become the newest again.

## Trusting the repository

A backup used to continue from `head` without looking at anything else. After a lifecycle rule had expired old log objects, it
exited with 0 and the restore with 3. It now ends with the restore's own planner. Reading every object back would cost 2 TB
of downloads per hourly checkpoint, so lengths are in the names, and only objects with a new modification time and a
64 MiB sample are read. Bit rot that keeps the time is the remaining case; the sample finds it only eventually.

Behind a gap there is no checksum to compare, and a forked copy of the database was accepted. The epoch of the last archived
frame must now be the node's epoch at that LSN.

## Stale nodes

`is_serving` is true on a follower that has lost its upstream and on a deposed primary. Polling `lag_ms` would need a second
connection and a limit, and any limit above zero can miss a commit. The stream's marks are exact: a mark that is later than the
connection's start bounds every commit acknowledged before it. Staleness is measured on the node's clock, so a slow upload
does not count against the node. A primary that has lost its followers cannot be told from a deposed one, and that is when a
backup matters most. So the backup stores its data, and then fails.

## Times

One commit stamped a day ahead made `--time` restore 0 of the next 1,000 commits. Refusing when a later commit has an earlier
time covers only that case. A step forward that is never corrected leaves the times in order, and so does a time after a
step back. The first shows against the uptime in each commit and against the object's upload time, and the second against the
running maximum. Making the primary's times monotonic was rejected: one bad stamp would hold all later ones a day ahead.
A clock that is wrong by a constant leaves no trace if it is behind, or ahead by less than the wait for the upload.

## A restored history

| Option | Verdict |
|---|---|
| Same database id, higher term | A trial restore that an old node contacts could fence the production primary. The backup also does not know the current term |
| Jump by 2^40 from the end of the backup, as a promotion does | Two restores of one backup get the same LSNs, and so does a promotion that the backup never saw |
| Record each restore in the repository | Needs write access on the worst day, and misses copies of the repository |
| **New database id, and a jump to the Unix time in microseconds** | Old nodes see a foreign database. The clock gains 10^6 LSNs a second, more than the 400,000 frames that we design for, and stays below 2^53 until 2255 |

The id can change because only the first checksum of a log derives from it, and a restored log starts from
a stored position. The limit: a restored history that has had a lossy promotion is 12.7 days ahead of the
clock, so a second restore of the *first* repository within that time can fall inside its LSNs.

## Repair

| Option | Verdict |
|---|---|
| Patch the damaged bytes in place | Nodes pad their groups differently, so offsets differ. It also destroys the evidence |
| Replace the damaged segment with another node's frames | Fails if the damage is in the last segment and the followers lag, although the node's own later frames are intact |
| **Rewrite the log from own frames, fetch only where they end, and search for the next own frame** | One loop covers flipped bits, lost headers and missing segments. It costs a copy of the log |

The witness holds a running checksum, so reaching it proves the whole log, and the other node needs no
trust. The switch is the seed's, plus one directory whose existence tells it to keep the old files. Moving
them aside before the commit point would leave a crashed repair without its witness.

## Measurements

Release build, repository on the same disk, one primary and one follower. The 32-core machine had a load
average of 46 from other work, so wall times are noisy, and the effect on commit latency was not measured.

| Operation | Wall time | CPU time | Peak memory |
|---|---|---|---|
| Continuous backup during 16 s at 40,000 commits/s and a 200 MB import: 551 MB of log, 523 MB of tables | kept up | 3.0 s | 162 MB |
| First backup, 440 MB of tables and 15 MB of log | 0.99, 0.75, 0.76 s | 1.8, 0.7, 0.9 s | 218 MB |
| Restore of that state; its digest equalled the primary's | 2.9, 2.7, 3.1 s | 4.6, 4.3, 4.7 s | 158 MB |
| Repair of one frame, verifying up to 675 MB of tables and rewriting a 654 MB log directory | 4.0 s | 1.0 s | 114 MB |

Incremental checkpoints save little on a young database: compaction had rewritten most of it between two
checkpoints 8 s apart (115 MB, then 408 MB). What they save on a large one was not measured.
