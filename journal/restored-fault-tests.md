# Fault tests that had been weakened

A review of the history (by a model) listed the commits that changed a fault test so that it avoided a failure, and the standing exemptions of the fault tools.
The rule for restoring them: if the cluster rightly waits, assert the wait, take the runbook's step, and then check data and convergence as before.

## Restored

| Commit | What no test ran | What runs |
|---|---|---|
| 567e42b, 19df282, 0f89bc6 | An emptied follower beside an old primary, a rollback to an earlier node id, and moves of any node | Restored with [their fixes](bug-address-answers-for-member.md) |
| 4ae2aa6, e881458, ae460e2 | A seed that waited for a lost node ended there and passed, without the final checks | No seed ends early. The operator declares the named nodes lost if the rules of `lost_nodes.rs` require that. If they still require a wait after 120 s, it forces one promotion, and the run continues: the history must only grow. No promotion is forced for a lost follower with k = 0 |
| 14e69bf | `lagging-follower` restarted the primary only while all followers ran | Both lose power together, and the primary must name the follower and wait for it. Then the follower stops first, and the restart must need no operator |
| d21dc62 | `large-log` passed `--trust-copied-directory` | Each restart must wait for the stopped follower, and serve the right state once that starts |
| d7153ca, de7b2cb | Tests of other subjects passed that flag | Forks start from a snapshot that keeps the node file's identity. Elections among restarted voters use 5 voters with k = 2. Others assert the wait, and then start the missing nodes or declare them lost |
| a2f8483, ae460e2, 7808ffc | If k was raised at run time above `--sync-followers 0`, clones got no other faults and rollbacks waited for convergence | In half of the cases the operator updates the flag, as the manual says, and all faults run |
| fa16bed | No node was emptied beside a voter that was gone | It is, and the cluster must converge |
| c6549fd | The primary of two voters kept its disk | It loses it, and the operator declares it lost |
| 27405e9 | The store's model repeated cached reads for 4 key groups | For 8, which makes it slower |
| | `faults` restarted the followers that had met an old primary | They must resume by themselves |
| | The simulation restarted the original of each destroyed clone | In half of the cases it must rejoin without that |
| | The checker only printed peak memory | Each scenario fails above the node's limit. A lower `--test-memory-limit` is held to 512 MiB, the lowest real limit. A binary with 1,030 MiB of preloaded ballast fails the check |
| | CI ran neither `lagging-follower` nor the faults `quorum-outage` and `slow-disks` | It runs them |

`--trust-copied-directory` remains in the tests of what it does: a follower that catches up without its primary, a copy without followers, and its misuse on an old disk.
The fixtures of released formats are such copies, for which the flag is the runbook's only step. Their process tests assert the wait first.

## Not restored

| What | Why |
|---|---|
| A rollback of an asynchronous primary with commits that no follower holds, and other faults beside the clone of a node with k = 0 (a2f8483, 7808ffc) | With k = 0 those commits are lost by design, and the model's history can only grow. For the same reason, the simulation forces no promotion that loses commits. Directed tests and `waybill-checker failover --sync-followers 0` run forced promotions |
| A rollback to before the first follower | [No node can detect it](limit-rollback-without-followers.md) |
| An emptied node behind a relay regains its vote with k = 0 (972369b) | Only direct followers become voters. The scenario takes the runbook's step, and then checks as before |
| One fixed winner after a synchronous primary is killed (1f92678) | Any voter with the whole log may win. The commit count and the term are exact |
| Damage located at one commit (61fa65b) | A packed frame has one checksum |
| A rotation that fails on a full disk (77b76ea) | The space check refuses commits first. The test asserts that, and fails a rotation by injection |
| A limit on commit pauses in the checker | It would assert the speed of the machine |
| Any `TRYAGAIN`, and any error of an import, are accepted | A client cannot see the restart or the limit that causes them. The checks still require that such a request has no effect |
| Overlapping log writes in the simulation, Miri, and misdirected writes | These were never tested, and were not attempted |

## Mistakes

A second review (by a model) found three of these changes weaker than the tests before them.

- The old-disk scenarios always updated `--sync-followers`, so no restarted primary lowered k in them.
- Both tools declared a node lost whenever another one advised it, which would have hidden a needless wait. The simulation applies its own rules first,
  and the checker declares nothing while a follower streams from a serving primary.

## Runs

The aim was 100,000 new seeds. Time allowed for 43,200: 17,650 of `transitions`, 13,000 of `old-disks`, 8,750 of `operands`, and 1,900 each of `random` and `failover`.

| Database code | Seeds | Violations |
|---|---|---|
| 99bc8a3 to acdc048 | 26,700 | 6 |
| c20a136 | 7,750 | 0 |
| e008a5b | 4,100 | 0 |
| 4b66618, with the three corrections above | 4,650 | 0 |

Each violation was in `old-disks`, and none lost a commit. The seeds are those of the build that showed them.

| Seeds | Cause | Fix |
|---|---|---|
| 10003203, 10004222, 10014675, 10054067 | A waiting node named only the voters of its oldest membership, so it gave no advice for a lost voter of a later one | c20a136 |
| 10013650 | With k = 0 and most voters behind a relay, an emptied voter never regained its vote | 3573fca |
| 10056072 | After `--lost`, an old disk elected itself beside a running node with later commits, which halted. It needs the restored loss of the primary of two voters | f569dc1 |

Nine seeds waited for an override. In another run, seed 700330 showed that a check expected the state `serving` of the winner of a forced promotion. It requires that node to answer reads.

`rolling_restart_with_switchovers_loses_no_request_in_either_mode` passed 100 of 100 runs at 89cc690, with a load average above 130 on 32 cores, and 100 of 100 at 108e6d2.
On the same busy machine, `lagging-follower` passed 40 of 40 runs, 10 of them on 2 cores, `large-log` 10 of 10, and `quorum-outage` with `slow-disks` 8 of 8.

## The probe of `lagging-follower`

The scenario waited until the primary's `node` file no longer named a stopped follower. That file [now also lists the voters](bug-removed-voter-leaves-lease.md), so the wait failed.
It now ends when the file names the follower once. The restart without that follower is checked as before.
