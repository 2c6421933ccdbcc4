# Bugs

Each file has a bug's finder, symptom, cause, fix and test. [The README](../README.md#known-issues) lists those that are open,
and [bugs.md](bugs.md) has those from before `154fe1c`.

- [Reads kept running after their client had gone](bug-abandoned-reads-keep-running.md)
- [A node at a member's address answered for that member](bug-address-answers-for-member.md)
- [An applied commit counted as blocked](bug-applied-commit-counts-as-blocked.md)
- [An enrollment, a resignation or an election during a change of voters gave one term two primaries](bug-automatic-actions-during-voter-change.md)
- [A repository without its database id accepted a restored database](bug-backup-adopts-restored-database.md)
- [A backup exited with 0 although a needed object was damaged](bug-backup-audit-skips-objects.md)
- [A continuous backup whose first discovery failed never changed nodes](bug-backup-discovers-only-once.md)
- [A backup gave up its end before the new history had replaced it](bug-backup-end-moves-back.md)
- [One foreign node ended a continuous backup while the others restarted](bug-backup-exits-on-one-foreign-node.md)
- [A backup took the uncommitted frames of a former primary for a fork](bug-backup-false-fork.md)
- [A running backup's lease looked released on S3](bug-backup-lease-looks-released.md)
- [After an outage, a backup accepted a gap from the first node that answered](bug-backup-needless-gap.md)
- [Silent followers paused a continuous backup](bug-backup-pauses-for-silent-nodes.md)
- [A backup took a fork with lower LSNs for a lagging node](bug-backup-takes-fork-for-short-log.md)
- [`backup --checkpoint-interval` bounded no log](bug-backup-takes-no-checkpoint.md)
- [An earlier release restored a newer backup, and then expired rows early](bug-backup-version-not-raised.md)
- [The generator measured a lagging follower on the primary](bug-bench-probes-read-from-primary.md)
- [A checkpoint's upload paused the log's](bug-checkpoint-upload-pauses-log.md)
- [A client stayed on a follower after its name or load balancer had moved](bug-client-keeps-connection-to-follower.md)
- [A client kept the database of the only node that answered at its start](bug-client-pins-minority-database.md)
- [`member remove --lost` was refused although a clone could replace the voter](bug-clone-cannot-replace-lost-voter.md)
- [A primary that had raised k alone ignored the later term of its clone](bug-clone-during-rise-of-k.md)
- [A clone of an asynchronous primary led the same term as its original](bug-clone-leads-beside-original.md)
- [The clone of a candidate re-elects the old primary beside the winner](bug-clone-of-candidate-reelects-primary.md)
- [A follower with the node id of a cut-off primary proved a promotion lossless](bug-clone-proves-promotion-lossless.md)
- [A clone voted in place of its original, and a switchover lost commits](bug-clone-votes-for-its-original.md)
- [`cluster` waited silently for a node that it would never start](bug-cluster-waits-silently.md)
- [A burst of cold reads made cached reads fail](bug-cold-reads-refuse-cached-reads.md)
- [A burst of cold reads took the log's descriptors](bug-cold-reads-take-descriptors.md)
- [A comma in a table name gave another table a receipt](bug-comma-in-table-name-gives-false-receipt.md)
- [A commit hid that the session's earlier commits were discarded](bug-commit-hides-discarded-commits.md)
- [Generations of commit ids stayed in memory if ids were rare](bug-commit-id-generations-leak.md)
- [Commits were acknowledged behind reported log damage](bug-commits-behind-reported-log-damage.md)
- [A synchronous primary waits for a lost voter, and advises no forced promotion](bug-commits-wait-for-lost-second-voter.md)
- [Concurrent exports left files of two snapshots](bug-concurrent-exports-mix-files.md)
- [A damaged segment hid all later log from the scrub](bug-damaged-segment-hides-later-damage.md)
- [A voter that could not checkpoint past log damage blocked commits after another's restart](bug-damaged-voter-blocks-confirmation.md)
- [Three flipped bits trimmed acknowledged commits](bug-damaged-witness-block-hides-damage.md)
- [Delayed frames forked a follower after it had confirmed a rolled-back primary](bug-delayed-frames-fork-follower.md)
- [An abandoned attempt of a schema change undid a later one](bug-delayed-schema-change.md)
- [A delayed stream replaces a later follower set](bug-delayed-stream-replaces-follower-set.md)
- [Deleting a spare segment stopped the primary](bug-deleted-spare-stops-node.md)
- [A deposed synchronous primary kept committing](bug-deposed-synchronous-primary-commits.md)
- [`DB.DIGEST AT` revealed an unsynced commit](bug-digest-reveals-unsynced-commit.md)
- [Ditto marks swallowed rows](bug-ditto-marks-swallow-rows.md)
- [A piped password prevented the renewal of the certificate](bug-drained-pipe-blocks-reload.md)
- [On a disk without any free byte, a drop freed no space](bug-drop-on-full-disk-frees-nothing.md)
- [Two wrong results with `--allow-duplicate-keys`](bug-duplicate-keys-in-imports.md)
- [One request without a password aborted any node](bug-duration-overflow.md)
- [A follower with an earlier node id blocked the primary's restart](bug-earlier-node-id-blocks-restart.md)
- [An emptied relay and its unseeded follower waited for each other](bug-empty-member-blocks-its-relay.md)
- [A voter that had removed its database completed a quorum](bug-empty-voter-completes-quorum.md)
- [A primary that restarted on a full disk waited forever for its epoch frame](bug-epoch-frame-waits-for-flush.md)
- [Without free inodes, a node reported `ok`, exited, and could not start](bug-exhausted-inodes.md)
- [After a restore, an expiry freed no space](bug-expiry-after-lsn-jump.md)
- [`TABLE.EXPIRE` refused a table named `after`](bug-expiry-of-table-named-after.md)
- [Every `export` and `tail` failed while a follower seeded](bug-export-fails-beside-seeding-follower.md)
- [A copy from an export could not apply an expiry](bug-export-lacks-versions.md)
- [An export exited with 0 although its output was deleted, or had another name](bug-export-misplaces-output.md)
- [An export replaced files that it should have kept](bug-export-replaces-files.md)
- [`export` and `tail` skipped their freshness check](bug-export-skips-freshness-check.md)
- [Some exports did not import back](bug-exports-do-not-import-back.md)
- [An unquoted delimiter shifted a row whose last value was empty](bug-extra-cell-shifts-columns.md)
- [The term of a failed candidate made clients refuse the working primary](bug-failed-election-blocks-clients.md)
- [`export` and `tail` failed if a connection was lost during `SNAPSHOT.CLOSE`](bug-failed-snapshot-close-ends-command.md)
- [A failed switchover left an asynchronous cluster without a primary](bug-failed-switchover-leaves-no-primary.md)
- [A feed from `NOW` skipped commits](bug-feed-from-now-skips-commits.md)
- [The feed hid the fill of a dropped column](bug-feed-hides-fill-of-dropped-column.md)
- [A new feed got `TRUNCATED` after a large aborted import](bug-feed-truncated-after-aborted-import.md)
- [A file applied twice under one run id](bug-file-applies-twice.md)
- [The check for deleted segments raced with a cut of the log](bug-file-check-races-with-cut.md)
- [The old files of a finished repair make a forced promotion keep uncommitted frames](bug-finished-legacy-repair-keeps-uncommitted-frames.md)
- [A node that had started on a full disk exited at its first frame](bug-first-frame-finds-no-segment.md)
- [A synchronous primary accepted its first voter without a record](bug-first-voter-is-not-recorded.md)
- [A follower never connected to a primary that had changed its address](bug-follower-ignores-moved-primary.md)
- [A follower without a vote keeps the old address of a new primary](bug-follower-keeps-old-address-of-primary.md)
- [Two followers streamed from each other, and stayed behind without an error](bug-followers-stream-from-each-other.md)
- [The survivor of two voters waited for the primary that it had deposed](bug-forced-promotion-keeps-lost-primary.md)
- [A forced promotion preferred a term without commits to acknowledged commits](bug-forced-promotion-prefers-empty-term.md)
- [A node with later commits blocked a forced promotion](bug-forced-promotion-refused-beside-later-commits.md)
- [A forced promotion gave the LSNs of discarded commits another meaning](bug-forced-promotion-reuses-lsns.md)
- [A manifest with an inconsistent catalog aborted the node](bug-forged-catalog.md)
- [A forged table file aborted the node that read it](bug-forged-table-files.md)
- [A formula after `;` or a line break was not escaped](bug-formulas-inside-cells.md)
- [A primary with a full disk rejected a restarted follower](bug-full-disk-blocks-node-file.md)
- [A synchronous primary kept committing after half of the voters had replaced it](bug-half-of-voters-depose-synchronous-primary.md)
- [A halted follower ended read-your-writes](bug-halted-follower-resets-session.md)
- [A halted primary asked for `member remove --lost`, and refused it](bug-halted-primary-refuses-lost.md)
- [Health and readiness did not follow whether a primary commits](bug-health-ignores-blocked-commits.md)
- [Wrong passwords on the HTTP port were not counted](bug-http-guesses-not-counted.md)
- [Connections without a password kept out operators, followers and probes](bug-idle-connections-keep-out-operators.md)
- [A CSV file that was cut at the start of a row imported as complete](bug-import-accepts-cut-at-row-start.md)
- [An import named `--if-exists fail` as the cause of a duplicate](bug-import-blames-mode-for-duplicate.md)
- [A repeated commit of an import dropped its operations](bug-import-commit-drops-operations.md)
- [The key filters of open imports exceeded the memory limit](bug-import-filters-exceed-memory.md)
- [An import stored garbled text for some encodings](bug-import-garbles-encodings.md)
- [A valid import got `CONFLICT` for a key of another table](bug-import-guard-hash-collisions.md)
- [An open import pins more disk space than `--import-log-limit`](bug-import-log-limit-ignores-padding.md)
- [A merging import made a row too large to update](bug-import-merge-exceeds-row-limit.md)
- [An open import merged into a table that logs whole rows](bug-import-merges-after-setlog.md)
- [Repeated merges in one import exhausted the memory of all nodes](bug-import-merges-exhaust-memory.md)
- [An import's `INSERT` conflicted with a row whose deletion was acknowledged](bug-import-misses-acknowledged-delete.md)
- [An import was refused if its table names exceeded 4 KiB together](bug-import-refuses-long-table-list.md)
- [An interrupted `repair --reseed` led to the deletion of the old files](bug-interrupted-reseed-deletes-files.md)
- [An LSN jump hid a fork from a backup](bug-jump-hides-fork-from-backup.md)
- [A key without a suffix stopped the flush of a debug build](bug-key-without-suffix-stops-flush.md)
- [The pipe of a killed export imported as complete](bug-killed-export-imports-as-complete.md)
- [A large commit keeps getting `TRYAGAIN` beside updates of a large row](bug-large-commit-starves.md)
- [Late answers kept the last primary from standing for election](bug-late-answers-postpone-reelection.md)
- [The leaf of a lost relay did not follow the new primary](bug-leaf-ignores-new-primary.md)
- [The lease waited for voters that had been replaced in synchronous mode](bug-lease-waits-for-replaced-voters.md)
- [A long `--election-timeout` did not delay the election](bug-long-election-timeout-is-ignored.md)
- [With long keys, no seed could carry the manifest](bug-long-keys-enlarge-manifest.md)
- [With keys of 4 KiB, deleting most of a small table freed no space](bug-long-keys-free-no-space.md)
- [Small waiting requests exceeded the connections' budget](bug-long-polls-exceed-budget.md)
- [One long read blocked all reads of large rows](bug-long-read-blocks-large-reads.md)
- [A waiting node advised `--lost` for a running voter](bug-loss-advised-for-running-voter.md)
- [After `repair --accept-data-loss`, new commits reused acknowledged LSNs](bug-lossy-repair-reuses-lsns.md)
- [Declaring the only voting follower lost let a deposed primary pass `MAXLAG`](bug-lost-only-voter-ends-lease.md)
- [Declaring a voter lost let a deposed asynchronous primary pass `MAXLAG`](bug-lost-voter-shrinks-lease.md)
- [One lost witness block made a damaged table file unrepairable](bug-lost-witness-block-prevents-table-repair.md)
- [Beside an open import, a low disk kept log that it did not need](bug-low-disk-keeps-log.md)
- [A merge used up the disk reserve, and a range delete then freed nothing](bug-low-disk-merge.md)
- [Writes across 4,000 tables pause commits at the smallest memory limit](bug-many-tables-stall-commits.md)
- [Concurrent merges of large rows exceeded the memory limit](bug-merges-of-large-rows-exceed-memory.md)
- [Three waits gave advice that did not help](bug-misleading-waits.md)
- [A mixed load on large rows exceeded the memory limit](bug-mixed-load-exceeds-memory-limit.md)
- [A promoted primary became a follower when its directory was moved or repaired](bug-moved-promoted-primary-follows.md)
- [Export and import deadlocked over named pipes](bug-named-pipes-deadlock.md)
- [A pause of the node disconnected a steady upload](bug-node-pause-disconnects-upload.md)
- [A node without a vote that was promoted during an enrollment passes `MAXLAG` beside another primary](bug-non-voter-inherits-enrollment.md)
- [An old copy of the primary halted, and could block an election](bug-old-copy-of-primary-halts.md)
- [An old disk elected itself when one answer was late](bug-old-disk-elected-after-late-answer.md)
- [An old disk ignored the followers that its lost seed source had named](bug-old-disk-ignores-followers-of-seed-source.md)
- [A former primary waits on a disk that knows no current address](bug-old-disk-knows-no-current-address.md)
- [A disk that had proved to be old accepted an emptied follower](bug-old-primary-accepts-emptied-follower.md)
- [One node's `CORRUPT` or `TRUNCATED` failed reads, feeds and `tail`](bug-one-node-fails-reads.md)
- [Each open import kept a buffer of its largest row](bug-open-imports-keep-buffers.md)
- [A relay with the log of an earlier term halted a follower as forked](bug-outdated-relay-halts-follower.md)
- [With single commits, the log exceeded `--checkpoint-interval` 80 times](bug-padding-exceeds-checkpoint-interval.md)
- [Paged scans, `export` and a piped `import` failed beside slow readers](bug-paged-scan-fails-beside-slow-readers.md)
- [Panics on input from outside](bug-panics-on-outside-input.md)
- [The admin password file was read twice](bug-password-file-read-twice.md)
- [Commits that waited for a quorum exceeded the memory limit](bug-pending-commits-exceed-memory-limit.md)
- [The only follower was replaced without `--lost` while a third voter was pending](bug-pending-voter-allows-replacement.md)
- [A piped import was aborted while its comparison waited for memory](bug-piped-import-times-out-in-comparison.md)
- [A pipelined `READ MINLSN` or `FEED.READ` got no reply allowance](bug-pipelined-read-gets-no-allowance.md)
- [A text dump of PostgreSQL imported its escapes as text](bug-postgres-text-dump.md)
- [A rolled-back primary was a member of its own follower set](bug-primary-is-its-own-follower.md)
- [Followers of an asynchronous primary without a database advised no step](bug-primary-rolled-back-to-no-database.md)
- [A burst of HTTPS probes evicted itself](bug-probe-burst-evicts-itself.md)
- [A continuous backup could leave a healthy node](bug-probe-replaces-healthy-node.md)
- [A promotion that needs a seed leaves the candidate in `reseeding`](bug-promotion-abandons-seed.md)
- [A forced promotion after a witness repair discarded the log since the checkpoint](bug-promotion-after-witness-repair.md)
- [`promote` on a restarted primary changed k](bug-promotion-changes-sync-followers.md)
- [A switchover made a `--no-vote` node a voter for good](bug-promotion-makes-no-vote-node-a-voter.md)
- [With a long `--election-timeout`, `promote` hung for minutes](bug-promotion-retry-waits-for-minutes.md)
- [Python accepted three arguments that it could not honour](bug-python-accepts-bad-arguments.md)
- [A forked child blocked on an inherited lock](bug-python-fork-inherits-lock.md)
- [Forked Python workers shared a socket](bug-python-fork-shares-sockets.md)
- [`commit_many` waited one retry timeout per rejected commit](bug-python-pipeline-resolves-serially.md)
- [Python's `put` after `check_version` erased columns](bug-python-put-erases-columns.md)
- [Python's check of optional fields stayed on a failed node, and outlived its table](bug-python-schema-check.md)
- [An exception from a signal handler shifted later replies](bug-python-signal-shifts-replies.md)
- [Python lost the outcome of a commit if no thread could start](bug-python-thread-limit.md)
- [Queued reads kept flushed memtables beyond the memory limit](bug-queued-reads-keep-memtables.md)
- [The probe of a quota filled the disk once per second](bug-quota-probe-fills-disk.md)
- [`import --verbatim` turned a quoted null marker into null](bug-quoted-null-marker.md)
- [Range tombstones were outside the memory limit](bug-range-tombstones-exceed-memory.md)
- [A read lacked what the same client's feed had delivered](bug-read-misses-own-feed.md)
- [Reads never reached the primary](bug-reads-never-reach-primary.md)
- [Reads and waits kept using a database that a re-seed had replaced](bug-reads-use-replaced-database.md)
- [`restore --time` was refused with only an LSN](bug-refused-time-names-only-an-lsn.md)
- [The refused twin of a promoted follower replaced it during a restart](bug-refused-twin-resumes-as-primary.md)
- [Three releases reported version 0.1.0](bug-releases-share-a-version.md)
- [SIGHUP replaced a valid certificate with an expired one](bug-reload-installs-expired-certificate.md)
- [A restart did not wait for a follower that had once been removed](bug-removed-follower-is-not-awaited.md)
- [The removal of a cut-off voter let a deposed primary pass `MAXLAG`](bug-removed-voter-leaves-lease.md)
- [`repair` found no damage in a directory that recovery rejects](bug-repair-accepts-foreign-files.md)
- [`repair` discarded the log before the checkpoint](bug-repair-discards-retained-log.md)
- [A repair during an election waited two minutes](bug-repair-extrapolates-gap.md)
- [A row lost columns after an online repair](bug-repair-keeps-unstable-fold.md)
- [A repair of the primary asked only the listed follower](bug-repair-misses-followers.md)
- [`repair` refused a former primary with uncommitted frames](bug-repair-replaces-uncommitted-frames.md)
- [`repair` salvaged frames that a rejoin had discarded](bug-repair-salvages-discarded-frames.md)
- [A repair without a witness dropped frames that a follower had](bug-repair-stops-early.md)
- [A repeated commit was reported as not applied](bug-repeated-commit-reported-as-not-applied.md)
- [A node does not start after its disk was filled during several successive stops](bug-repeated-fills-exhaust-reserve-file.md)
- [A repeated header in another order swapped columns](bug-repeated-header-swaps-columns.md)
- [Replay of patches to large rows took gigabytes](bug-replay-of-patches-exceeds-memory.md)
- [The term that a rolled-back primary reports can go back](bug-reported-term-goes-back.md)
- [After `repair --reseed`, the first primary never seeded itself](bug-reseeded-first-primary-has-no-upstream.md)
- [A caller's own commit id applies twice after its retention](bug-resend-after-retention.md)
- [Requests that a low disk allows used up the space that a start needs](bug-resolves-use-up-released-reserve.md)
- [After a restart of the primary, a follower bypassed the proxy in its `--follow`](bug-restart-bypasses-proxy.md)
- [After a restart, the lease waits for a voter that was declared lost](bug-restart-forgets-lost-voter.md)
- [A restart can jump past LSN 2^53](bug-restart-jumps-past-lsn-limit.md)
- [After a restart, a disk with enough space counted as full](bug-restart-overestimates-unflushed-log.md)
- [A restarted leaf waited for an absent voter](bug-restarted-leaf-waits-for-voter.md)
- [After nine starts without followers, a synchronous primary enrolled none](bug-restarts-block-enrollment.md)
- [A restore to an earlier LSN forgot commit ids](bug-restore-forgets-commit-ids.md)
- [`restore --lsn` refused an LSN inside a listed range](bug-restore-refuses-listed-lsn.md)
- [`restore --time` trusts a clock that is wrong by a constant](bug-restore-time-constant-offset.md)
- [`restore --time` panicked after the year 9999](bug-restore-time-panics.md)
- [Two restores of a restored database continued at the same LSN](bug-restores-share-lsns.md)
- [A follower with a revoked password could not be disconnected](bug-revoked-follower-stays-connected.md)
- [A rolled-back successor confirmed the primary that it had deposed](bug-rolled-back-successor.md)
- [A repair by root left files that the node could not read](bug-root-leaves-unreadable-files.md)
- [The row cache's free slots exceeded the memory limit](bug-row-cache-keeps-free-slots.md)
- [A row value made every node refuse to start](bug-row-value-halts-recovery.md)
- [The Rust client kept a silently dropped connection](bug-rust-client-keeps-dead-connection.md)
- [A Rust client that outlived its runtime waited forever](bug-rust-client-outlives-runtime.md)
- [A repair could take a frame from a damaged payload](bug-salvager-takes-embedded-frame.md)
- [An export failed behind very many expired rows](bug-scan-steps-over-expired-files.md)
- [Scans of large rows exceeded the memory limit](bug-scans-of-large-rows-exceed-memory-limit.md)
- [Under steady writes, a scrub pass never ended](bug-scrub-pass-never-ends.md)
- [A node that restarted often never scrubbed its last files](bug-scrub-restarts-at-first-file.md)
- [The scrub read neither the manifest, `node` nor the witness](bug-scrub-skips-small-files.md)
- [A crash in a second cut restored the frames of the first](bug-second-cut-restores-frames.md)
- [A seed never left a source that had failed](bug-seed-keeps-lost-source.md)
- [A re-seed removed frames that were not in `diverged/`](bug-seed-replaces-unsaved-frames.md)
- [A follower that was killed during the switch to a seed could not start on a full disk](bug-seed-switch-on-full-disk.md)
- [A follower with a low disk stopped serving for a seed that could not fit](bug-seed-that-cannot-fit.md)
- [A follower with a low disk finished a seed, and never served it](bug-seed-that-never-drains.md)
- [Thirteen simulated clusters never recovered](bug-simulated-clusters-never-recover.md)
- [A simulation seed did not reproduce](bug-simulation-depends-on-addresses.md)
- [A slow import did not survive a lost connection](bug-slow-import-loses-connection.md)
- [`SLOWLOG` named the wrong read of a pipeline](bug-slow-log-names-wrong-read.md)
- [A slow but steady reader was disconnected](bug-slow-reader-disconnected.md)
- [Slow readers made the node refuse every reply above 16 KiB](bug-slow-readers-refuse-other-replies.md)
- [A large page on a slow link timed out at every attempt](bug-slow-reply-times-out.md)
- [Slow votes raised the term without end](bug-slow-votes-raise-terms.md)
- [A snapshot with a frame that its original had lost stopped the cluster](bug-snapshot-recovers-lost-frame.md)
- [Every export failed on a follower with one damaged block](bug-snapshots-prefer-damaged-follower.md)
- [A stall aborted an import whose client was waiting](bug-stall-aborts-import.md)
- [Rows did not age while commits stalled](bug-stall-stops-row-age.md)
- [One stalled client blocked large commits forever](bug-stalled-client-keeps-overdraft.md)
- [The row of a stalled commit expired young](bug-stalled-commit-expires-young.md)
- [Followers that fell 100 s behind a primary that was short of CPU time](bug-stalled-followers.md)
- [A primary with a hung disk stayed if it had to write its node file](bug-stalled-primary-stays.md)
- [One voter with a hung disk blocked every election](bug-stalled-voter-blocks-election.md)
- [A continuous backup that was stopped without a node did not report its end](bug-stopped-backup-names-no-end.md)
- [The successor of a pending rise of k commits beside a promoted node](bug-successor-forgets-earlier-voters.md)
- [A promoted primary waited for a voter that was gone long ago](bug-successor-waits-for-dropped-voter.md)
- [Superseded operands never counted as garbage](bug-superseded-operands.md)
- [An index was declared exact although it had stale entries](bug-sweep-precedes-change-of-two-tables.md)
- [A switchover during a change of voters gave one term two primaries](bug-switchover-during-voter-change.md)
- [Open table files could use up the mappings of the process](bug-table-files-exhaust-mappings.md)
- [`TABLE.STATS` counted the rows of unsynced commits](bug-table-stats-counts-unsynced-rows.md)
- [The cursor of an idle table expired while `tail` ran](bug-tail-cursor-expires.md)
- [`tail` ignored a signal until its first page arrived](bug-tail-ignores-signal-before-first-page.md)
- [`tail --once` failed forever after a selected table was dropped](bug-tail-once-dropped-table.md)
- [`tail --once` did not end while imports followed each other](bug-tail-once-never-ends.md)
- [`tail` skipped commits since its launch that were truncated before its start](bug-tail-skips-truncated-start.md)
- [`tail` missed its first 5 s of commits beside a frozen follower](bug-tail-starts-late.md)
- [A deposed primary's acknowledgements passed through a moved address](bug-term-of-a-moved-address.md)
- [Unfinished TLS handshakes exceeded the memory limit](bug-tls-handshakes-exceed-memory-limit.md)
- [Commits were acknowledged behind a truncated or replaced segment](bug-truncated-segment-goes-unnoticed.md)
- [A truncated table file went unnoticed until the scrub](bug-truncated-table-file-goes-unnoticed.md)
- [A trusted copy advised the flag that it already had](bug-trusted-copy-advises-its-flag.md)
- [A copied primary that started with `--trust-copied-directory` reused LSNs](bug-trusted-copy-reuses-lsns.md)
- [Updates of an unapplied large row took unbounded memory](bug-unapplied-updates-exceed-memory.md)
- [After the upgrade from 0.1.0, an emptied voter prevented the election](bug-upgrade-keeps-replaced-voter.md)
- [After the upgrade from 0.1.0, the primary waited for a follower that was removed long ago](bug-upgrade-waits-for-removed-follower.md)
- [A verbatim header did not import back](bug-verbatim-header.md)
- [`verify` compared the nodes of two databases](bug-verify-compares-two-databases.md)
- [Replacing one of four asynchronous voters gave one term two primaries](bug-voter-replacement-splits-majority.md)
- [Two waiting reads stopped all larger requests](bug-waiting-read-keeps-memory.md)
- [`wal verify` and `wal dump` did not reach the verdict of recovery](bug-wal-verify-differs-from-recovery.md)
- [A wrong wall clock made `TABLE.EXPIRE AGE` delete young rows](bug-wall-clock-expires-young-rows.md)
- [A wide merge that was on time stopped all commits](bug-wide-merge-stops-commits.md)
