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

## New followers

At first a follower joined the set at once. If it connected while all members were cut off, an old disk of the primary did not wait for
it, and served without the commits that only it held. No protocol avoids a wait here: the old disk and the members that it knows have
exchanged nothing with the newcomer. So a new member gets frames only after an earlier one has stored a set that names it.
The cost is that it waits while all earlier ones are down, unless it has the address of one.

| Wrong guess | Failure | Fix |
|---|---|---|
| A leaf is in the set by the time its relay fails | Two tests kill the relay right after the leaf serves. The primary then refused the leaf | Relays forward the set, and a leaf serves once it sees itself there |
| A removed follower can be dropped as soon as it is absent | It was dropped in the step that announced it, forever: 23 of 800 seeds | It too gets an election timeout |
| Each member has a stream from the primary | The only member was a leaf whose relay waited for that leaf: 3 of 1,600 seeds | The primary also sends the set in its calls |
| Such a leaf could be kept from returning to its relay | It also gets there by a restart | Removed again |

## Followers that leave or move

An independent check still hid a follower B from an old disk whose only member A had been removed, had left its address to B, or had an empty disk.

**The invariant.** Take the newest set that a restarted primary has seen, with answers from all its announced members. The first member to be
announced later needed one of them to store a later set, which that one would have reported. So there is none. This fails only where a member is
announced without such a witness, or something else answers for a member. Each row was one of those.

| Wrong guess | Failure | Fix |
|---|---|---|
| `member remove` means that the disk is gone | It also just takes a vote. A left the set, B needed no witness, and A returned | The last member stays until `member remove --lost` |
| Only k = 0 is affected | With two voters and k = 1, the removal of A commits without A, which can then elect the old disk | That removal needs `--lost` |
| A node at a member's address needs no witness | Another member could have recorded it | It waits, unless each member's address is taken |
| Any node at a member's address shows that its disk is lost | Two followers exchanged addresses, and one answered for both. A voter counted twice in the same way | Only a node that was no member does |
| An empty follower confirms a file-level copy | The copy served without B | It waits |
| A member that answers from a new address suffices | B was paused at the previous one | That address must answer or refuse |

| Rejected option | Reason |
|---|---|
| A running A stores its removal and then leaves the set; its answer makes an older disk wait | It misses a disk that was saved after the removal, while A still streamed |
| A removed A blocks restarts like any member | A primary whose last follower was retired would stop at its next restart. Such a disk counts as one without followers |
| A disk that has proved to be old accepts no emptied member (6f43d59, removed in 567e42b) | A rolled-back primary with one current and one replaced follower then needs the operator. A process test requires that it serves |
| A node has moved if it is not at its first address | 2 of 9,000 random histories moved a former member back there. Now it is any node whose stored set names it |
| A former member at its last address replaces the member there (1f1ef78, reverted) | It let a follower that was rolled back to before a wipe unblock a restart. But a dropped follower then answered for one that had moved to its address, and an old disk served. The stored sets cannot tell the two apart, so both wait, and the history checker restores no block-level image of an earlier node id. Storing the replaced node ids would separate them |

**What remains.** Compare two histories. In the first, the primary stops, and A moves or loses its disk. In the second, the primary's disk is saved at
that moment and it runs on; B takes A's address or is recorded by A's lost disk, receives commits and stops; then the primary is rolled back.
Every running node has the same disk and gets the same messages in both. So a primary that serves in the first serves in the second, and the first must
need no operator. The second has two faults: the rollback, and a disk that was lost or declared lost. The same holds if A returns after `--lost`,
or if A has moved and is down while a new node runs at its earlier address.
With k of at least 1, any node that is no voter declares the voter at its address lost, even if it was a follower before.

**The random test** `follower_set_model` joins, stops, moves and removes followers, changes k, and then rolls the primary back.
Eleven directed tests had passed by then, and it still failed 23 of 9,000 seeds. It found the former member and the voter that counted twice,
and a set that kept its term after a re-election, so that the old disk never resumed. After those fixes 18,000 seeds passed.

**A fix caused a flaky test.** Sending the set to unannounced members let a leaf see itself there before its relay had, and serve. If the relay then
failed, the primary refused the leaf: 47 of 120 runs of the loopback test on a busy machine. The set now says who is announced, and 0 of 120 failed.

**Another fix stopped a cluster.** The history checker wiped a follower behind a silent link and restarted it. Meanwhile the open connection of the
wiped node made that a member again. Its replacement then counted as a former member, and the next restart of the primary waited for a disk that was gone.
A connection whose address a newer one has taken now counts only after its next report.

## Clusters that rightly wait

About 1% of the `old-disks` seeds (15 of 1,600), 1 of 1,500 `failover` seeds and none of 1,500 `transitions` seeds end with a cluster that needs an
override: a disk is gone for good, and another node restarts before it is replaced. They used to fail, so any change that shifted the
schedule could break the tests. Such a run now ends early, but only if the awaited node no longer exists, and the tests bound their share.
Using the override instead would make the model accept lost commits.

That condition first matched status messages. It now counts the remaining voters and members from their ids, addresses and logs, and
held for 21 of 4,000 `old-disks` seeds.

## A killed primary

A closed connection now starts the election without the timeout. With five otherwise idle nodes and k = 2 on one shared VM, the longest pause of one
closed-loop client after SIGKILL was 69, 88 and 112 ms in a debug build, against 791, 782 and 806 ms in the release build of 2bc7889.
