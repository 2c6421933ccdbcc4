# Release checks of 0.3.0

Can a newcomer install, operate and upgrade Waybill from its documents alone? A model that had not read the code followed them on real processes, in network namespaces of one busy 32-core VM.
It then read the changed tests. No check lost a commit or got a wrong answer. The machine's load was 45 to 170, so nothing here measures latency.

## Runbooks

The tutorial gave all of its 43 outputs exactly, on `247cb26c` and on the final `d837e66c`. On the former only, 46 scenarios created the situations of the pages on failover, replication, regions, repair, security, users, erasure, operations, backup and history, and took their steps as written.
`scripts/test-kubernetes.py` passed.

| Fault of a page | What happened | Now |
|---|---|---|
| Backup, a lost witness | **The steps ended without a primary,** with three voters, k = 1 and one lost follower. The repaired node has a new id, so two voters are absent. Declaring its old id lost did not help either | A fourth step: `promote --accept-data-loss`, which kept the rows |
| Deployment, a restart with a lost volume | On the emptied node, `status` named no id and `member remove` got `LOADING` | The page names the pod to use |
| Security, the first start | It exited with 1, without `init` | Added |
| Replication, a relay is down | In the page's own example, `LATEST`, `MAXLAG`, exports and backups failed on all nodes meanwhile. The page said only that the leaf resumes | Stated |
| Failover, a lost machine | The commands had no `--address`, and a former primary's command line does not start on an empty disk | Added |
| Failover, a primary at a new address | One without followers does not wait for its previous address | Stated |
| Security, a new password | `CLIENT LIST` shows the followers with the old one until the last step | Stated |
| Upgrading | `tail` prints an `INT` as a JSON number instead of a string, which the page only implied | Stated |

These faults of the product were reported. None affects data:

- `status` said that a lost primary is replaced automatically while too few voters were present, and printed 4294967295 for an unknown lag.
  Without a primary, `member remove --lost` printed only the unchanged list. `8a759d07` changes all three.
- A serving follower keeps `wait_reason:election` for up to 3 s after an election.
- The advice in `progress` omits the `--address` that `promote` requires.
- With both followers' disks full, one of them replaced the healthy primary. Commits resumed once they had space.

Not tried: Docker, Kubernetes and systemd themselves, Prometheus, Grafana, AWS and its other sources of credentials (S3 was a mock), the wait `lsn_limit`, and the remedy of `forced_promotion`.
Hung disks and packet loss were not injected. Erasure ran with a log age of 20 s and a `--keep-time` of 10 s.

## Upgrades from `13509e9`

The 20 cases of `scripts/test-upgrade.py` held one row each, so they had few table files and no open import. Eight new cases run the old binary under the ledger load, with imports and a continuous backup.
They then kill or stop all nodes with an import open: three nodes with k = 0 (kept, or raised to 1) or 1, and five with k = 2.

The reference is what the old binary reads from a copy of the same files. Each case compares every key, version and value on each upgraded node, in a restore of the old backup, and in a restore after the new binary has continued it.
It also resends each acknowledged commit of one client, and expects the original LSN. A binary that restored to an earlier LSN failed the comparison.

| New binary | Passed | Rows per loaded case | Resent commits per loaded case |
|---|---|---|---|
| `247cb26c` | 28 of 28 | 154,255 to 232,488 | 667 to 4,428 |
| `d837e66c` | 28 of 28 | 229,902 to 233,957 | 930 to 5,995 |

The old Python client's tests gave the same result against both: 130 passed, 1 failed as expected, and 11 failed.

| Failures | Cause | Stated in `docs/upgrading.md` |
|---|---|---|
| 6 | The node ignores `@schema_version=` in an id, so an old client's schema command applies at its first attempt, unprotected if it is delayed | Yes |
| 1 | A delayed `TABLE.GUARD` gets its recorded LSN instead of an error. That LSN precedes the later change | Yes |
| 1 | An expected failure passes, because a `CONFLICT` is final | Yes |
| 1 | The old tutorial: 23 of its 32 outputs differ, only in their LSNs | Yes |
| 2 | The Go and Node.js examples, whose dependencies were not installed | Not a result |

After an upgrade of the old tutorial's cluster, an old feed cursor resumed, the old import's receipt was found, and `undo` reverted a commit of the old backup.

## Installation

All from a fresh clone of `b74bb699`:

| Command | Result |
|---|---|
| `scripts/demo.sh` | 7 of 7 checks, 4 minutes with the build |
| `scripts/test.sh` | Installs its tools and starts to compile. Stopped there, since CI runs the tests |
| `scripts/package.sh --check` | The crates and the wheel build. The demo passes 7 of 7 from the tarball, the Debian package and `cargo install --git`. 21 minutes |
| `apt install`, then the unit's command as the user `waybill` | Serves, and exits with 0 at SIGTERM. `apt purge` keeps the data |
| `waybill bench` from that package, 10,000 commits/s for 20 s | Every answer right, no error, five equal digests. It exited with 4: commit p99 was 62 ms |

## Changed tests

**Five files of the bug scripts** have a new set-up and unchanged checks. Four follow from the new default of k and from the wait for a majority of the listed nodes.
The fifth, for [an earlier node id](bug-earlier-node-id-blocks-restart.md), reached no verdict before. It now fails on an intended wait, as it does with `13509e9`.

**The project's tests** that lost or changed lines from `247cb26c` to `d837e66c`. These verdicts come from reading:

| Commit | Verdict |
|---|---|
| `b9ca2b74`, `5c7fc0aa` | Stricter: two exemptions of the simulation are gone |
| `b1947dce` | Stricter: a vacuous wait now has a condition |
| `d51e0d56` | The same checks, but **less coverage.** Seeds with table damage that retain their log have no disk reserve, so none combined a repair, failover and a low disk |
| `5a8187cb` | Restores that coverage, except for a damaged upstream of the only intact copy that falls below its reserve. Its use of the running process's `--no-vote` is a correction |
| `96df5302` | Stricter: the model observes one more step |
| `1c2a8506` | **Accepts more,** and is sound: the last primary voted for a term that the winner's log contains, so that log has its commits. The checks for lost commits are unchanged |
| `518ec9a8` | No longer asserts a wait for the new id of a running copy, which is not lost. The cluster must now recover without its declaration |
| `d837e66c` | **Accepts more,** as documented: a follower may answer `CORRUPT` if it names an upstream in which the check has flipped a bit |
| `97ecf71c` | As strict: its former set-up is now refused, and it asserts that |
| `c5186bf4`, `e7d8b92b`, `ac6646cd` | The same checks, with inputs that follow the new behavior |
| The others | Only add cases |
