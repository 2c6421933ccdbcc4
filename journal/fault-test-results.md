# What have the fault tools found in long runs?

## Before the majority default

These are runs of release builds on one 32-core machine. 
Some [defects](bugs.md) appear about once in 100,000 seeds, so rare ones may remain.

| Run | Commit | Result |
|---|---|---|
| Simulation | `66a8b10` | 1 of 13,500 new seeds failed, and [did not fail again](simulation.md#the-operators-steps) |
| Simulation | `ec95457` to `155c122` | 8 of 74,000 new seeds failed: seven by errors of the simulation, and one by [a term that goes back](bug-reported-term-goes-back.md) |
| Simulation | `2ff89b5` | 2 seeds of an interrupted sweep failed, by [two primaries beside a clone](bug-clone-of-candidate-reelects-primary.md) and by [a wait](bug-commits-wait-for-lost-second-voter.md) |
| An independent history checker | `996e335` | No violation in 2.35 million commits and 2.02 million reads, with 837 faults |
| `chain-crash` | `2af8bbd` | Passed: 5 power losses in a 200 MB import, at about 42,000 commits/s |
| `large-log` | `2af8bbd` | Passed: 24.4 GB. Each damaged synced frame halted recovery or the stream |
| `lagging-follower` | `2af8bbd` | Failed on a machine that other jobs overloaded: a follower kept losing the retained log, and was still re-seeding after 120 s |
| `lagging-follower` | `2ff89b5` | Passed with the same server code, at 40,000 commits/s and in at most 2,119 MiB per node |
| The ledger load with one follower, and 11 imports 20 s apart | `356781d` | Lag of at most 222 ms at 40,000 commits/s, and every answer was right. Other jobs shared the cores, and 21 of 22 windows missed the mark for latency |

## With three voters by default

All runs shared 32 cores with other jobs, at a load average of 25 to 110. So they ran below the ledger's rate, and their times are rough.

| Run | Result |
|---|---|
| `benchmarks/lose-primary.py` at 10,000 commits/s, 37,500 reads/s and 500,000 shipments | 20 of 20 trials lost nothing, with the earlier protocol and again with the majority protocol. With `--sync-followers 0`, the trial fails because no successor is elected |
| `scripts/test-upgrade.py` from `2bc7889`, `154fe1c` and `13509e9` | All 20 cases passed for each |
| `chain-crash` and `lagging-follower` at scale 0.25, with the default and with k = 0 | Three passed. `chain-crash` with the default failed by a wrong check: the held sync made the primary resign, and its successor rightly lacked an unshipped import |
| An independent history checker with a network namespace and an ext4 volume per node: 60 s at 3,000 commits/s, for the default, k = 0 and k = 2 | No violation in 75 faults |
| The same for 200 s at 2,000 commits/s, with overlapping disk faults or advertised IP addresses | k = 2 passed 106 faults. Three runs ended in a wait, after 69 to 90 faults, so their histories were not checked |

The three waits:

1. **k = 0: a voter was emptied, and the primary restarted 0.8 s later.** The replacement had the vote, but the old node id stayed a named follower for an
   election timeout, and so the election waited for the operator. A member whose address another node has is now dropped as soon as a quorum has answered.
2. **Three voters: the primary's disk was emptied, and its successor lost power 0.8 s later,** before the replacement had committed. That is two faults,
   and the wait for `member remove --lost` is intended. Five voters survive it.
3. **All five advertised IP addresses changed at once,** while the `--follow` values formed two separate groups. No node knew an address in the other group.
   The manual had promised too much, and now says that those values must connect all voters.

The runs also found two errors of `waybill-checker`. It took the error of a fenced id for unjustified if the reply to `COMMIT.RESOLVE` was lost,
and it compared the final digests while an index build still committed.

After the fix of the first wait:

| Run | Result |
|---|---|
| That history checker for 120 s with a new seed, for the default, k = 0 and k = 2 | No violation in 125 faults |
| The seed of the first wait | Passed 90 faults |
| The seed of the second wait, without overlapping disk faults | No wrong or lost data in 96 faults. It counted 35 `CORRUPT` replies as unexpected, all during a deliberate failure of that node's volume |
| `chain-crash` at scale 0.25 with the default | Passed |
| `waybill-checker faults`, seeds 11 to 14 | Seed 14 stalled. A follower's file-level copy now keeps its node id until a primary accepts it, so the checker's operator did not declare the original lost. The copy also gave the advice that is meant for a copied primary. Both are fixed |

## The loss of the primary under the whole ledger load

At `2540d10`, on a 32-core VM with five default nodes, at 40,000 commits/s and 150,000 reads/s (`benchmarks/lose-primary.py`). Each trial kills the primary and deletes its directory.
**All 21 trials kept every acknowledged commit, without an operator.** The slowest commit of a trial took 159 to 301 ms; the median was 223 ms, and six trials exceeded 250 ms.

## Independent checks of the new protocol and features

Two testers (models) who wrote none of the code used real processes and debug builds, mostly before `2bc3380`.

| Subject | Runs | Findings |
|---|---|---|
| Failover | 23 recorded histories with 511 faults and 2.7 million commits; 312 with the runbook; 96 upgrades from `13509e9`; about 100 directed cases | No lost commit and no wrong answer. Nine histories failed on errors of the script and were not repeated, and one on `CORRUPT` replies during a volume failure. Fixed: a connected voter that cannot sync was never replaced, and five voters stayed unbalanced over three zones |
| Types, indexes, imports and repair | 43 runs of a minute against a model, and directed cases | Four bugs, all fixed; one was [a wrong count](bug-sweep-precedes-change-of-two-tables.md) |

Still open from these checks:

- With three nodes, one voter's disk hung or low, and a second voter restarted, the runbook's remedy for `stalled_voters` does not help, and `wait_reason` does not name a hung disk.
- An empty follower advises `member remove --lost`, which fails at its address. A follower can advise a forced promotion while the primary runs and waits for voters.
- `restore --lsn` refuses an LSN that an election has skipped, with a message that says the backup covers it.

## After early replies, users and the archive's readers

A reader and two testers (all models), who wrote none of the code, checked `5ee85f14` to `8fa6d223`.

**Rights.** 31,500 random requests over 7 sets of rights leaked nothing, and none of 12,000 commits landed after a racing revocation. Reading the code found four leaks. Two are fixed:
the error of a failed index named foreign keys, and the feed named a foreign import. [The other two](../README.md#known-issues) are open.

**Durability.** The tester found [one wrong answer](bug-import-misses-acknowledged-delete.md), which is fixed. 21 histories with k = 0, 1 and 2 passed, with 2.9 million commits and 1.5 million reads.
In one more, a read got `CORRUPT` with `EIO`, probably because the script stops the file system just before the kill.

**Tests that had become weaker,** and how each was restored:

| Where | What it missed | Now |
|---|---|---|
| `simulation/src/faults/old_disks.rs` | A false halt of a primary beside a destroyed clone | The operator restarts it only with k = 0, and if the clone's log has disagreed with the model |
| `simulation/src/waits/declarations.rs` | A required wait that is skipped after a declaration which its node never read | Only a stored or pending declaration suspends the check |
| `simulation/src/waits/mod.rs` | A restarted candidate that repeats a forced promotion by itself | Only the process with the command may, or a node that stores a declaration |
| `simulation/src/node/mod.rs` | A needless removal of the database on a full disk | It must be a follower behind a history that was synchronous, and its reads must not go back, also after a restart. A planted bug shows that |
| `simulation/src/node/observer.rs` | A read that does not wait for the acknowledged LSN | The check calls the server's function. A planted bug shows that |
| `simulation/tests/seeds.rs` | 30 seeds became 100 after a limit had failed | The 30 still fail by chance, so the 100 have [lower limits](simulation.md#the-operators-steps) |
| `failover-model/src/protocol/invariants.rs` | An error in `displaces_log`, which the rule and its invariant shared | The invariant has its own predicate. `forced-after-clone` checks LSNs and promises again, outside the copied term. The tests search five more scenarios |
| `elect-without-last-primary.patch` | The seeds no longer caught it | [They do](simulation.md#planted-bugs), and `ship-early-without-quorum` too. Four patches still have only a directed test |
| `process/monitoring.rs` | The bound of 1 s on confirming an outage | A directed test asserts it in virtual time |
| `replication/tests/simulation/directories.rs` | A repair directly after a declaration | Both timings run |
| `replication/tests/simulation/random_histories.rs` | An override that no message had advised | It needs that advice |

Three backup tests each failed once on an overloaded machine, for unknown reasons: `second_backup_of_an_unchanged_database_reads_no_table_and_lists_no_old_log` (one table was read; 67 further runs passed),
`single_backup_from_cut_off_follower_stores_its_data_and_fails` and `checkpoint_waits_for_the_restart_of_its_source_while_the_log_is_archived`.

## An earlier sweep, and the scenarios at full size

All runs used optimized builds without debug assertions, on one 32-core VM that other jobs loaded to 40 to 400.

**127,177 new seeds: none lost a commit or gave a wrong answer, and seven violated `Progress`.** Five were waits of the product, which are fixed. One wait is needed, and
the simulated operator lacked its step. One stayed open until the next sweep. [Each has its cause](simulation.md#sweeps-of-the-new-failover-protocol). They came about once in 17,000 seeds, up to the last builds, so more such waits are likely.
No build has passed 100,000 seeds by itself.

| Code | Seeds | Violations |
|---|--:|--:|
| Before `fe92d9ba`, four builds | 35,602 | 4 |
| `fe92d9ba` | 11,410 | 0 |
| Before `df9abfa3`, two builds with the new checks | 15,646 | 1 |
| `df9abfa3` | 13,551 | 1 |
| `c9d912b0` | 16,361 | 0 |
| `2ace67c2` | 14,697 | 1 |
| `906a5cd8` | 12,705 | 0 |
| `9fe7cf27` | 7,205 | 0 |

| Mode | Its own k | The default | k = 0 | k = 2 |
|---|--:|--:|--:|--:|
| `transitions` | 32,300 | 16,820 | 24,820 | 10,620 |
| `old-disks` | 6,680 | 4,320 | 8,760 | 2,330 |

The other modes had: `operands` 6,430, `random` 4,320, `failover` 3,455, `indexes` 2,190, `columns` 2,170, `small-disks` 1,382, `archive` 290, `repairs` 290. The mix favors the cheap modes: a seed of `transitions` takes 0.3 s, and one of `small-disks` 2.6 s.

| Run | Code | Result |
|---|---|---|
| `benchmarks/lose-primary.py`: five default nodes on tmpfs, 40,000 commits/s and 150,000 reads/s | `df9abfa3` | 20 of 20 trials kept all of their 12.1 million acknowledged commits, with one election and no operator. The slowest commit of a trial took 171 to 289 ms |
| The independent history checker with a network namespace and an ext4 volume per node, 70 s at 10,000 commits/s | `fe92d9ba` | No violation with the default (31 faults), k = 0 (32) and k = 2 (30) |
| The same with other seeds | `9fe7cf27` | No violation in 27, 27 and 30 faults. In a first attempt k = 2 passed, and the other two ended without a verdict: the script could not unmount the volume of a stopped node (busy; cause not found) |
| `large-log`, default | `c9d912b0` | Passed: 24.05 GB, replayed in 372 MiB |
| `large-log --sync-followers 0` | `9fe7cf27` | Passed: 22.85 GB, replayed in 374 MiB |
| `lagging-follower`, default | `c9d912b0` | Passed at 41,600 commits/s. 2.4 million commits were caught up in 14 s, and a re-seed took 11 s |
| `lagging-follower --sync-followers 0` | `c9d912b0` | Passed at 40,900 commits/s: 19 s and 14 s |
| `chain-crash`, default | `c9d912b0` | Passed: 5 power losses in a 200 MB import, at 42,000 commits/s |
| `chain-crash --sync-followers 0` | `9fe7cf27` | Passed, at 44,000 commits/s |

Four earlier runs of `chain-crash` reached no verdict. Two ran at once, and the checker's guard on free memory stopped both loads; with k = 0 the idle import then timed out, which the scenario reported as an absent import.
One got too little CPU time, and one exceeded our time limit while its history was being checked.

## The sweep for the release

**343,646 new seeds: none lost a commit or gave a wrong answer, and 10 failed.** One was [a defect that could have lost commits](bug-empty-voter-completes-quorum.md), three were waits or halts of the product, and six were errors of the simulation. All are fixed, and [each has its cause](simulation.md#sweeps-of-the-new-failover-protocol).
**No build has passed 100,000 seeds without a violation,** and the code with the last fix has run only 4,800 further seeds, without a violation: 600 of `small-disks`, 3,000 of `transitions` and 1,200 of `old-disks`. The product's defects came about once in 90,000 seeds, and the worst in a mode with few of them, so more are likely.

| Code | Seeds | Violations | Causes |
|---|--:|--:|---|
| `247cb26c` | 21,184 | 1 | A snapshot with a lost frame: the product |
| The first fix for that, two builds | 66,292 | 3 | A refused declaration: the product. The others were errors of the oracle and of a scenario |
| Three builds through `1c2a8506` | 69,856 | 3 | Errors of the oracle |
| Three builds through `d837e66c` | 79,920 | 1 | An ignored `Hello`: the product |
| `0842063e` | 106,394 | 2 | An empty voter in a quorum: the product. The other was an error of the oracle |

| The seeds of `0842063e` | Their own k | The default | k = 0 | k = 2 |
|---|--:|--:|--:|--:|
| `transitions` | 27,500 | 19,200 | 28,000 | 13,400 |
| `old-disks` | 2,700 | 2,700 | 3,600 | 1,400 |

Its other modes had: `random` 1,740, `operands` 1,680, `failover` 1,450, `indexes` 840, `columns` 840, `small-disks` 448, `archive` 448, `repairs` 448.
The mix favors the cheap modes. A profile of `transitions` is flat, with no function above 6%, so we found no cheap way to more seeds.

| Run | Code | Result |
|---|---|---|
| 1,000 new random histories of each of the four kinds | `1c91f331` | No violation |
| 6,200 runs of `old-disks` with more snapshots before a witness | Before the re-seed that they led to | [One seed failed](bug-snapshot-recovers-lost-frame.md), with both values of k |
| `benchmarks/lose-primary.py`: five default nodes on tmpfs, 10,000 commits/s, 37,500 reads/s and 500,000 shipments, beside a full CI run | `d837e66c` | 20 of 20 trials kept all of their 3.7 million acknowledged commits, with one election and no operator. The slowest commit of a trial took 66 to 788 ms |

## Independent checks of undo, erasure and the id filters

A tester who had written none of the code found no lost commit, no commit that applied twice and no wrong read.

| Area | Count |
|---|---|
| Commit ids at 512 MiB, with promotions of followers without a vote, kills and re-seeds | 9.0 million ids, 3.8 million resends |
| Cold rows against a model, with purges and `--log-max-age` | 65 faults, 473,895 commits, 201,608 reads |
| Hot prefixes at their LSN | 812,398 queries |
| Guards in imports | 2,900 rounds; 161,300 duplicated increments with 8 kills |
| Undo | 56 rounds, 427 chained undos, 15 interrupted runs |
| Erasure | 112 random ones, of which 3 timed out behind a starved sweep; 3 runs of the manual's procedure |
| A secured cluster from the manual alone, with ioredis | 1,347 increments through 5 faults; one right was missing from the manual |

Five further runs exceeded the scripts' time limits. Of 11 findings in [undo](undo.md) and [erasure](erasure.md), nine are fixed, and two undo cases are refused with a clear error.
The worst wrote a purged column back into the files, reported an undo as done, and let an undo overwrite a write whose id looked like an undo's.

A reader compared every changed test since `b60a7f7c`, and accepted the ten bug scripts whose set-up the new default had changed. Four tests had become weaker after failures under load, and are restored. These remain:

- `reads_that_saturate_the_cores_are_refused` waits 120 s in place of 1 s. Only unit tests check the timing.
- Most process tests start at LSN 1, as `waybill cluster` does. Those that use `start_cluster` now have the gap after a separate `init`.
  In one run of all 571 with that gap, 548 passed. The other 23 name a literal LSN, index by it, or expect one without a thousands separator.
- Two claims about the memory budget have lost their unit tests.
