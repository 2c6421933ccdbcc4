# Deterministic simulation

## Problem

Each crate tests its own crashes. Nothing tested their combination: a power loss during the recovery
from a failed sync, on a relay, while an import is open and a follower re-seeds. Real processes reach
few such cases per minute and cannot repeat one. `crates/simulation` runs the production state machines
of up to four nodes on one thread, and a seed decides every step and fault.

## Decisions

**How the model learns the commit order.** Three options; only the last was built.

| Option | Why not, or why |
|---|---|
| From the replies alone | A crash leaves many commits unanswered, so the model would have to search over subsets and orders. |
| Decode the log's records | The model would inherit a wrong after-image from the sequencer. |
| Find a tag in each commit frame, and execute that request in the model | The log supplies only the order. A wrong reconciliation shows as a different row. |

The model keeps the state after every frame in persistent maps, so checking any view of any node is a
lookup by LSN. A rejection must be justified by some state between its submission and its reply. The
model does not compute which frame of a chain carries a row. It knows the range, and the first read
fixes the version for all nodes.

**Check after every step, not at the end.** "Ship before fsync" leaves no trace unless the primary
loses power in the same instant. Comparing each follower's last appended frame with the primary's
durable log after each step catches it without any crash. Likewise, after each crash the witness on the
disk must cover what the node revealed, which catches a missing witness sync without a bit flip.

**No injected error explains a corruption verdict**, and no error at all is accepted without a fault
that explains it. This is the check for false halts.

**Preemption at I/O.** Whole steps never overlap, but threads do. A quarter of the steps can run other
stages of the node before each of their I/O operations, nested on the same thread. Real threads that
pass a token would allow any interleaving, but a thread that blocks on a production mutex never passes
it on. Nesting needs one rule instead: no flush or compaction inside a manifest write.

**Each seed has its own mix.** Sizes, fault weights and each process's task weights are drawn
log-uniformly, so some runs starve the flush, some have no network fault, and most segments are tiny.

**One driver for two schedulers.** The directed tests of `crates/replication` had their own clock, connections and loop around the supervisor, and
checked only what each test asserted. `crates/cluster-driver` now has that code once, and a `History` that checks the four invariants of failover in both.

| Option | Why not, or why |
|---|---|
| Run the directed tests on the random scheduler | They assert durations and byte offsets, and stop a node between two messages. All 292 would have needed new set-ups. |
| Export the fixed scheduler from `crates/simulation` | A change of the protocol would break the directed tests until the model of waits compiled again. |
| Share the network, the process and the invariants, and keep two small schedulers | Built. Each random seed kept its steps, and 291 directed tests passed as they were. |

The other test had passed by seven ticks: two nodes that could not commit deposed each other every 3 s, and it named the one that happened to lead.
`History` names a frame by its epoch's id and its LSN, so it needs no model of the rows and allows a history that forks. It found a violation in nine directed tests.
All were known: five lose commits by a fault that no node can detect, or fake a quorum, and in four a forced promotion shares its term. Each now declares that.

## Results

Release builds with debug assertions and overflow checks, on a shared 32-core VM. A seed took 0.15 to
0.19 s of one thread. Neither run had a violation.

| | At `4dbf9ce`, seeds 0 to 34,999 | At `533fab4`, seeds 0 to 31,999 |
|---|---|---|
| Crashes | 1,329,948 | 1,216,770 |
| by power loss | 678,502 | 621,363 |
| after recovery | 634,181 | 577,785 |
| during a seed | 43,491 | 40,817 |
| during initialization | 11,074 | 10,105 |
| before recovery ended | 641,202 | 588,063 |
| Steps that a crash interrupted at an I/O operation | 583,147 | 534,749 |

A crash is any end of a process. That includes its exit after an injected error, and a power loss of a
machine whose process was down. Without the whole row "before recovery ended", which holds the
repetitive cases, the two runs have 1,317,453 crashes.

The second run also had 2.4 billion steps, 19.8 million commits (435,859 of imports), 140,011 restarts
with an open chain, 43 million checked reads, 120,841 I/O errors, 602,301 steps that met a full disk,
24,286 stream cuts, 24,302 flipped bits in streams, 32,000 under running nodes, 44,417 old or empty
disks and 55,125 convergence checks.

Seeds 100,000 to 103,999 passed at `02d79db`, which recycles table files: 150,067 more crashes.

Sweeps at `533fab4`, also without a violation:

- `disk-faults --seed-count 3`: 8,076 cases, a kill, a power loss and an error at every I/O step.
- `bit-flips --seed-count 4`: 3,228,496 flips. 867,600 halted recovery and changed no file, 229,376
  failed a read, and 2,131,520 were in padding, a redundant copy or an unneeded file and left all data right.

A test compares the trace hashes of two runs of a seed. Seeds 250 to 749 also gave equal counters in
another process with one core or with 256 descriptors.

Line coverage of 600 seeds at `078cb3f`: store 96%, sstable 95%, memtable 92%, wal 91%, engine 88%,
replication 81%. Most of the rest is threads, sockets and argument errors. It also showed that no run had
a multi-level index, a seed file of several chunks or a commit of over 16 rows, so `533fab4` added long
keys, large values and wide commits. Coverage was not measured again.

## Faults after transitions

One `failover` seed in 12,434 failed, so we expected four more failures from 50,000 seeds, and got none. Most of a seed's time goes to
the store, and its faults come at random steps, whereas the remaining defects needed a backup or a crash within a millisecond of a vote.
The mode `transitions` (d0a83c2) has the same checks under a light load. It takes backups and injects faults just after a node changes its role, term or state,
and finally restores each backup. A seed costs a fifth to a quarter of a `failover` seed. The seeds of the other modes keep their traces.

With the last three fixes reverted, 17 of 13,208 `transitions` seeds failed in 90 s on 10 cores. All had the symptom of 55496f5, which
`failover` had shown once in 60,000 seeds. None showed the defects of de29f8d and 7c4f2a5, so the mode does not replace `failover`.

| Code | First seed | `transitions` | `failover` | `random` | Violations, all in `bugs.md` |
|---|---|---|---|---|---|
| c4bda7a | 40000000 | | 47,600 | 5,230 | None |
| With 55496f5 | 41000000, 42000000 | 184,813 | | | 6 `FollowerPrefix`, 2 `Convergence` |
| With d96dac5 | 43000000 | 26,850 | | | None |
| 347d698 | 45000000 | 96,775 | 19,390 | 9,740 | 1 `Convergence`; 1 `FollowerPrefix`, which is a documented limit |
| 7e3479d | 46000000, 46200000 | 9,580 | 975 | | 1 `NoFalseError` |
| 541b57a | 47000000 | 11,640 | | | 1 `Convergence` |
| 9c34f56 | 48000000, 48200000 | 11,460 | 1,040 | | None |

Each core ran consecutive seeds from its own multiple of 10,000. The last defects appeared once in about 100,000 seeds, so the last row does not show
that none is left. The counts omit five batches of ten seeds that exceeded a time limit and passed when repeated. With 2 KB keys and 71 KiB of memory,
seed 40241189 takes 136 s, mostly to encode manifests.

## The operator's steps

Some clusters must wait for a node that a fault has destroyed, because the others cannot tell that from a partition. A run
takes the runbook's step only for the waits below. `lost_nodes.rs` finds each precondition from the nodes that exist, their
logs and processes, and the record of the faults. The wait begins once a node also reports its `WaitReason`, and each poll then asserts it. The step follows after 2 s.
All checks then apply as before: the history only grows, and all nodes converge on it. Any other wait ends as a violation of `Progress`, and a forced epoch without a step violates `NoLoss`.

| Wait | Precondition | Asserted | Step | Limit per 100 seeds | Highest rate of a mode |
|---|---|---|---|---|---|
| `Voters` | The remaining voters form no quorum | No frame commits, or with k = 0 the primary's lag grows | `member remove --lost` | 60 | 38 |
| `Followers` | A primary that acknowledges alone has restarted or lost its quorum, and a follower is lost | The same | The same | 20 | 11 |
| `NewFollower` | With k = 0, the oldest followers are lost | No new follower streams | The same | 5 | 1.3 |
| `Majority` | Most synchronous voters are lost | No frame commits | `promote --accept-data-loss --without-majority` | 5 | 0.1 |
| `LastPrimary` | The disk on which a primary has acknowledged alone is lost, or from before its term | The same | `promote --accept-data-loss`, and after a refusal the same | 20 | 6, and 19 with k = 0 only |
| `RepeatedOverride` | A node is in the term of a forced promotion that has no frame | The same, unless that promotion finishes | As for `Majority` | 3 | 0.2 |

The operator reads the reply to each declaration. It repeats one only to a node that has answered with an error or has restarted, and to none while the
process that has committed it runs. The exception is a declared id that runs again from a snapshot: it can be enrolled and lost anew.
An independent reader (a model) found that an earlier version repeated every 3 s, so a cluster that ignored an accepted declaration could pass.
Another found that no wait was asserted for an id that had ever been declared. Now only a declaration that a node has accepted or not answered
suspends the assertion. A refused one does not (`wait_is_asserted_after_a_refused_declaration`).
Repetitions are limited to 10 per 100 seeds, and all forced promotions together to 5, or to 20 with rollbacks. The limits apply to the seeds of `tests/seeds.rs`.

`indexes` and `columns` first applied them to 30 seeds, which allows one `NewFollower`. At the measured 1.3%, a change of the schedules fails that 6% of the time, and it did: the tests got 100 seeds.
A reader (a model) called that weaker. We tried the 30 seeds again, and `indexes` had two such steps, each with its precondition. So the 100 stay, with lower limits. The table has the binomial probability that the test fails.

| True rate of a step | At most 1 of 30 | At most 5 of 100 | At most 4 of 100 (now) |
|---|---|---|---|
| 1.3% | 6% | 0.2% | 1% |
| 5%, the limit | 45% | 38% | 56% |
| 10% | 82% | 94% | 98% |

Likewise, at most 1 `RepeatedOverride` in 100 seeds replaces none in 30: at 3% they fail with 81% and 60%.

**Compared with `13509e9`.** `Voters`, `Followers` and `NewFollower` are its five declared waits. `Majority`, and `LastPrimary` for a lost disk, are the promotions that it forced at its timeout. Two steps have no counterpart there.
Each ends a wait that the new protocol has on purpose, is in the runbook, and is asserted until the operator acts:

- `LastPrimary` after a rollback with k = 0. [Two histories](#sweeps-of-the-new-failover-protocol) look the same, and 0.2.0 lost commits in one.
- `RepeatedOverride`, after a crash within a forced promotion. The candidate may have won with other supporters, and be absent or on an older disk now. The running nodes cannot tell, and the consent was given to the process that ended.

The earlier protocol needed a history of the voters here, and an exemption for a change that may have settled. Both are gone with it.

Four first guesses for the new protocol were wrong, and failed 13 of the first 3,200 seeds. None needed a change of the product.

- Followers report an unfinished forced promotion while a slow one still runs.
- One restart can need declarations for a voter and for a follower. The operator repeated the first to a node that refuses it, and never made the second.
- After the loss of its quorum, a running primary with k = 0 also waits for its lost followers.
- An emptied node with `--no-vote` does not replace the voter that a promotion had made of it.

**One violation was not reproduced.** In a sweep at 66a8b10, `failover` 2802000237 failed. The same binary passed that seed in eight runs alone
and in two sweeps of its neighbours, so something outside the seed could change a run. It was [an address in the row cache](bug-simulation-depends-on-addresses.md).

## Histories that fork

The model of the rows allows no loss, so the random simulation overrides only where no commit can be lost. `random_histories.rs` in the directed tests has no such model, and relies on `History` alone.
It rolls back or clones one disk, or uses every override at any time, also on a healthy cluster. The cluster must then converge by the runbook.

`History` also checks reads. A node's lag must cover every commit that it has not applied (`FreshRead`), and a `READ LATEST` must see each commit that was acknowledged before it (`LatestRead`).
Such a read adds heartbeats, which could hide a missing one, so only a third of the simulation's seeds have them.

The first check of `ForcedLoss` was wrong twice. Of two histories that have forked already, a promotion can keep only one. And a node that enters the term but refuses its vote is no supporter.

## Sweeps of the new failover protocol

Fresh seeds, mostly of `transitions` and `old-disks`, with their own k and with `--sync-followers` `default`, 0 and 2. None violated an invariant of the data. They are far fewer than the 100,000 that the rarest earlier defects needed.

| Code | Seeds | Failures |
|---|---|---|
| Through 3f7757c | 3,200 | 13, by the four wrong guesses above |
| af45bfd to 8c519e1 | 6,460 | 6 with k = 2: four clusters had too few willing followers, and two needed a step that the operator lacked |
| ea973ce | 3,570 | None |
| e4dd467 | 2,020 | [A stall of the product](bug-late-answers-postpone-reelection.md), and the first case below |
| 428fa30 | 1,450 | None |

Of 3,000 random histories at 1c5acbc, four failed. One was a loop of elections after a declared voter had returned (`declared_voter_that_returns_and_votes_causes_no_further_elections`), two were errors of the test, and one is the last case below.

With the clock's gap and stored declarations, 29,000 further seeds over all modes ran on six successive builds, and 3,000 random histories. None lost a commit or gave a wrong answer.
Three seeds and four histories failed. The last build had no failure in 9,800 seeds.

These seeds failed later. Their numbers are historical.

| Seeds | Cause | Fix |
|---|---|---|
| `random` 7100000166, 7100000256, 7100000997: `FollowerPrefix` just after `--lost` | The oracle. The primary had stepped down to force a term, and synced its own last frame as a follower | Without failover, node 0 extends the model in either role |
| `failover` 7100000969: a wait for `previous_address` | The product. The winner of a switchover crashed before its epoch frame, and took its predecessor, which ran and voted at the logged address, for its original | A supporter at that address ends the wait |
| `old-disks --sync-followers 2` 5200016303, and later `failover` 41 and 157: too few voters, beside followers of a relay | The product waited for ever, with idle candidates | A cascaded follower without `--no-vote` moves to the primary while there are at most k voters |
| `old-disks --sync-followers 0` 5400014146: a wait seemed to end by itself | The operator's removal of a surplus voter bypassed its record of declarations | It uses that record |
| `transitions` 40145: a copy that knows no address | The operator lacked the documented step | It gives such a copy `--follow` |
| `transitions --sync-followers 2` 54085 | The operator forced the promotion of a node with `--no-vote`, and kept that flag | It removes the flag |
| `transitions` 40464, and later `failover` 92: a forced promotion finished without a second command | The oracle. A candidate repeats a failed attempt for the same command | The wait is asserted only if that process has ended |
| `old-disks` 8400100175: a false halt | The product. A follower stayed halted between its rewind and its next connection | The rewind ends the halt |
| `old-disks` 8500100317: with k = 0, a primary waited for a destroyed clone | [The product](bug-snapshot-recovers-lost-frame.md). We first blamed the operator, and let it restart the primary and declare the clone lost | That exemption is deleted |
| Random history `Overrides` 20867: a restarted primary reported `election` for ever | The product. It took the primary of an earlier, forked term for one that it could fetch from | It reports `forked_history` |
| Random history `Clone` 10306 | [The product](bug-forced-promotion-prefers-empty-term.md) | |
| `small-disks` 9401532: a voter and a named follower were lost while k rose, and the primary restarted | The operator declared only the voter, because the oracle expected a wait for followers only with k = 0. The wait is needed: that follower may lack the rise, and have an older membership in which the lost voter could promote it | The oracle requires it whenever the membership names followers (`named_follower_is_declared_lost_with_a_voter_that_is_lost_while_k_rises`) |
| `old-disks` 31700018022: the only possible candidate stayed in `reseeding` | [The product](bug-seed-keeps-lost-source.md#the-last-voter) | |
| `columns` 31000051000: a primary waited for a running follower without a database | [The product](bug-empty-member-blocks-its-relay.md#the-same-follower-blocked-a-declared-loss) | |
| `transitions` 31100077005: a copy of the first primary, which knows no other node, was never called | The product called only its three latest former voters, and the ids of replaced disks had filled those | It calls all of them in turns, three at a time |
| `columns` 32500008001: a seed took over 120 s after repeated power losses | [The product](resumed-copies.md#what-to-trust-after-a-crash) backed off for each damaged partial file | It continues at once |
| `transitions --sync-followers 0` 32400050011: the winner of a switchover lost its epoch frame, and a follower its disk | The oracle took the running predecessor for the last primary. The wait is needed: an older disk of the winner looks the same, and may lack commits that only that follower has | The oracle uses the last stored term (`follower_is_declared_lost_after_a_winner_has_lost_its_epoch_frame`) |
| `old-disks --sync-followers default` 32100127014, and `--sync-followers 0` 41200050016: a node got a snapshot with a frame that a power loss had removed since | [The product](bug-snapshot-recovers-lost-frame.md) | The witness records which frames only a recovery has covered |
| `repairs` 41400480012: a damaged primary found no peer | The scenario. It retains the log so that its intact node needs no re-seed, but a full disk released that log. The damaged primary then had the only copy of its last rows | A first replacement gave those seeds no disk reserve, and a reader (a model) found that it lost the low-disk paths beside failover. Now half of them have no reserve, and any disk fills. The others keep it, and any disk fills except those that feed the intact node. Left out: a damaged upstream of the only intact copy that falls below its reserve |
| `old-disks --sync-followers default` 41101620077: a follower did not enroll | The oracle. The operator had removed `--no-vote` from the command line of a node that it had promoted, but that process still ran | The oracle uses the flag of the running process |
| `transitions --sync-followers default` 41400700303: `WitnessedBeforeExposure` | The oracle. The frame was witnessed and had its quorum, but the step that read the report also closed the last connection, counted as idle, and so did not extend the model | Such a step is observed |
| `transitions --sync-followers 0` 41401150282: each declaration of a lost voter was refused | The product. The last primary had restarted and voted, and took an old copy of its predecessor for the primary that was starting | The last primary always stores a declaration (`last_primary_that_has_voted_accepts_a_declaration_beside_an_old_copy`) |
| `failover` 41302310011: `LastPrimaryVote` | The oracle. The asynchronous primary had restarted, won a term with its own vote, raised k, and was replaced before it accepted a write. The winner's log held that term, and so all commits | The vote may have gone to a term in the winner's log |
| `transitions --sync-followers 0` 41102430204: a wait for a follower ended by itself | The oracle. That id was not lost: a running copy had applied under it, and reported again after its seed | Such an id counts as existing, so the operator no longer declares it |
| `transitions` 41203370029: a restarted primary waited for that id of a running copy, which the operator used to declare lost | The product. It ignored the `Hello` of a follower whose removal its node file held and its log had lost. That also blocked a follower behind a firewall | A member of either counts (`restarted_primary_takes_the_position_of_a_follower_whose_removal_its_log_has_lost`) |
| `old-disks --sync-followers 0` 41404410021: the winner of a switchover was rolled back to before its election, after others had stored its term | The oracle. This is the wait for the last primary, which it expected only for a term with an epoch frame | It uses the last stored term. That widens the precondition of `LastPrimary` |
| `small-disks` 41104900006: a voter halted with a forked history, with k = 1 | [The product](bug-empty-voter-completes-quorum.md), which could have lost commits | An empty voter counts like an old disk |
| `indexes` 31400057003: an index was still unswept 120 s after the last commit | The product. A sweep of 38 s was followed by a pause of three times that, on an idle primary | The pause ends 2 s after the last commit |

**Why k = 0 needs a forced promotion after 19 of 100 runs with old disks.** Each is a primary that is rolled back to before its last election. In one history its disk was rolled back in place. In the other, the current disk exists and
holds commits that no follower has, and an old image was started at the same address by mistake. The running nodes have the same disks and answers in both, and to go on loses acknowledged commits in the second, which 0.2.0 did.
So the wait stays. The test of the seeds allows more than 5 forced promotions per 100 only as far as there were such rollbacks.

## Planted bugs

`scripts/test-mutations.sh` (at first `plant-bugs.sh`) applies each patch to a temporary copy and runs only the simulation's quick tests.
The table is from `e2ec3fe`, except for `cut-at-quorum-lsn` and `publish-before-witness` (`verification.md`). A patch can also name a directed test, because which seeds reach a rule
changes with the code.

| Patch | Caught by |
|---|---|
| `acknowledge-before-witness` | `WitnessedBeforeExposure` |
| `ship-before-fsync` | `FollowerPrefix`, `WitnessedBeforeExposure` |
| `trim-at-corrupt-frame` | `DamageDetected` |
| `apply-chain-early` | `ViewEqualsModel` |
| `repeat-frame-on-resume` | `Convergence`: the running checksum refuses the frame, so the follower is stuck but right |
| `report-lsn-too-high` | `ViewEqualsModel` |
| `skip-directory-sync` | `NoFalseError`, `DamageDetected`: the witness turns the lost segment into a halt |
| `skip-witness-sync` | `WitnessedBeforeExposure` |
| `skip-table-file-sync` | `NoFalseError`, `DamageDetected` |
| `skip-tail-rewrite` | `NoFalseError`; it takes a failed sync, a restart and then a power loss |
| `cut-at-quorum-lsn` | `Durability` |
| `publish-before-witness` | `WitnessedBeforeExposure` |
| `keep-window-across-segments` | `NoFalseError` |
| `skip-packed-frame-check` | `DamageDetected`, `NoFalseError` |
| `replay-uncommitted-frames` | `FollowerPrefix`, and `recovery_replays_no_frame_that_lacks_its_quorum` |

Each patch of a failover rule names a directed test that fails with it. The second column is from the quick seeds of `transitions` and `old-disks`, and of `failover` for two patches,
in one build with a switch for each bug. The script requires no violation for a patch that is marked `Simulation: missed`.

| Patch | Caught in those seeds by |
|---|---|
| `count-restarted-voter` | `Durability` |
| `ignore-earlier-voters`, `elect-without-followers` | `FollowerPrefix` |
| `serve-unannounced-follower` | `FollowerPrefix` until the seeds shifted, as the loss needs a rare rollback. `NamedFollower` now checks the rule itself |
| `elect-without-last-primary` | `Progress`, until the seeds shifted: the loss needs an unshipped commit. `LastPrimaryVote` now checks the rule itself, and fails 2 of 100 `old-disks` seeds, and 4 of 30 with k = 0 |
| `ship-early-without-quorum` | Nothing at first. `early_shipping.rs` compares each follower with the witness of its running primary, and fails 80 of 100 `transitions` seeds |
| `read-before-replay` | `Freshness`, in 11 of 30 `transitions` seeds. The check used to assume that a read waits for the acknowledged LSN; it now calls the server's function |
| `remove-asynchronous-database` | `Durability`, in 3 of 20 `small-disks` seeds. Any removal after a full disk used to be excused |
| `confirm-without-quorum`, `answer-latest-from-earlier-round` | `Freshness` |
| `commit-with-too-few-syncs` | `NoFalseError` |
| `vote-for-shorter-log` | `NoFalseError` |
| `reuse-lsn-after-election`, `force-promotion-without-jump` | Nothing at first. `UniqueLsn` now also covers uncommitted frames and the length of a jump |
| `ignore-stored-primary-term`, `ignore-primary-term-during-rise`, `force-term-without-commits` | Nothing. They need a term that was won beside its clone's, or of which no follower has a frame, and the seeds allow no such loss. 200 random histories with `LastPrimaryVote` did not reach the first two either |
| `skip-fixed-lsns-at-restart` | Nothing, for the same reason. The random histories used to excuse reused LSNs together with the unshipped commits of a rollback. They no longer do, and 1 of 100 with a sole voter finds this bug |

With `vote-for-shorter-log`, `forced_promotion_of_a_lagging_follower_keeps_the_commits_of_its_supporter` fails by `ForcedLoss`. A commit of a frame of an earlier term is caught only by a unit test of the tracker, and so has no patch.

## Fuzzing

Each of the eight targets in `fuzz/` ran for 110 s and found nothing: from 106,000 inputs
(`replication_messages`) to 16 million (`resp_requests`). That is a smoke test. Frames, manifests and
messages get valid checksums. Table files do not, because their reader trusts a verified extent by design.

## What it found, and wrong guesses

One product bug, in `bugs.md`: unsynced ancestors of the data directory. The other four failures were
errors of the simulation. Each change to the simulation changes what a seed does, so these seeds are historical.

- Seed 14: a follower halted while the primary ran on an old disk. That is the specified behavior. A
  halt is now allowed for a process that overlapped such a period, and must end with it.
- Seed 5300: a follower started from a copy of a *running* primary held a frame that the primary then
  lost in a power failure. Such a copy is a fork, and operators must not use one. The simulation now uses
  a copy only once all of its frames have become durable.
- Seed 1395 and others: "the primary's log has lost a frame". Steps nested in recovery had checkpointed and
  truncated recovered frames before the model read them. The log started after the frame, and did not end before it.
- Seed 6318: a seed job reported a full disk after the space was back.

## Limits

- Steps interleave only at I/O. Races between two instructions, lost wake-ups, the server and the TCP
  driver are left to the tests of real processes.
- Recovery is never preempted. Clocks differ in origin but not in rate.
- An old primary disk is a file copy with a remembered follower ahead of it. Block-level rollbacks and
  forks have scripted tests in `crates/replication`.
- Errors of `IMPORT.PART` are accepted without a justification, and so is any `TRYAGAIN`.
- If a damaged copy recovers frames that the model has not seen, only its durable LSN is checked. That
  was 8,545 of the second run's 62,459 random flips after a crash.
