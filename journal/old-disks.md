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
| A follower that restarted without its primary served from its peers | It waits, as it may have answered from frames that only it and the primary held |

## What the simulation found

The first version failed 31 of 800 seeds, 200 in each of four modes. Later runs of 450 to 800 seeds found the last five rows.

| Wrong guess | Failure | Fix |
|---|---|---|
| Either of two processes with one node id may take a new one | The original gave up its id, the clone was destroyed, and a dead voter blocked elections | Only the process at a new address does. It becomes no additional voter by itself |
| Each address has one voter | A promoted or moved node left a dead voter at its own address | It replaces that voter |
| Any old primary may fetch its missing frames | The original of a known copy still existed, with more frames | A known copy of an asynchronous primary refuses service |
| A synchronous primary can always be elected again | A disk from before the first enrollment elected itself alone | With one voter, it passes the start-up check instead |
| Only direct followers hold the last frames | A leaf lost its relay and moved to the primary. The primary's old disk heard the relay, and forked | Cascaded followers are in the set |
| All voters suffice for a lossless promotion | A follower without a vote held the last commits of a rolled-back asynchronous primary | After a restart of that primary, its whole set must answer |
| A relay can answer for its leaves | It listed a leaf whose connection was dead, and the primary forked again | The primary asks each leaf |
| A follower that is ahead proves that the primary is old | A clone held frames that its running original had yet to sync, and halted it | Such a follower waits |
| Asynchronous changes of voters can always wait for the previous one | That one waited for an emptied voter, which could then never be replaced | A replacement does not wait |

## Open

`old-disks` still reports a cluster that waits in 4 of seeds 0 to 799, and no wrong answer. In 729 and 744 a destroyed clone is still a voter or
a remembered follower when another node restarts. In 493 an asynchronous primary gets a disk with an earlier node id. In 220 a primary restarts with
`--sync-followers 1` after its only follower was removed. Each needs an operator's command that the simulation does not give.

A follower joins the set without waiting for a member to store that. If it first connects while all members are cut off, an old disk of the primary
does not wait for it. The commits that only it holds are then lost, and it halts the primary when it returns. Waiting would close this, but would
keep a new follower out for as long as all earlier ones are down.

## A killed primary

A closed connection now starts the election without the timeout. With five otherwise idle nodes and k = 2 on one shared VM, the longest pause of one
closed-loop client after SIGKILL was 69, 88 and 112 ms in a debug build, against 791, 782 and 806 ms in the release build of 2bc7889.
