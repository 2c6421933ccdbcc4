# Journal

One file per design decision: the problem, the options with their numbers, and what failed. Its
figures are those of the commit that was measured; [the manual](../README.md#documentation) has the
current ones.

| Area | Entry | Question |
|---|---|---|
| Log | [Witness](witness.md) | How is a torn tail told from corruption? |
| | [Log I/O](log-io.md) | How are segments written and read? |
| | [Packed frames](frame-packing.md) | How does the log shrink while damage is still located exactly? |
| | [Disk scheduling](disk-scheduling.md) | How does bulk I/O stay out of the way of a sync? |
| | [Slow disks](slow-disks.md) | How does a commit wait for little more than its two syncs? |
| | [Page faults](page-faults.md) | Why did one step take 8 ms of CPU time? |
| | [Restart](restart.md) | Why did a restart at peak load take 4 s? |
| | [Log retention](log-retention.md) | How does a 60 s backlog resume at any rate, on a bounded disk? |
| | [Even bulk writes](even-bulk-writes.md) | Which bytes do five nodes write per commit, and what removes them? |
| | [Sustained writes](sustained-writes.md) | Why do long runs on one disk stall? |
| Commits | [Single-command protocol](single-command-protocol.md) | Why is a transaction one command with an id? |
| | [Commit path](commit-path.md) | How are commits serialized without locks or disk reads? |
| | [Serial stage](serial-stage.md) | What does a commit cost the primary, and what must be serial? |
| | [Commit ids](commit-ids.md) | How is a repeated id found without a row for each? |
| | [Filters of commit ids](commit-id-filters.md) | How little memory can exact commit ids take? |
| | [Admission](commit-admission.md) | Why does an overload sustain itself, and where should a backlog wait? |
| | [CPU time per commit](cpu-per-commit.md) | What is left to remove from a flat profile? |
| | [Final conflicts](final-conflicts.md) | How is a `CONFLICT` final while a retry loop keeps its id? |
| | [Returned values](returned-values.md) | How does a resend return the same values? |
| | [Where the time goes](time-breakdown.md) | What limits the ledger load with three voters, on one machine and on nine? |
| | [The peak hour](peak-hour.md) | What binds at 150,000 commits/s on separate machines, with data beyond memory? |
| | [Majority commit](majority-commit.md) | How few syncs can a commit with three voters wait for? |
| | [Commit trace](commit-trace.md) | How does any slow commit name its stage? |
| | [Queued inserts](queued-inserts.md) | How does replay use several threads without a join per step? |
| | [I/O threads in the tail](io-thread-scaling.md) | Why were 3,000 connections slow? |
| | [Work beside commits](work-beside-commits.md) | How do large commits, imports and index builds avoid delaying small commits? |
| | [Resumed prefetch](resumed-prefetch.md) | How does a commit with cold rows avoid repeating its lookups? |
| | [Profile-guided build](profile-guided-build.md) | What does it gain, and what is it trained on? |
| | [I/O threads](io-threads.md) | Why does a commit cost more at a low rate, and what bounds the peak? |
| | [Tail latency](tail-latency.md) | What makes a window of the ledger load fail? |
| | [Thread priorities](thread-priorities.md) | Why does a commit wait for a CPU while half of them are idle? |
| | [Wake-ups](wake-ups.md) | How does the simulation find a lost wake-up? |
| | [Parallel apply](parallel-apply.md) | How does replay keep up, and stay out of a commit's latency? |
| | [Read-your-writes](read-your-writes.md) | When does a follower sync? |
| | [Chain staging](chain-staging.md) | Where does an import wait for its commit? |
| | [Import pacing](import-pacing.md) | How fast may an import run beside commits? |
| Storage | [State store](state-store.md) | Our own files or RocksDB? |
| | [Operands](operands.md) | How does a write change some columns without a read? |
| | [Row cache](row-cache.md) | How are rows and prefixes cached, excess reads refused, and a start made warm? |
| | [Memtable index](overlay-index.md) | Which ordered map holds recent writes? |
| | [Table format](table-format.md) | How are files, filters and the block cache laid out? |
| | [Packed entries](packed-entries.md) | How do keys, versions, filters and indexes get smaller? |
| | [Memory plan](memory-plan.md) | How do the caches get most of the limit? |
| | [One reservation](one-reservation.md) | How is the memory of requests accounted? |
| | [Table compression](table-compression.md) | Which codec shrinks text without slowing lookups? |
| | [Cliffs](store-cliffs.md) | What made many tables and a replaced prefix slow? |
| | [Back-pressure](back-pressure.md) | Why did commits stop for 0.5 s at peak? |
| | [Expiry](expiry.md) | How do old rows disappear equally on all nodes? |
| | [Column expiry](column-expiry.md) | How do rows expire by business time without a new log record? |
| | [Compaction](compaction.md) | Which runs are merged, and what does that cost reads? |
| | [Merge policy](merge-policy.md) | How is 2 TB written only four times, without slowing cold scans? |
| | [Online repair](online-repair.md) | How is a damaged block replaced when no peer has the same file? |
| | [Terabytes](terabytes.md) | How do digests, filters, merges and descriptors keep up? |
| | [Blocking threads](blocking-thread-heaps.md) | Why did a cold promoted node exceed its memory limit? |
| Schema | [Catalog](catalog.md) | How are tables versioned, and what happens to a commit that arrives after a change? |
| | [Types](types.md) | How are booleans, timestamps and decimals kept exact? |
| | [Column changes](column-changes.md) | What does a rename or a drop do to commits, imports, the feed and clients? |
| | [Conditional imports](conditional-imports.md) | How does an import fill or fail without reading rows in replay? |
| | [Queries](queries.md) | How does a read filter and count with bounded work? |
| | [Indexes](indexes.md) | How does an index stay exact when imports and expiry read no row? |
| Reads | [Warm read path](read-path.md) | Where does a cached read spend its time? |
| | [CPU time per read](read-costs.md) | Why did a read cost more than in 0.2.0, and what does the allocator add? |
| | [Cold reads](cold-reads.md) | How do cache misses avoid delaying hits? |
| | [Value validation](value-validation.md) | When is a row of a table file validated? |
| | [Cache warming](cache-warming.md) | Where does a cold node get the keys to load? |
| | [Memory of the hour](memory-of-the-hour.md) | Where does the memory of a busy node go, and what does a cold read cost? |
| | [A follower's misses](follower-misses.md) | Where do its disk reads and CPU time go, with data beyond memory? |
| | [Request shapes](shapes.md) | What is slow outside the ledger load? |
| Cluster | [Replication](replication.md) | How do followers resume, re-seed and measure lag? |
| | [Failover](failover.md) | How is a new primary chosen without losing a commit? |
| | [Synchronous default](synchronous-default.md) | Should a commit wait for a follower by default? |
| | [One quorum](one-quorum-protocol.md) | Why do elections, commits and lag share one rule? |
| | [Failover figures](failover-figures.md) | How long did failovers of release 0.2.0 take? |
| | [Latest reads](latest-reads.md) | How does any node reflect every acknowledged commit? |
| | [Hand-over](hand-over.md) | When is a silent, slow or stopping primary replaced? |
| | [Client routing](client-routing.md) | How does a client leave a node that sends no error? |
| | [Old disks](old-disks.md) | How does a restarted node learn that its disk is current? |
| | [Scaling](scaling.md) | What broke with little memory and on separate machines? |
| | [Runs on one machine](performance-runs.md), [at scale](scaling-runs.md) | What did release 0.1.0 measure, run by run? |
| | [Stream compression](stream-compression.md) | When is it worth compressing the log for a follower? |
| | [Backup](backup.md) | How are backup, restore and repair built on the log? |
| | [Backup cost](backup-cost.md) | How do a backup's listings, reads and requests follow the changes? |
| | [Backup failures](backup-failure-signals.md) | How is a gap or a stall reported? |
| | [Resumed copies](resumed-copies.md) | What can a seed or a restore trust after a crash? |
| | [Seed alternatives](seed-alternatives.md) | How is a re-seed avoided, or done without room for two copies? |
| | [Followers' faults and pauses](follower-faults-and-pauses.md) | How slow is the slowest commit when a follower fails? |
| | [Bootstrap](bootstrap-from-peers.md) | How do all nodes share one command line, and never create a second database? |
| Product | [Change feed](change-feed.md) | How does a feed page through an import? |
| | [Feed filter](feed-filter-and-types.md) | How does a consumer skip other tables, and share the export's encoding? |
| | [Import and export](import-export.md) | How is a file never applied twice? |
| | [The tools and the clients](interfaces.md) | Where did export, `tail`, import and the clients lose time? |
| | [Security](security.md) | How are TLS, roles, monitoring and settings added? |
| | [Users](users.md) | Where are users stored and their rights checked? |
| | [Fair sharing](fair-sharing.md) | How is one user's flood kept from delaying the others? |
| | [Sentinel](sentinel-discovery.md) | What must a node answer so that stock drivers fail over? |
| | [History from the archive](history-from-the-archive.md) | How are past changes and rows read from a backup, and how is it encrypted? |
| | [Undo](undo.md) | How does one transaction revert a commit without overwriting a later write? |
| | [Erasure](erasure.md) | Where does a deleted value survive, and how does each node learn what to purge? |
| | [Parquet](parquet.md) | How are typed columns exported and imported? |
| | [Parallel export](parallel-export.md) | How is a table split into key ranges? |
| | [Revoked passwords](revoked-passwords-and-clear-text.md), [certificates](certificate-checks.md) | When is a connection closed or refused, and a certificate reloaded? |
| Testing | [Fault model](fault-model.md) | What may a disk do at a power loss? |
| | [Simulation](simulation.md) | How does a whole cluster run from one seed? |
| | [Failover model](failover-model.md) | What does the exhaustive search cover, and what did it find? |
| | [Long runs](fault-test-results.md) | What have the fault tools found? |
| | [History checker](history-checker.md) | How is the binary checked from outside? |
| | [The final check](final-check.md) | Do the promises of 0.3.0 hold under faults, and which were not checked? |
| | [Verification](verification.md) | What did an independent check of failover and of the tests find? |
| | [Release checks](release-checks.md) | Can a newcomer install, operate and upgrade it from the documents? |
| | [Load generator](load-generator.md) | How is load generated and checked cheaply? |
| | [Baseline](baseline.md) | What did the first complete version achieve? |
| | [Peer comparison](peer-comparison.md) | How do the baseline, PostgreSQL and Valkey compare? |
| | [TLS cost](tls-cost.md) | What does encryption cost? |
| | [Sanitizers](sanitizers.md) | Which tool checks the unsafe code? |
| | [Restored fault tests](restored-fault-tests.md) | Which histories had the tests avoided? |
| Bugs | [Index](index-of-bugs.md), [earlier bugs](bugs.md) | What did the tests find? |
| | [Bug scripts](bug-scripts.md) | Do the reproductions of the known bugs pass, and which set-ups had to change? |
| | [Checks and cost of the fixes](cost-of-fixes.md) | What ran on the fixed code, and is it slower? |
| Limits | [Rollback without followers](limit-rollback-without-followers.md), [stopped clocks](limit-stopped-clocks.md), [spreadsheet keys](limit-spreadsheet-keys.md) | What can a node or a tool not detect? |
| | [Overload](overload-limits.md), [a starved primary](limit-starved-primary.md), [slow seeds](slow-seeds-and-read-errors.md), [two pauses](unexplained-pauses.md) | What still costs time? |
