# The final check of 0.3.0

A model that wrote none of the database listed the promises of the brief and the manual, recorded what clients sent and received while
nodes failed under load, and checked the record. The tool is `scripts/history_check`; it shares no code with the database or with [`waybill-checker`](history-checker.md).

```sh
scripts/history_check/run.py target/release/waybill /dev/shm/run --seed 1    # as root; --help has k, the nodes and the faults
scripts/history_check/plant_errors.py /dev/shm/run
```

## Result

**No run on the last commits lost a commit or gave a wrong answer.** One failed because a node did not start ([defect 3](#defects-in-the-database)), and one had no verdict.

A run injects faults for 120 s on three to six nodes. A third of the runs on d837e66c each had the default k, k = 0 and k = 2. 0842063e is the fix that followed; two of its runs had k = 0.
The builds had the `quick` profile, and shared the machine with a full CI run.

| | d837e66c | 0842063e |
|---|--:|--:|
| Runs that passed, failed, had no verdict | 13, 1, 1 | 4, 0, 0 |
| Faults | 450 | 138 |
| Kills and stops; freezes; partitions; switchovers and changes of voters | 45; 34; 39; 67 | 15; 15; 15; 20 |
| Faults that are power losses; hung disks; full disks | 88; 12; 20 | 30; 3; 5 |
| Emptied disks; old ones; cloned ones | 21; 42; 8 | 8; 16; 3 |
| Faults that flip bits in table files; in the log | 55; 19 | 4; 4 |
| Elections; seeds; online repairs | 295; 88; 184 | 94; 29; 2 |
| Commits; imports; conflicts | 1,302,360; 992; 350,597 | 405,210; 292; 108,111 |
| Resends; ids with a lost reply | 193,219; 19,503 | 53,825; 5,419 |
| Queries; those through an index | 2,040,770; 509,980 | 675,666; 170,756 |
| `LATEST`; `MINLSN`; `MAXLAG` reads | 257,159; 259,094; 237,275 | 84,768; 85,039; 78,183 |
| Commands that change users; their requests that were allowed; refused | 18,081; 133,151; 96,228 | 5,620; 36,516; 24,691 |
| Restores; exports; undos; purges | 39; 282; 70; 38 | 12; 77; 19; 12 |
| Peak memory of a node; longest wait for health | 423 MiB; 14 s | 369 MiB; 2 s |

In 5 of the 23 faults of the log, the id was not found in the files, so no bit flipped. The other 18 starts exited with status 3.
Some exports, undos and changes of voters were refused during a fault, mostly because no node served or the backup lacked the LSN.

Two fixes of the database followed 0842063e: that of defect 3, and one for [a voter without a database](simulation.md#sweeps-of-the-new-failover-protocol), which the simulation found and this check did not.
The author of the first then ran the tool again. The seed of defect 3 passed with its fix, and with the first of the two changes for the voter, one run for each k passed: 97 faults, 444,885 commits and 14 online repairs.

An earlier harness, which is not in this repository, checked a ledger load with changes of address on d837e66c, once with each k: 53 faults, 2,728,584 commits, 877,956 reads and no violation.
It offered 20,000 commits/s and achieved about 13,700, outages included. Its wait for five voters was changed to three for k = 1.

Before that, 32 runs covered seven commits from 247cb26c on: 19 passed, 6 failed from defect 2, 2 failed from defects of the check, and 5 had no verdict.

## Method

Each node is a process with its own network namespace, an ext4 volume and `--memory-limit 512MiB`. A power loss drops the link and shuts the volume down without a journal flush.
The load commits every kind of operation to skewed keys, with composite, unique and repeatedly rebuilt indexes, rows of up to 2 MB, imports, expiries, and renamed and dropped columns.
It resends and resolves ids, changes the rights and secrets of three users, and reads every node in all modes. A continuous backup, undos, purges and exports run beside it.

Every reply has an LSN. The check verifies that this order agrees with real time, replays the requests in it on a model, and compares each read and each transaction of the feed at its LSN.
Each commit also increments and returns a counter, so a lost or repeated one shows in the next.

## Promises

The names are those of the tool's violations.

| Promise | Check |
|---|---|
| An acknowledged commit survives crashes, switchovers and, with k of at least 1, any one lost, old or cloned disk. A deposed primary acknowledges nothing | `durability`, `returned_value`, and a final read of every row and index on every node |
| Any other commit, and an import, is whole or absent | `commit_effect`, `unsent_commit`, `refused_commit` |
| Commits are strictly serializable, and a connection's are in order. A `CONFLICT` has a cause | `real_time_order`, `serializability`, `connection_order`, `justified_conflict` |
| An id applies once, returns the same values, and never commits after a `CONFLICT` or a null resolve | `exactly_once`, `changed_resend`, `refused_commit`, `null_resolve`, `early_expiry` |
| A read, a `FIND`, a snapshot and an export show the state at their LSN. Followers show only synced commits | `read_result`, `snapshot_lsn` |
| An index is exact, and a unique one is never violated | `index_result`, `unique_index` |
| `LATEST`, `MINLSN` and `MAXLAG` hold. A node's reads never go back, also on an old or empty disk | `latest_read`, `minlsn_read`, `maxlag_read`, `monotonic_read` |
| The feed has each commit once, in order, with its user, on any node. Applying it reproduces every row and version | `feed_order`, `feed_agreement`, `feed_user`; the model takes its versions from the feed |
| A user reads and writes only what it is granted, and nothing after a revocation, a rotation or a drop | `revoked_commit`, `revoked_read`, `granted_right` |
| At one LSN all nodes are identical. A follower resumes or re-seeds without a gap or a repeat | `verify`, under load and at the end |
| Damage in the synced log halts a start, and `repair` loses nothing | `log_damage`: a bit flips in the id of an acknowledged commit |
| A damaged table file gives no wrong row, and heals | The checks of reads; `unexpected_error` allows `CORRUPT` only on a node with a flipped bit |
| The cluster recovers without an operator, also from full and hung disks, and then lags under 1 s | `recovery`: within 90 s. It follows the runbook for a lost voter and for a start that refuses damage |
| A node stays within its memory limit, and does not panic | `memory_limit`, `panic` |
| A backup that exits with 0 has every earlier commit. A restore or an export from it gives the state at that LSN | `backup`, `restore`, and a read of every row and index |
| An undo restores the untouched rows, and overwrites no later write | `undo_overwrite`, `undo_omission` |
| A purged value is in no table file, index or returned value of any node | `erasure`. A search before the deletion shows that the value can be found |

**Not checked here:**

- Scale and speed: 40,000 commits/s, 200 MB imports, a 20 GB log, latency, and lag at full load. The checked load is 500 to 1,100 commits/s, with unrecorded floods and 60 MB imports.
- A missing `fdatasync` behind a direct write, and torn sectors. The volumes are in memory, so a direct write survives at once. `waybill-checker` has these faults.
- Forced promotions, the loss of a primary's unshipped commits with k = 0, zones, changes of address or of k, clocks, and damage in transit.
- `restore --time`, S3, encryption, `--log-max-age`, erasure from the log and the repository, `tail`, `waybill import`, the client libraries, TLS and upgrades.
- Types other than `INT`, `TEXT` and `BYTES`; expiry by age or column; the guards and the conflicts of imports; the rights `INSERT` and `MANAGE`, a user's feed, and fair sharing.
- An undo that finds no row to restore, and the operations of an import that spans a column change. Its feed and the later reads are still compared.

## The check can fail

`plant_errors.py` plants one wrong record for each of the 30 checks of the history, and all 30 were found, except [once](#defects-in-the-check). A wrapper around the binary made `erasure`, `backup`, `restore` and `panic` fail,
and `recovery` and `verify` have failed in the runs that follow. `log_damage` and `memory_limit` were never made to fail. With `--faults undeclared_loss`, a forced promotion with k = 0 discards acknowledged commits, and 13 checks reported that.

## Defects in the database

| | Defect | Found by | Fix |
|---|---|---|---|
| 1 | A purge never finished while further purges, of any table, arrived within `--commit-id-retention` and commits used `RETURN` | A purge that timed out in a run that passed | 6a973d46 |
| 2 | An import filled a column that was dropped before its commit. The row got a new version, but the feed showed a `fill` without that column. A copy kept the old version, and a later `expire` deleted the row only there | `read_result` in six runs. In three, every violation was traced to it; in the others, one or two rows | 97ecf71c. In a race of imports with 1,000 drops, the feed had 39,122 such changes before, and none after |
| 3 | A follower with `--peers` that starts at the address of its stored upstream exits with `--follow ... is this node's own address`. If two of three nodes exchange their addresses, the election waits for it. Nothing is lost | `recovery`, with `--seed 110 --relay`: a relay started from a clone of its follower's disk | It follows another of its peers instead (`follower_restarts_at_the_address_of_its_former_upstream`). Merely dropping the refusal failed that test: the node kept streaming from itself |

## Defects in the check

| Commit | Result | Cause |
|---|---|---|
| 247cb26c | No verdict: `recovery` | After an emptied disk and a power loss of all three nodes, the script waited for health instead of declaring the old voter lost |
| 247cb26c | No verdict: `recovery` | A start refused damaged range tombstones, as documented, and the script did not run `repair` |
| bab38ff5 | No verdict: `recovery` | With k = 0, the script rolled the primary back across a term, which waits for an operator as documented |
| bab38ff5 | No verdict: `recovery`, `durability` | Two snapshots that should have been equal differed by witnessed frames, so the nodes rightly halted. The feed then stopped before the last commit |
| bab38ff5 | Failed: `read_result`, `index_result`, `verify` | The last commit got `EXPIRED`, so the final reads were compared at an earlier LSN. And a digest was the first to read a flipped bit |
| cc415703 | Failed: `unexpected_error` | A seeding follower answered `CORRUPT` for a flipped bit of its upstream. The corrected check passes the same history |
| d837e66c | No verdict | `umount` found a volume busy; the cause is unknown. The history until then had no violation, and the same options passed on 0842063e |
| d837e66c | 29 of 30 planted errors found | No check reported anything, so the plant had probably changed nothing: it could choose an import's commit, which names no key. With that excluded, all 30 were found on 0842063e |

One run on 247cb26c had no verdict because it met that commit's known issue: a snapshot with a frame that its original has lost. Since b9ca2b74, such a node saves the frame and rejoins.
