# Bugs found by the fault tests

## `waybill verify` passed without comparing a copy of the primary

- **Symptom:** given two primaries that had diverged from one backup, `verify` printed "found no other
  node to compare" and exited with status 0. `status` listed only one of them.
- **Cause:** discovery merged addresses with the same `node_id`, so that a name and a number count once.
  A copy of the primary's directory keeps that id. The earlier test compared two unrelated databases.
- **Fix:** `INFO` has a random `run_id` per process, and discovery uses that.
- **Test:** `verify_reports_one_differing_value_at_equal_lsn`.

## Damage that a read found did not reach `last_error`

- **Symptom:** clients got `CORRUPT` while `INFO` and the node's log showed nothing. At 2 TB the scrub
  can take 36 hours to reach the file.
- **Cause:** only background steps and the sender reported corruption. Reads, prefetches and digests
  hold a view, not the database, and converted the error straight into a reply.
- **Fix:** all views of a store share a slot for the first damage, which `get` and `scan` fill. One place
  then covers every caller, and a successful read does no extra work.
- **Test:** `damaged_checkpoint_block_gives_corrupt_and_never_a_wrong_row`.

## A client that stalled inside a request kept its buffer forever

- **Symptom:** found by reading the code for the test. Such clients could hold almost the whole connection
  budget for good, so that any further large request put every connection into overload mode.
- **Cause:** only a connection with a large-request permit had a receive timeout, and permits are taken
  only once the budget is exceeded. Waiters for a permit also kept waiting after memory was free again.
- **Fix:** any partial request whose buffer counts against the budget has the timeouts of an unread reply
  (60 s, or 5 s under overload). Waiters continue when the budget recovers.
- **Wrong guess:** that waking the waiters would drain a queue of stalled clients quickly. With 20 of
  them and a 16 MiB budget, the waiters' own buffers keep the budget exceeded, and the log shows two
  disconnects every 5 s. A large request behind them waits that long; small ones do not wait. A shorter
  timeout would also disconnect a healthy importer that pauses, so this stays, as a documented limit.
- **Test:** `clients_that_stall_mid_request_leave_memory_bounded_and_others_served`. Without the timeout,
  its first client is still connected after 75 s.

## A power loss could remove a whole database whose initialization had been repeated

- **Symptom:** after acknowledged commits and a power loss, the data directory did not exist. Found by
  `waybill-simulation disk-faults` (seed 0, the first directory sync fails) and by random seed 37, both
  in the simulation of `825a4d4`.
- **Cause:** `waybill init` synced the entry of an ancestor directory only if it had just created it. If
  an attempt was killed or failed between the two, the next one found the ancestor and never synced it.
- **Fix:** `f632383` syncs every ancestor. An existing entry is not evidence of a durable one.
- **Test:** `repeated_initialization_syncs_ancestors_that_a_killed_attempt_created`.

## The Rust client opened an import's connection without TLS or a password

- **Symptom:** `waybill bench` on a TLS cluster failed with "this node accepts only TLS connections". The
  client had by then written the first part in plain text.
- **Cause:** an import has a connection of its own, which was still opened with `Connection::connect`.
  That function kept its signature when the connector was added, so the compiler did not list its callers.
- **Fix:** the import uses the client's connector. No other library or subcommand code calls the plain function.
- **Test:** `client_subcommands_work_on_a_secured_cluster`.

## A scrape of `/metrics` panicked after a new error code was added

- **Symptom:** once the change feed had added `TRUNCATED`, every HTTP request that observed the node panicked,
  which aborts a release build.
- **Cause:** the error counters are indexed by discriminant, and their number came from a hand-written list of
  the codes. A comment asked for the list to be updated; the two changes were written at the same time.
- **Fix:** the list is derived from the enum.
- **Test:** `metrics_count_every_request_of_every_thread`.

## An unfinished first backup could mix with another database's

- **Symptom:** found by reading. After an interrupted first backup, the repository accepted another database,
  and a restore could then meet log objects of both with equal LSNs.
- **Cause:** the database id was stored in `head`, which is written last.
- **Fix:** the id is the first object written, and a restore to the end also checks the head's running checksum.
- **Test:** `damaged_table_file_of_node_is_not_archived`.

## Nodes exceeded `--memory-limit`

- **Symptom:** under the history checker, up to 1,480 MiB at a limit of 1 GiB, and 930 at 256 MiB.
- **Cause:** freed memory that the allocator and the memtables' page pool retained was outside every share.
- **Fix:** the node measures its resident size and releases memory near the limit; see [scaling](scaling.md).
- **Test:** unit tests of the control rule. The peaks themselves are a benchmark, which the checker prints.

## An import put healthy followers seconds behind

- **Symptom:** 2 to 8 s of lag during a 200 MB import, only on separate machines.
- **Cause:** the primary logged parts faster than a link carried them, and later commits queued behind.
- **Fix:** parts wait while a direct follower has unsent log. Followers of a relay are still affected.
- **Test:** unit tests of the rule and its bound, in `import_pacing.rs`.

## Cold reads delayed cached ones by hundreds of milliseconds

- **Symptom:** a p99 of 110 to 780 ms for cached rows while other clients saturated the disk.
- **Cause:** a miss of `RWF_NOWAIT` submits the read on the calling I/O thread, and up to 256 blocking
  threads competed with those threads for the cores.
- **Fix:** see [cold reads](cold-reads.md).

## An old copy of the primary elected itself, giving one term two primaries

- **Symptom:** `SinglePrimary` in `waybill-simulation failover`, seed 28 of an unrelated change. 3,000 seeds
  before it had passed. The real followers halted as forked, so no commit was lost.
- **Cause:** the copy dated from before the first enrollment. It remembered no follower, so it passed the
  start-up check, which cleared its mark as a copy. It then heard of a later term, stepped down with its node id,
  and was the only voter of its membership.
- **Fix:** `219404e`. The mark stays until the epoch frame commits, and a membership that is too small to commit
  starts no election.
- **Test:** `disk_from_before_the_first_enrollment_never_elects_itself`.

## A node with an old or empty disk served stale reads during a failover

- **Symptom:** the history checker saw a node's reads go back from LSN 197622 to 193076, for 2 s.
- **Cause:** a restarted follower may catch up from a serving follower, and that one was partitioned and stale.
- **Fix:** `219404e`. In a synchronous cluster only a voter that has applied its own whole log may do that. Any
  other node needs a lag that reaches back to no earlier than its start.
- **Test:** `empty_or_copied_disk_does_not_vote_in_place_of_the_original`.

## No lossless promotion was possible although all nodes were up

- **Symptom:** `Convergence` in `waybill-simulation failover`, seed 270.
- **Cause, as far as the trace shows:** a candidate raised the term on the strength of an outdated membership
  and lost. Later proofs needed its vote as a possible primary, but left it out because it was not a voter.
- **Fix:** `8cc73a6` counts former candidates, and checks the proof again after fetching the log.

## Followers could not elect a primary just after synchronous mode was switched on

- **Symptom:** `paused_primary_acknowledges_nothing_and_saves_its_suffix` timed out, before the feature landed.
- **Cause:** the followers were killed before they had stored that the change was committed. They then also
  needed an election under the asynchronous membership, which takes the primary's vote.
- **Fix:** an asynchronous membership ends with the next membership frame, and the witness stores the commit of a
  membership at once.

## A sender panicked while its node shut down

- **Symptom:** "A Tokio 1.x context was found, but it is being shutdown", and SIGABRT instead of the exit status.
- **Cause:** after `block_in_place`, the task went on running on its thread although the runtime had stopped.
- **Fix:** `7e10c51` yields there, which lets the runtime cancel the task. There is no test of this race.

## Both clients hid a wrong password behind a node that was down

- **Symptom:** with a wrong password and one listed node down, connecting failed with "connection refused".
- **Cause:** when no node answered, the search for the primary reported the first error. The Python client's
  passwords had only been tested against a fake, with one address.
- **Fix:** an error reply takes precedence over a failed connection.
- **Test:** `client_reports_wrong_password_although_a_node_is_down`, and `test_security.py`.

## `waybill cluster` on a restored directory served an empty database

- **Symptom:** `restore --data-dir DIR`, then `cluster --data-dir DIR`, started without any table. No data was lost.
- **Cause:** `cluster` found no `DIR/primary`, and created a database there, inside the restored node.
- **Fix:** it refuses a directory that is itself a node's.
- **Test:** `cluster_creates_no_database_inside_the_directory_of_a_node`.

## An old copy of the primary never found the cluster again

- **Symptom:** `Convergence` in `waybill-simulation failover`, seed 1491. The node waited for its followers forever.
- **Cause:** it asked only the voters in its log for a later term, and that log preceded their enrollment.
- **Fix:** during the start-up check it also asks its remembered followers, and a deposed primary starts its search
  at the node that named the later term.

## A restarted follower served before it had caught up with a live primary

- **Symptom:** the simulation's `Freshness` check failed for seeds 701329 and 703141, 2 of 3,142. A follower
  served a state about 55 ms older than its own start. Its LSN was right, and nothing was lost.
- **Cause:** its first survey ended after about 30 ms with an answer from a lagging follower only. It took the
  primary for dead, and counted itself as caught up with that follower.
- **First fix:** `fc4e5a8` waited one election timeout from the start. A review showed that a follower whose catch-up
  takes longer than that was still misled by one lost connection and one unanswered survey. Its test replayed the
  two seeds, which describe another run after any change to the order of I/O.
- **Fix:** every survey must miss the primary for an election timeout, and any accepted connection restarts that
  wait. A primary that is unreachable for longer is still indistinguishable from a dead one.
- **Test:** `restarted_follower_does_not_mistake_a_short_outage_for_a_lost_primary`.

## A follower went from `halted` to `serving` without catching up

- **Symptom:** `Freshness` in the simulation, seed 707255. A follower halted while the primary ran on an old disk.
  When the right disk returned, it reported `serving` at LSN 24 at once, although LSN 44 preceded its own start.
- **Cause:** a halt only masked the phase, and the next accepted handshake removed the mask.
- **Fix:** the follower is `catching_up` after a halt, so `/ready`, its own followers and its peers wait for it.
- **Wrong guess:** that it should also answer `LOADING` until then. It answers reads during the halt, so that would
  hide no stale state, and would fail reads in every failover that involves an old disk. The check is unchanged.
- **Test:** `follower_that_leaves_a_halt_answers_reads_but_is_not_serving_until_it_has_caught_up`.

## Command-line tools took a follower's position for the primary's

- **Symptom:** found by reading. `waybill tail --once` could exit with status 0 before an acknowledged commit, and an
  export could omit one.
- **Cause:** `tail` took its end from a snapshot on a follower. The export asks the primary with `TABLE.LIST`, but the
  client's first search gave up 100 ms after any answer, and a follower answers that command without a redirect.
- **Fix:** `tail` asks the primary, and the first search waits until a primary has answered or all nodes have.
- **Tests:** `tail_once_waits_for_a_lagging_follower`, `tables_come_from_a_primary_that_answers_later_than_its_follower`.

## A frozen node kept stalling the clients

- **Symptom:** found by reading. One second after a read had timed out, both clients sent reads to that node again. Its
  kernel accepts connections, so every caller soon waited another 10 s. The Python client also left a frozen primary
  only after that timeout.
- **Fix:** a node gets reads again once it has answered a probe that no caller waits for. The Python client searches
  while a write is unanswered, as the Rust client does.
- **Tests:** `reads_return_to_a_failed_follower_only_once_it_answers_a_probe` in both clients, and
  `test_commit_leaves_a_frozen_primary_before_its_request_timeout`.

## An export removed permissions from the file that it replaced

The temporary file was created with the old mode, less the umask, so a group lost its write access. The mode is now set
explicitly. Test: `replaced_file_keeps_permissions_that_the_umask_would_remove`.

## After a promotion, a restart on other ports left no primary

- **Symptom:** `waybill cluster`, `promote`, then `cluster` with another base port. Every node waited as a follower.
- **Cause:** two. The promoted node took its changed `--follow` value as an order to step down. And the others
  looked for a primary only at the logged addresses, which only a primary can update.
- **Fix:** a promoted node asks the new address for its term, and steps down only for a later one. Ignoring the flag
  instead would let a deposed asynchronous primary accept writes. Requests and answers carry the addresses of members
  that have moved, so nodes that all reach one member find the primary, or elect one.
- **Found afterwards** by the simulation, once it changed addresses: an old copy of the first primary knew no current
  address, and so never heard of the later term. A primary's requests now carry its term. And two asynchronous followers that
  named each other waited forever; a follower without known ancestors now falls back to the primary that it finds.
- **Test:** `cluster_keeps_its_promoted_primary_when_it_restarts_on_other_ports`, and `addresses.rs` of `replication`.

## The simulation required a follower to keep frames that no quorum had counted

- **Symptom:** `Durability` in `waybill-simulation failover`, seed 100078 of the time. A follower cut its log from
  LSN 23 to 16, although the model held LSNs 17 to 23 as committed.
- **Cause:** an error of the check. The frames were from term 2, and committed only with the epoch frame of term 5,
  which this follower had not received. It then fetched from a log of term 3 that lacked them. Raft allows the
  same: the follower's copy was part of no quorum, and it fetches the frames again.
- **Fix:** the model records which frames a later term committed. A node must keep those once it holds that term's
  epoch frame or has applied them, and all others as before. The runbook no longer says that `diverged/` holds only
  unacknowledged commits.

## The first primary refused to restart after a failed write during a switchover

- **Symptom:** `NoFalseError` in `waybill-simulation failover`, seed 100635 of the time: "data directory belongs to a
  follower; pass --follow". No data was affected.
- **Cause:** the node stepped down, and failed to store its vote. A later write stored the role, still with term 1,
  and a follower of term 1 was taken for a directory that no promotion had touched.
- **Fix:** a node that follows each primary and never had an upstream is a former primary, whatever its term.
- **Test:** `primary_that_cannot_store_its_vote_restarts_with_its_command_line`.

## One slow page ended a paged scan

- **Symptom:** the demo's test once failed with a read timeout, at a load average of 190. It was not reproduced.
- **Likely cause:** the demo's audit reads pages of 5,000 rows. Replies above 256 KiB are built on the blocking threads,
  which run at nice 10. On two cores beside 12 busy loops, the audit of five nodes took 11.2 and 8.5 s, and 5.8 and 4.4 s
  with those threads at nice 0. The clients never resent a read of a snapshot, so one page above 10 s was fatal, as was
  any lost connection during an export.
- **Fix:** a snapshot belongs to a node and not to a connection, so both clients now resend to that node. The niceness
  stays: it protects the I/O threads.
- **Tests:** `snapshot_read_is_resent_to_the_same_node`, `test_snapshot_survives_a_lost_reply`.

## The scrub stalled after a cut of the open log

- **Symptom:** found by reading. After a node had removed diverged frames, it scrubbed neither its log nor its
  checkpoint until the log had regained its old length. On an idle cluster, damage stayed unreported for that long.
- **Cause:** a pass ends at the LSN that was durable when it began, and the cut had removed that frame.
- **Fix:** a pass ends at the durable LSN at the latest.
- **Test:** `scrub_completes_a_pass_whose_last_frame_was_cut`.

## A relay could take its own cut for a fork

- **Symptom:** found by reading, and never observed. A follower whose handshake overlapped the cut would halt with
  `Forked` until a later attempt was accepted. No data would change.
- **Cause:** the relay read its durable LSN before the cut and looked up the follower's frame after it.
- **Fix:** it reads the durable LSN again after the lookup, and then postpones the follower as it does after a cut.
- **Test:** `relay_does_not_take_its_own_cut_for_a_fork`. The simulated disk runs the cut when the lookup opens its
  segment. Without the fix, the follower halts with "forked history".

## Three checks were weaker than they looked

- **`ReportedLsn` of the history checker** accepted any LSN in the window of a `COMMIT.RESOLVE`, and the window of one
  without a reply had no end. The first such request therefore disabled the check for the rest of a history. Each fenced
  id now explains one LSN. Test: `lost_resolve_explains_one_unknown_lsn_before_its_repetition`.
- **`chain-crash` could miss its crash before the witness** and still pass, because it timed two syncs with sleeps. It
  now holds the syncs of the witness alone, and fails if the import is absent.
- **`Durability` of the simulation** ignored the committed frames of a log whose last frame was not committed
  (`verification.md`).

## Every cold block entered the block cache

- **Found by** reading the read path. A block was admitted on its second request, but the repetition of a missed read counted
  as the second, and the mark of the first never expired. Answers were right; cold blocks displaced hot ones.
- **Fix** (37849e2): only a completed read counts, and only while it is recent.
- **Test:** `admits_a_key_only_if_it_was_offered_recently`.

## An asynchronous follower on an old or empty disk served stale reads while the primary was down

- **Symptom:** `MonotonicReads` in `waybill-checker faults --scale 0.5`, seeds 3300 and 3401, 2 of 12 rounds. A follower's
  reads went back from LSN 518105 to 507094, and from 561643 to 553456. They were right at those LSNs, and nothing was lost.
- **Cause:** the follower started on an old disk, found no primary for an election timeout, and caught up with a serving
  follower that was itself behind. `219404e` had closed this only for synchronous clusters. Earlier runs on 32 cores did not
  show it; on 8 cores the primary takes longer to recover.
- **Fix:** an empty or copied directory serves only once it holds all that was acknowledged before its start. The node file
  records whether the node has served, because a second restart would otherwise make a copy look like the original.
- **Rejected:** the synchronous rule, under which only voters serve without a primary. Every restarted follower of a relay
  would answer `LOADING` until the primary returns.
- **Not fixable:** a block-level rollback. Only the primary knows a bound on what the follower had shown, so the choice is
  between this limit and no restart without a primary. `docs/promises.md` states it. The logs do not say which kind of
  copy the two rounds had restored.
- **Test:** `empty_or_copied_disk_does_not_serve_from_a_stale_asynchronous_follower`.

## A follower on an old disk never found a primary at a new address

- **Symptom:** `Convergence` in `waybill-simulation failover`, seeds 7003610 and 7100284 of the time. The node answered
  `LOADING` indefinitely. No data was affected.
- **Cause:** the first primary, which has no `--follow`, got a disk on which it was a follower, from before all addresses
  changed. The current primary kept calling it. But only a primary acted on the later term in such a request, and the
  sender's address was noted only if the old log named its node id.
- **Fix:** a follower remembers the sender as the primary, and connects to it if it follows each primary.
- **First fix:** it left the connection to the next survey. A node with an empty log has no membership and never surveys
  (seed 7103942).
- **Test:** `old_copy_of_a_follower_that_knows_neither_the_primary_nor_an_address_rejoins`.

## The `MaxLag` check ignored some acknowledgements

- **Found by** review. It counted only replies to `COMMIT`. A commit is also acknowledged by `COMMIT.RESOLVE`, and a schema
  change by its own reply.
- **Fix and test:** all of them count; `detects_read_that_is_older_than_its_max_lag`.

## `DB.CHECKPOINT` could return an earlier error

- **Found by** review. After a failed flush, the command returned that error until the retry 1 s later, even if the
  disk had space again.
- **Fix:** the request clears the error and wakes the flush.
- **Test:** `checkpoint_request_does_not_repeat_the_error_of_an_earlier_flush`. Without the fix, it gets the old `ENOSPC`.

## The `MAXLAG` test rejected a legal answer

- **Symptom:** `maxlag_refuses_reads_while_link_is_silent` failed once. With a delay of 300 ms before its commit, it
  failed 2 of 16 runs with the old row.
- **Cause:** lag counts from the last heartbeat, so it exceeded 500 ms before the commit was that old.
- **Fix:** the test also waits for the commit's age, and then passed 16 of 16 with the same delay.

## `chain-crash` could crash before the sync that it meant to follow

- **Symptom:** "the import is absent" at `UnwitnessedCommitFrame`, at scale 0.01. Only 11 frames were synced in the second
  before the crash. The import was unacknowledged, so no promise was broken.
- **Cause:** the scenario blocked the witness's sync indefinitely. A lone commit passes all stages on the sequencer's
  thread, so the sequencer could be the blocked thread, and never logged the import's commit.
- **Fix:** the scenario delays each sync of the witness by 1 s, and crashes during the second one. The assertion is the same.

## A deposed copy of a primary served stale reads

- **Symptom:** found by reading, and then reproduced. In an asynchronous cluster whose primary was down, a node that
  started on an old copy of its directory served an older state than it had served before.
- **Cause:** a copy gets a new node id in two places. A follower's copy gets a whole new node file when it opens. A
  primary's copy gets the id when it steps down, and kept the flag that says the node has served. If it had once been a
  follower, it could therefore catch up with a stale follower. The simulation checks monotonic reads only per disk.
- **Fix:** stepping down clears the flag with the id.
- **Test:** `deposed_copy_of_a_primary_does_not_serve_from_a_stale_asynchronous_follower`.

## Commits collapsed after ten minutes on a small cache

- **Symptom:** at `--memory-limit 1GiB` and 40,000 commits/s, commit p99 rose to seconds once the commit ids had
  reached their full retention.
- **Cause:** old files held the pinned 3/4 of the block cache for good, and the filters of the ids did not fit in the rest.
- **Fix:** pins get 3/8 of the cache; see [cold reads](cold-reads.md#the-ledger-load-on-aged-data).
- **Test:** none, because only speed is affected. A run of `waybill bench --mix recent` above ten minutes shows it.

## A restarted follower ignored an acceptance that had just arrived

- **Symptom:** `Freshness` in `waybill-simulation --seed 13106809` at 4af9af9, one of about 40,000 seeds. A restarted follower
  that was connected to the primary began to serve at LSN 79, although 93 was acknowledged before its start.
- **Cause:** the supervisor polls the failure detector before the follower. After an election timeout without a primary,
  the detector let the node serve at the LSN of a stale follower, while the primary's acceptance was in the input buffer.
  No read was wrong at its LSN or went back, and an acceptance one poll later would have allowed the same state.
- **Fix:** the detector does not decide while the follower has unread input.
- **Test:** `restarted_follower_with_an_unread_acceptance_catches_up_with_the_primary`.

## A resumed primary delayed the next election by a second

- **Symptom:** commits paused for up to 2.3 s when a primary froze or was cut off, against about 1 s at the first such fault.
- **Cause:** the late answers of a primary that had resumed raised the time for which every later survey waited for any node.
- **Fix:** each node has its own estimate; see [failover](failover.md#how-long-a-survey-waits).
- **Test:** `late_answers_of_a_resumed_primary_do_not_delay_the_next_election`.

## `init` made the directory of a cluster unusable

- **Symptom:** `waybill init --data-dir data`, on the directory of the README's `waybill cluster`, created a second database beside
  `data/primary`. `cluster` then refused the directory, and advised moving it to `DIR/primary`.
- **Fix:** `init` and `restore` refuse such a directory.
- **Test:** `init_creates_no_database_in_the_directory_of_a_cluster`.

## The Python client wrote rows that it could not read

- **Symptom:** `put` accepted `None` in a field whose type does not allow it. Every later scan that reached the row raised `ColumnTypeError`.
- **Fix:** the write raises `TypeError`, like any other value of a wrong type.
- **Test:** `test_none_in_a_required_field_is_refused`.

## Lag grew without bound on a link that compression would have sufficed for

- **Symptom:** at 150,000 commits/s, a follower on a link of 60 MB/s lagged by 3 s after 13 s. Only links below 50 MB/s were compressed.
- **Fix:** a growing backlog also [starts compression](stream-compression.md#a-link-that-is-faster-than-50-mbs-but-slower-than-the-log), below 100 MB/s.
- **Test:** `compresses_on_a_faster_link_only_while_a_large_backlog_grows`.

## A read behind a commit with an unknown outcome missed it

- **Symptom:** `ConnectionOrder` in `faults --scale 0.5 --seed 23402`, once in about 1,400 faults. A log write failed, and a commit got `UNKNOWN`. The read that was
  pipelined behind it was answered at LSN 142541. Recovery then kept the commit, at LSN 142682.
- **Cause:** a read waited for the outcomes of its connection's writes, and took `UNKNOWN` for one. A deposed primary did the same.
- **Fix:** such a read closes the connection. An error reply would have to repeat for as long as the node cannot learn the outcome, and a new connection has no earlier commits.
- **Test:** `read_behind_a_commit_with_an_unknown_outcome_is_not_answered`.

## A copy of a primary from before its first follower started at once

- **Symptom:** `FollowerPrefix` in failover seed 27102861. The copy logged an epoch and took it as committed, less than 1 ms before it learned of a later term.
- **Cause:** a copy waits for the followers that it knows, and this one knew none.
- **Fix:** it waits the start-up time plus an election timeout, in which followers and a successor find it. The start-up time alone failed in seed 33403633:
  a successor calls a voter only after an election timeout of silence. An unbounded wait would stop every restored single node.
- **Limit:** if nobody reaches it in that time, it still serves. The docs now say so. The simulation does not exempt that case, so a rare seed can report it.
- **Tests:** `copy_of_a_primary_from_before_its_first_follower_does_not_serve` and `..._waits_for_the_call_of_a_successor`.

## Nobody knew the address of a candidate that was not a voter

- **Symptoms:** `Convergence` in two failover seeds. In 26803053, a former primary without `--follow` lost an election to a node whose enrollment its log lacked,
  and never found it. In 27003502, two non-voters lost concurrent promotions with k = 0, and every later lossless promotion was refused.
- **Cause:** a node asked only the voters in its log and its own last candidate. The winner announces itself only to nodes in an earlier term, and the proof
  of a promotion needs the vote of every earlier candidate.
- **Fix:** an answer has the addresses of the candidates that its sender has voted for, and a promotion surveys again if it has learned one. Only the last
  candidate's address is durable; `docs/failover.md` has the limit that remains.
- **Tests:** `losing_candidate_finds_a_winner_that_its_log_does_not_name`, `promotion_finds_earlier_candidates_that_are_not_voters`.

## A deposed primary took a later term for a rollback of its own disk

- **Symptom:** `NoFalseError` in failover seed 33407992. A primary that was cut off in term 2 halted as outdated when a follower with frames of term 3 connected.
- **Cause:** that follower had missed the election and still reported term 2. It stores a term at a vote or a handshake, and a relay passes on a new term's frames without either.
- **Fix:** the handshake also counts the term of the follower's last frame, so the primary steps down.
- **Test:** `frames_of_a_later_term_depose_a_primary_although_the_follower_has_not_entered_that_term`.

## A restarted primary waited for voters that it had already replaced

- **Symptom:** `Convergence` in failover seed 44600536, with three nodes and k = 1. The primary never committed again.
- **Cause:** it lost power just after a membership had committed, and before it had stored that fact. Commits then had to satisfy the previous membership too,
  and both of its other voters had lost their disks. A follower had replayed the new membership, but only followers learned commits from their peers.
- **Fix:** the primary takes what an accepted follower has replayed as committed.
- **Test:** a row in `earlier_terms_commit_only_with_a_frame_of_this_term_on_enough_voters`.

## A copy of a follower ignored the primary of its own term

- **Symptom:** `Convergence` in failover seed 5012433. The first primary, restored from a copy that was taken just after its vote, never connected to anyone.
- **Cause:** a copy forgets its primary, its log named no other voter, and it had no `--follow`. The primary kept calling it, but it followed a caller only for a later term.
- **Fix (55496f5):** a follower without an upstream also follows the primary of its own term.
- **Test:** `old_copy_of_a_follower_that_knows_no_peer_follows_the_primary_of_its_own_term`.

## Voters streamed from other followers while commits waited for them

- **Symptoms:** `Convergence` in transitions seeds 42413007 and 47090499. Every node held the whole log, but only syncs on a direct stream count.
- **Causes:** a node that follows the primary never probed it from a fallback. And a voter returned to its configured relay as soon as its last membership was
  asynchronous, although the commit of that very change needed it.
- **Fixes (ac3cd62, 5ef78d3):** every follower on a fallback probes. A voter of any membership that may be in force belongs under the primary.
- **Tests:** `voter_on_a_fallback_returns_to_the_primary`, `voter_of_an_earlier_membership_leaves_its_relay_until_the_change_is_committed`.

## A primary on an old disk ended its wait before anyone could reach it

- **Symptom:** `FollowerPrefix` in six transitions seeds, all with k = 0 and a copy from before the first follower, among them 42110660 and 42300713.
- **Causes:** a pause of the process counted toward the wait. And a successor called a voter only after an election timeout, even if its connection had closed.
- **Fixes (955b484, d96dac5):** a pause extends the wait, and a closed connection counts at once.
- **Limit:** a copy that is cut off for the whole wait still serves, as the docs say. It cannot be told from a restored single node, so only requiring
  `--trust-copied-directory` for those would close this. The simulation does not exempt the case: transitions seed 45331285 reported it at 347d698.
- **Tests:** `pause_of_a_starting_primary_does_not_count_toward_its_wait_for_followers`, and a bound on the virtual time in `..._waits_for_the_call_of_a_successor`.

## A restart forgot the addresses of earlier candidates

- **Symptom:** `Convergence` in transitions seed 42021253: after a power loss of all nodes, every lossless promotion with k = 0 was refused. This was a documented limit.
- **Fix (c0b763a):** a vote holds its candidate's address, in the node file too. That also removed a field from each answer.
- **Test:** `promotion_finds_earlier_candidates_that_are_not_voters`, now also with a restart.

## A power loss brought back a retired membership

- **Symptom:** `Convergence` in transitions seed 45381078. As in seed 44600536, the primary waited for two voters whose disks had been replaced.
- **Cause:** the earlier fix needed a follower that remembered the commit. Here all nodes lost power between the commit and their next witness write.
- **Fix (7e3479d):** a node retires a membership only when its witness holds the commit of the next one, and a change is answered only then.
- **Test:** `power_loss_brings_back_no_retired_membership`.

## A relay reported damage in a checkpoint that it had replaced

- **Symptom:** `NoFalseError` in failover seed 46230054: "the checkpoint file is missing or short", with a sound disk. The downstream follower would halt until its restart.
- **Cause:** the relay switched to a seed of its own while it sent one. The sender opened the old files by path, outside the file system that a switch revokes.
- **Fix (541b57a):** it uses its database's file system, so the stream ends with a transient error.
- **Test:** `seed_from_a_replaced_database_ends_without_a_report_of_damage`.

## A merge revived an expired row

- **Symptom:** a re-seeded follower's digest differed at the same LSN. It showed a column that `TABLE.EXPIRE` had deleted, below two merging imports.
- **Cause:** the layers were operand, marker, operand, marker, expired row, and a merge took the first three. It looked the row up on its own, so the lower marker never reached the lower operand. A restart between two imports is enough for a second marker.
- **Fix:** the merge folds each older run into its operand, with that run's marker.
- **Test:** `merge_across_one_expiry_marker_honors_a_marker_below_its_inputs`. The model tests had never built these layers.

## A patch lost its row after an expiry

- **Symptom:** a live row had only the columns of its last update, on one node and without a fault. An independent model hit it in 1 of 22 runs.
- **Cause:** a merge across an expiry marker completed a patch into a whole row, so the bottom merge purged the expired base. The next patch still named that base, and its lookup skipped every run with later versions only.
- **Fix:** at first, a lookup skipped no run that had a marker. But the broken invariant was the run's lowest version, which must count every write that went into it. A merge now lowers it to that of each older run from which it takes an entry.
- **Test:** `patch_finds_the_row_that_a_merge_completed_before_its_base_was_purged`. The store's model test has no operator with base versions, so it cannot find this kind.

## A restart or a switchover took an extra term

- **Symptom:** the rolling restart ended in a later term in 17 of 96 runs on a busy machine.
- **Causes:** a voter did not wait for a better one that was already a candidate, so the vote split. And a paused primary learned the term of a switchover from a survey before the ballot arrived, and then could not vote in it.
- **Fix (8064964):** voters without a pre-vote count in the order of candidates, and a paused primary ignores the terms of followers. The test then failed in 1 of 120 runs, because another voter had rightly replaced the killed primary. It now allows that, and passed 120 of 120.

## Clusters that stopped for good in the simulation

The seeds are those of the build that showed them.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| `old-disks` 5928, 1408 | A removed clone took the address of its destroyed original. A removed node never enrolled, and the status omitted replaced voters | It replaces that voter | `removed_follower_at_the_address_of_a_lost_voter_replaces_it` |
| `old-disks` 6000689, 480 | An asynchronous voter moved behind a relay, so its new address was never logged. Its emptied disk then replaced nobody | The primary logs the addresses of leaves | `voter_that_moves_behind_a_relay_is_logged_at_its_new_address` |
| `failover` 5632 | A copy from a time with k = 0 halted, while the election of its now synchronous cluster needed it | It steps down for a synchronous peer that is ahead | `asynchronous_copy_of_a_primary_that_became_synchronous_joins_the_election` |
| `old-disks` 2513 | A primary was rolled back to before its first seed, and every upstream refused it as a cycle | It takes a new node id | `primary_that_is_rolled_back_to_before_its_first_seed_joins_the_election` |
| `old-disks` 489, 3008, 3513 | The primary waited for a leaf at a previous address | A relay names its leaves in `Hello` | `leaf_that_has_moved_blocks_no_restart` |
| `transitions` 11522 | With k = 0, a promotion needed all voters, and an emptied one could not seed without a primary | An empty node counts as its replacement | `emptied_voter_does_not_prevent_a_lossless_promotion_after_a_restart_of_the_primary` |
| `failover` 888 | A node with a seed but no frame knew no voter, and its relay refused it | The relay accepts it like an empty node | None directed |

Two forks, `old-disks` 1302 and 417, were faults of the scenario: its target had become an asynchronous primary, and was rolled back with a commit that no
follower held. The scenario now converges first. Seed 1302 also showed that a primary which had fetched its frames as an ordinary follower
resumed without a jump, and so reused an LSN. It now always jumps.
In `old-disks` 10313, a promotion made the upstream of an emptied voter a relay. The scenario now points it at the primary, as the runbook says for k = 0.
In 15651 it emptied a node that had no vote, because a destroyed clone made up the count of voters. It now checks their ids.

## Random tests for the two expiry bugs

The store's model test spread its writes over 1,500 keys and had no operand with a base version. The simulation expired one table of three, rarely.
Both now have a dense variant: few keys, runs of very different lengths, and expiry up to one of the oldest live rows.

| Fix that is reverted | `operand_model`: first failing seed | `waybill-simulation operands`: failures in 300 seeds |
|---|---|---|
| [A merge revived an expired row](#a-merge-revived-an-expired-row) | 55 | 4. It was 0 in a first version with small imports and shorter runs |
| [A patch lost its row](#a-patch-lost-its-row-after-an-expiry) | 187 | 10 |

## The 20 GB scenario no longer finished

- **Symptom:** `waybill-checker large-log` hung at its first restart that was meant to succeed.
- **Cause:** a restarted primary waits for its followers, and the scenario keeps its follower stopped. No script ran it after that wait was added.
- **Fix:** it declares the directory current, and `scripts/test-faults.sh` runs it at a hundredth of its size.

`lagging-follower` failed for the same reason, and now restarts the primary before it stops the follower. `chain-crash` had assumed one witness sync at a time. With overlapping syncs, its import
was rightly acknowledged before the crash. Every sync that starts after the commit is sent now lasts until the crash. A first version of that assumed that the load starts a sync within 100 ms, and
failed 1 of 20 runs on a busy machine with an absent, unacknowledged import. The scenario now waits for that sync.

## A repair took a frame from the payload of a damaged one

- **Symptom:** the fuzz target `segments` salvaged a frame that was never written.
- **Cause:** the salvager searched all bytes after the last valid frame. The fuzzer had copied a frame of another run, with the same predecessor, into a payload.
- **Fix:** it searches only behind frames from another node. A damaged frame directly behind those could still hide one, if its writer knew the running checksum.
- **Test:** `salvager_ignores_a_frame_in_the_payload_of_a_damaged_one`.
