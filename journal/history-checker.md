# The history checker

`crates/checker` tests the `waybill` binary from outside. Its author (a model) worked from the
requirements, the interface and the design, and read no database source except `crates/faultfs`. It has
its own RESP client and its own model.

## Promises, and what checks each

Capitalized names are variants of `check::Promise`.

| Promise | Check |
|---|---|
| An acknowledged commit survives any crash in full | It is in the model, so every later read and the final full scan of every node must show it (`ReadState`). A reused LSN is `Durability` or `RealTimeOrder` |
| An unacknowledged commit is entirely present or absent | The client resolves it, and the model has all or none of it (`Resolution`, `ReadState`) |
| Followers receive only synced frames | Syncs are held just before a power loss. Anything a follower showed and the primary lost gives `RealTimeOrder`, `ReadState` or a halted follower |
| A follower's state is the primary's at a committed LSN, and a read reports that LSN | `ReadState`, `ReportedLsn`, `MonotonicReads` |
| Equal data at equal LSNs, versions included | `Digest` under load and at the end; the full scans; the first version that any node reports for a row binds all nodes |
| A commit id applies once; `COMMIT.RESOLVE` is final | `ExactlyOnce`. Ids are resent at once, after a disconnect, minutes and many crashes later, with other operations, and in a race with `COMMIT.RESOLVE` |
| Strict serializability; a connection's order; reading its own commits | `Serializability`, `RealTimeOrder`, `ConnectionOrder` |
| `CONFLICT` and `ERR` mean that a condition failed, and name the operation | `JustifiedError`: some state that the request can have seen rejects it at that operation |
| Imports are invisible until their commit; ids, parts and aborts follow the rules | `ReadState` (imports overwrite the hottest rows), `Import`, `Serializability` |
| `MINLSN`, `MAXLAG`, snapshots, scan bounds, `KEYPREFIX` changes no result | `MinLsn`, `MaxLag`, `Snapshot`, `ReadState` |
| No node answers from an old or empty disk, and none destroys a follower | `MonotonicReads` on restored and wiped followers, with [one exception](verification.md#the-exception-to-monotonicreads); a primary on an old disk must not reach `serving` |
| A torn tail is trimmed; synced damage halts recovery and streaming | `large-log`. In `faults`, exit status 3, a panic or a `CORRUPT` reply is a failure, because no stored bit is flipped there |
| A follower resumes at its next LSN or re-seeds | `lagging-follower`: `reseed_count`, and every LSN once in its own log |
| Lag is under 1 s when healthy, and the cluster recovers | After the last fault, under load, each node must show a new commit within 1 s, within 120 s |

Not checked here: latency targets, the expiry of ids, snapshots and imports, the 16 MiB and 4 GiB
limits, `AUTH`, bit flips in checkpoint files, and whether `MAXLAG` refuses more reads than it must.

## Design

**No search.** General linearizability checkers search for a serial order, which does not scale to
millions of operations. Here every reply carries an LSN, so the database states its own order. The
checker verifies that this order respects real time, replays the commits in it on single-version
ordered maps, and compares each read when the replay reaches the read's LSN. A multi-version model
is unnecessary for the same reason.

**Raw bytes, checked afterwards.** The history holds requests and replies as sent, and the checker
parses both. The generators therefore know no expected result and can be freely random, a unit test
is a few lines of text, and a saved history can be checked again. The cost is memory, so a long run
is a series of rounds on new clusters.

**Errors have no LSN**, so each gets a window: from the highest LSN that anyone had seen when it was
sent, to just below the first commit sent after its reply, narrowed by its neighbors on the
connection and by its own id's commit. The model must reject it somewhere in the window.

**A rejection does not resolve an earlier attempt.** An attempt that timed out can still be in a
socket buffer and commit after its repetition got `CONFLICT`. Only an LSN or a null from
`COMMIT.RESOLVE` ends the doubt. Commits with the id `-` insert a marker row whose version reveals
their LSN.

**Versions in a chain are not predictable**, so the first reply defines one. It must not be another
commit's LSN or a version of another commit.

**Old primary disks and torn tails from outside.** `large-log` restores the empty checkpoint store
to force a replay of the whole log. It offers one zeroed sector twice: with the current witness,
where recovery must halt, and with an earlier witness, where recovery must trim. The log bytes are
identical both times.

A seed fixes the requests of each client, each node's sequence of faults and the survival of
unsynced sectors, but not the scheduling of real processes. A failure's evidence is therefore the
saved history and node output.

Known imprecision: `ERR` for an import's commit is always accepted, because a restart aborts imports
invisibly; a table is not compared between a DDL request whose reply was lost and its repetition;
and each fenced id explains one reported LSN that no client knows, inside its window.

## Results

All runs are release builds on a 32-core VM that other builds and tests shared (load average 15 to
over 200), so times are upper bounds. Nodes ran on FUSE, except in `large-log`. The database changed
between the runs: they cover commits 1473552 to 073c932.

### Random faults

`waybill-checker faults BINARY --seed N --fault-count 1`, one round per seed, seeds 10 to 24, with 16
run twice. Thirteen rounds passed. Two ended in defect 1 below (16 on its first run, and 23), and
seed 21 was stopped by the memory guard, with no violation in its history. Only the 13 count here.

| Fault | Count | Fault | Count |
|---|---|---|---|
| Power loss of one node | 228 | Partition | 73 |
| Power loss of all nodes | 10 | Silent link | 28 |
| Kill | 124 | Cut stream | 102 |
| Clean shutdown | 37 | Flipped stream bit | 102 |
| Pause | 105 | Wiped follower | 39 |
| Failed sync or write, then power loss | 111 | Old follower disk | 19 |
| Slow syncs | 27 | Old or empty primary disk | 8 |
| Full disk | 43 | **Total** | **1,056** |

The histories had 16.5 million commits, 1,477 imports, 296,002 commits with a lost reply, 75,572
errors to justify, and 7.3 million reads with 174 million rows. **None showed lost, partial, repeated
or wrong data.** Of the offered 40,000 commits/s, a round achieved 10,400 to 36,400 (median 25,300),
outages included. After the last fault, all nodes were current within 0.3 to 15 s, and once after 88 s,
while the machine was out of memory. Checking takes 10 to 25 µs per exchange on one core.

### The three failures, at scale 1

| Command | Result |
|---|---|
| `chain-crash` | Passed at 39,600 to 42,500 commits/s, with 3.8 million commits and 2.1 million reads checked. After a power loss at the first part, the middle part and the unsynced commit frame, the import was absent. After one at the unwitnessed commit frame and after the acknowledgement, it was present. The primary served again after 0.3 to 2.7 s, and no running follower re-seeded |
| `large-log` | Passed with 20.3 GB in 5.0 million frames. A flipped bit in the first, middle and last frame halted recovery after 0.1, 5.6 and 10.2 s. The torn tail was trimmed, and the replay took 70 s in 342 MiB. Each stream stopped exactly one LSN before the damage |
| `lagging-follower` | Passed at 41,900 commits/s, with 4.5 million commits checked. Three followers fell 2.4 million commits behind in 56 s and caught up in 16 s without a re-seed. The fourth re-seeded in 11 s |

### The checker can fail

The unit tests mutate valid histories one defect at a time. End to end, `record` ran against a single
node that was restarted from a one-second-old copy with `--trust-copied-directory`. It reported
`Durability`, `RealTimeOrder`, `MonotonicReads`, `Serializability`, `ReadState` and `JustifiedError`.
The planted bugs have not been run against this checker. Failovers are in `verification.md`.

## Defects found in the database

1. **A panic while stopping after a log I/O error** (seeds 16 and 23; open at 073c932). The thread
   `log-sender` polls a timer after its Tokio runtime has shut down. The process aborts instead of
   printing the I/O error and exiting with its status. It is a race: seed 16 passed on a second run,
   which does not clear it.
2. **`--memory-limit` is exceeded in every round** (open at 073c932). The runner prints this and
   does not fail on it. Peak resident MiB of the primary and the followers: 740 to 990 and 470 to 680
   at a limit of 128; 840 to 1,050 and 400 to 630 at 256; 1,170 to 1,480 and 590 to 1,140 at 1,024.
3. **Reads reported an epoch frame's LSN**, which is not a commit's. An empty database answered
   `TABLE.LIST` with LSN 1. Fixed. For a while the docs called a start an empty commit, and the check
   accepted an unknown LSN that no connection spanned; the strict check is back.
4. **Slow imports under load**, which breaks no promise. A 200 MB upload beside 40,000 commits/s took
   18 to 58 s. After 02d79db it took 5 to 7 s on a quieter machine and 21 to 32 s on a busy one, so
   the share of that change is unknown.

## Mistakes in the checker

- The first full-size `chain-crash` used 100 GB and was killed by the kernel: slow imports made it run
  for seven minutes, with five in-memory disks and the history growing. The guess that waiting for
  each part caused the slowness was wrong, since 32 pipelined parts were no faster. The load now stops
  when less than a third of the machine's memory is available. That guard ended one run each of
  `chain-crash`, `lagging-follower` and `faults`. At scale 1, allow 25 GB for `faults` and 55 GB for
  the other two.
- `DIVERGED` was a violation at first. The docs define it also as the refusal of an outdated primary,
  so it counts as not applied, but only while the runner has such a primary running. A node that halts
  for no injected reason still fails the run.
- `chain-crash` sent the `COMMIT` as soon as it held the syncs, so the commit frame could be in the
  held group and the crash came one sync late. It now waits until the writer is blocked.
- `lagging-follower` expected a follower's own log to reach back 2.4 million commits, which failed
  when followers' default retention fell to 256 MiB. It now sets theirs, and the check is unchanged.
- A unit test showed that the window of an unanswered `TABLE.CREATE` began one LSN early, which
  hid a read of a dropped table.
