# Old and cloned disks

## Problem

Release 0.1.0 recognized a copied directory by the inode number and birth time of its `node` file, and a restarted
primary waited 500 ms for its followers. An audit on real file systems showed that both are wrong.

| Experiment | Result |
|---|---|
| A follower starts on a btrfs snapshot of a voter. It syncs a commit while the original is stopped, and is then killed with the primary | The original and the third voter elect a primary without that acknowledged commit, in 2 of 2 runs |
| An old backup of a primary is restored in place with `rsync -a` or `cp -a` | It serves without the later row and reuses its LSN. Its follower halts as forked |

**Wrong guess:** that a copy always gets a new file identity. Snapshots and block-level copies of ext4 and XFS keep it,
`rsync` skips an unchanged file, and `cp` writes into the existing inode. The simulation (655312a) and the history
checker (457eb19) got these faults first, and both failed on that protocol.

## Options

Only the last was built, so the others have arguments and no figures.

| Option | Verdict |
|---|---|
| More file identity: `ctime`, the file system's id, a `node` file that each checkpoint rewrites | Detects more file-level restores, and no block-level rollback |
| A longer wait at the start | Makes durability depend on a timer: a follower can be down for longer |
| Refuse a second connection with the same node id | Misses a clone that runs while its original is stopped, which is the experiment above |
| **Treat every restarted process as possibly old** (de7b2cb) | Chosen. Only a running process certainly remembers its syncs and votes |

## Design

- **Synchronous clusters.** The logged membership names a process id for each voter. A count of voters leaves out one
  whose process it does not name, unless it has all voters. With at most one old or cloned disk, two quorums then share
  a process that remembers, or a node on its own disk. The rule is one pure function, `Tally::has_count`, which commits
  and elections both use. The test `quorums_share_a_voter_that_remembers_whichever_disk_is_old_or_cloned` checks it.
- **An asynchronous primary** waits for every current follower, and fetches the frames that it lacks. Followers report
  the newest set of followers that they have received, so an old disk learns of later members. An absent follower
  leaves the set once another one holds all its frames; otherwise it would block every later restart.
- **`MAXLAG` on an asynchronous primary** rests on a lease of 250 ms from half of the other voters. Before, a deposed
  primary reported a lag of 0. No commit depends on that lease.

## Costs

The process tests that failed after the change show what an operator will notice:

| Before | Now |
|---|---|
| Two restarted voters of three elected a primary while the third was paused | They wait for it, or for `--trust-copied-directory` |
| A rolling restart with three switchovers ended in term 4 | It ends in term 7, because a restarted synchronous primary is elected again |
| A rolled-back asynchronous primary halted | It fetches the missing log and serves. A file-level copy still halts |
