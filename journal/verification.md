# Independent verification

The author of this entry (a model) wrote none of the database. It reviewed the changes that others
made to fault tests, added failovers to [the history checker](history-checker.md), and checked the
final code. `docs/failover.md` did not exist at the start, so the command-line usage came from the
process tests and the module documentation.

## Changes to fault tests

| Change | As strict as before? | Action |
|---|---|---|
| The checker accepts `DIVERGED` | **No.** It accepted it from any node at any time | Now only while the runner has an outdated primary running |
| `lagging-follower` sets the followers' retention (40ffa46) | Yes. It only keeps the frames that the check reads. The primary keeps its default | |
| `chain-crash` waits 50 ms before the commit (2f62975) | Yes, and it hits the intended sync more often | None. It is still a sleep: on two busy cores, one import was absent after the "unwitnessed" crash, so that crash came early. Read the printed outcomes |
| Simulation: a halt is allowed in a process that overlapped an outdated primary | Nearly. The allowance lasts as long as the process, but convergence requires every node to serve | |
| Simulation: no copy of a running primary with frames that were lost | It removes a case. That is justified, since such a copy is a fork | Reported that `docs/replication.md` allows a copy of "any directory" |
| Simulation: recovery is not preempted (bfb2710) | It removes interleavings, as its limits say. The same commit adds a check | |
| Simulation: a full disk explains errors until the process ends | Nearly. Only an injected capacity produces that error, and liveness is still checked | |
| The stall test has 9 clients, not 20 | For memory, yes: 9 requests of 8 MB exceed the asserted bound. It hides a slow drain, which is a documented limit | Ran it once with 20: passed in 45 s |
| `is_running` waits for all threads (0b7b7ac) | Yes. The harness was wrong | |
| The store tests make the store idle before they look for unreferenced files (02d79db) | **No.** Nothing bounded the spare files of a busy store | `run_until_idle` now asserts the budget first |
| The full-disk test has no free space in its checkpoint stage (94f5d3e) | Yes, with one more stage | |
| The harness waits for a follower's enrollment (5bb5ddd) | Yes. Only the setup changed | |
| LSNs shifted by one in four process tests; 500 ms became 505; `declines_vote` in a seed test | Yes. All still compare exact values | |
| The handshake table says "diverged" for "forked" in four rows | Yes. Those rows are in an older term, whose frames are now saved. Forks in the current term still halt | |
| A follower with an outdated primary may answer (`outdated_disks.rs`) | For data, yes: any answer must be the newest row at its LSN. Catching up from a follower is a new feature | |
| `--follow` on a primary's directory halts, and is no longer refused at the start | Slightly less: the test shows that the node is still the primary afterwards, not that no file changed | |

## Promises of failover, and what checks each

`waybill-checker failover` runs five nodes with `--sync-followers 2`. One compound fault follows
another, and `FaultKind` describes all 18.

| Promise | Check |
|---|---|
| No acknowledged commit is lost, and none is visible before its quorum | The history check. A crashed primary's bytes in transit are dropped too |
| Resent ids apply once on the new primary | `ExactlyOnce` |
| A deposed primary acknowledges nothing and gives no outdated `CONFLICT`; a term has one primary | Each node has a writer that never leaves it. `Durability`, `RealTimeOrder`, `JustifiedError` |
| An old or empty disk neither votes nor answers too early | Faults after which only lagging followers and that disk can reach each other. `MonotonicReads` and the history check |
| Writes resume with no operator, and every node rejoins as a voter | Required after each fault. The pause is measured between new highest acknowledged LSNs |
| Followers serve throughout | No tracking read may fail on a follower that was left running, unless it saves diverged frames |
| An isolated follower raises no term | The terms are printed, not asserted, because a starved machine also causes elections |

Not checked here: `--accept-data-loss`, `waybill member`, values of k other than 0 and 2, the change
feed, backups, TLS, and what `history-checker.md` lists.

**Partitions.** After a failover any node dials any other, so each node advertises a proxy. All
connections come from one IP address, so the proxy finds the process that owns the other end. Reading
`/proc/net/tcp` for that took 0.3 s per connection once 37,000 sockets existed. It inflated the pauses of
the first 48 destructions and stalled a run on two cores. One `sock_diag` query replaced it.

**A weak first version.** A healed partition delivered the dead primary's buffered frames, so the
"lagging" followers were complete by the time of the election. A crash now silences the node's connections.

## Findings

1. **A node on an old or empty disk served stale reads** (seeds 1, 2 and 3). With the primary gone, it
   "caught up" with a lagging follower, and its reads went back by up to 15,667 LSNs. Fixed in 219404e;
   the same faults pass since.
2. **A primary that knew that it was outdated logged a granted vote.** No loss could be produced from
   it. The failover's author explains that the node has a new id by then, so the vote does not count.
3. **Split votes** after a healed partition cost a further election timeout. Retried sooner since 219404e.
4. **A follower with diverged frames answers `LOADING` while it removes them.**
   It failed the read check in all of the first six rounds, and the runs below exempted these intervals.
   [Fixed since](failover.md#rejoin-cuts-the-open-log), and the exemption is gone.
5. **An outdated primary halts until the election.** The first version of the runner failed on that, but
   it is the documented behavior. The runner now requires that all nodes serve again by themselves.
6. **A re-seed on a saturated link is slow.** 390 MB took 58 s beside 40,000 commits/s, on links of 25 to
   150 MB/s. It ended. The cluster has one voter less for that long.
7. **A restarted asynchronous follower can serve before it has reached its live primary. Found at
   d806794, and fixed since (`bugs.md`).** `waybill-simulation --seed 701329` and `--seed 703141` violate `Freshness`; that is 2 of
   3,142 seeds. In the first, the follower is about 55 ms stale and reports its true LSN. The likely
   cause, from reading only: `catch_up_without_primary` runs when a survey times out before the primary answers.

## Results

Release builds on a shared 32-core VM with a load average of 14 to 130, and nodes on FUSE unless stated.

### 100 destroyed primaries

Seeds 40 to 46 at 6894de3, and 61, 63 and 64 at d806794, which differs only in a format number. 78 ran at
20,000 commits/s, 6 at 40,000 and 16 at 10,000, because a replacement's seed and the check grow with the
load. **The histories had no violation:** 8.0 million commits, 2,044 imports, 31,710 commits with a lost
reply, and 4.1 million reads. Seed 47 was stopped for lack of time and is not counted.

| The primary and its disk are destroyed | Count | Pause in ms: least | Median | Most |
|---|---|---|---|---|
| Alone | 19 | 783 | 816 | 975 |
| During an import | 19 | 782 | 809 | 836 |
| With two lagging followers | 11 | 766 | 813 | 871 |
| With an isolated follower | 10 | 934 | 996 | 1,802 |
| After it was cut off with one follower | 11 | 957 | 1,015 | 1,588 |
| As its paused predecessor resumes | 11 | 972 | 986 | 1,420 |
| With three concurrent promotions | 11 | 356 | 467 | 1,289 |
| With an old follower disk, and no quorum for over 3 s by design | 8 | 3,452 | 4,716 | 5,705 |

Without the last row the median is 836 ms, the 90th percentile 1,031 ms, and none reached 2 s. A follower
removed diverged frames 14 times, and was `LOADING` for 122 to 1,242 ms. No other read failed on a running
follower. A primary with a hung disk cost 4.8 s, once.

Earlier runs also lost nothing, on a machine with a load average of up to 585. At a7ea39e, 4 of 48 pauses
exceeded 2 s, up to 3.5 s. At aaa60e6, 2 of 42 did, up to 2.2 s.

### Switchovers

At d806794, on plain directories, at 41,000 commits/s and about 145,000 reads/s. Five switchovers paused
commits for 38 to 57 ms with k = 0, and for 46 to 68 ms with k = 2. The longest pause of a rolling restart
was 90 and 58 ms. The clients resent or resolved every unanswered commit, and the histories had no
violation. A switchover aborts open imports, which must be sent again.

### Separate machines

Five virtual machines and a client, with a 3 ms round trip and links of 25 to 150 MB/s, at commits from
84c7105 to 6894de3. `waybill-checker record` offered 10,000 to 40,000 commits/s in eight runs. A script
killed each primary and erased its directory 59 times, at least 53 of them with an import open, and one
whole machine was destroyed. There were also 15 pauses and 12 partitions. 15.5 million commits had no
violation. Commits resumed after at most 1.3 s, except once after 3.0 s, when a partition during a
re-seed left neither side a quorum.

The cost of k is in `docs/failover.md`. The runs lasted 5 s each, in the order 0, 1, 2, on one growing
database at 84c7105, so the order favours k = 0. Processors and links vary between runs. At the peak the
slowest follower lagged by up to 6.4 s, so those rates are not sustainable on these links.

### The code at d806794

Checked at d806794. No database source changed between it and 2caa709.

| Run | Result |
|---|---|
| `faults --scale 0.5 --seed 60`, asynchronous | 105 faults, 641,000 commits, no violation |
| `failover --scale 0.5 --seed 61`, all 18 kinds; seeds 62 to 64 above | No violation |
| `large-log --scale 0.01` and `lagging-follower --scale 0.1`; not repeated at full size | Passed |
| `waybill-simulation failover --seed 700000 --seed-count 1500` | 34,055 crashes, no violation |
| `waybill-simulation --seed 700000` and on | **Finding 7** |

### After the open-log cut and the search for moved members

Release builds of `e2ec3fe`, on a busy machine. None had a violation.

| Run | Size |
|---|---|
| `waybill-simulation random`, from seed 707000 | 3,000 seeds, 111,600 crashes |
| `waybill-simulation failover`, from seeds 101600 and 200000 | 3,700 seeds. The first 1,500 had 1,300 address changes and 1,330 old disks |
| `waybill-simulation disk-faults`, from seed 5000 | 9 seeds, 29,043 cases |
| `waybill-checker failover --scale 0.1`, 10 faults, no exemption | A follower removed diverged frames 6 times. No running follower failed a read |

On the way there, four of the first 1,700 failover seeds failed; they are in `bugs.md`. Before a fault was added for it,
600 failover seeds had restored one old disk, so earlier runs say little about old disks in that mode.

## Second review

By another model, which wrote neither the database nor the checks.

### The relaxed `Durability` check (814fc2d)

**The old check was wrong.** It required a node to keep every frame that had committed anywhere. The design promises that
of a quorum, and counts an adopted log as committed "only once a frame of the new term reaches its quorum". A copy without
that epoch frame was counted by nobody. Its node may replace it from a log of a term in between, and cannot win with that
log, because every election meets a voter that holds the epoch frame.

**The relaxation hides no loss.** Three checks that it did not touch catch one: an acknowledged LSN must be in the model's
history, each later committed frame must continue that history by its running checksum, and every run ends with a new
commit and all nodes equal to the model. No loss could be constructed that passes them.

**Both versions missed a lost copy.** If a node's last frame was not committed, they required only its applied frames and
what they had seen of it earlier. That is the log that gets cut. A follower could drop a frame that a quorum had counted,
and the run failed only if the other copies were lost too. The check now requires the whole prefix that the log shares with
the history, found by epoch, and includes frames that commit between two observations. Inherited frames stay exempt.

The planted bug `cut-at-quorum-lsn` makes a rejoining node drop such frames. The check before 814fc2d, the relaxed one and the
new one each caught it in 55 of the failover seeds 0 to 499, so the gain is small: only in seed 202 did the new one
report a drop, at LSN 89, that the relaxed one let pass. Without the bug, 2,100 failover seeds and 500 random ones pass.

### The cut of the open log (82ab482) and moved members (2227a53)

Read against cursors, the tail cache, senders, the feed, truncation, recycling and a crash at each step. Nothing loses data or
gives a wrong answer. Two lesser bugs are in `bugs.md`. Two cases follow from the code, were not reproduced, and were left:

- A cut leaves its frames in the preceding segment. A crash during a second, deeper cut can make them valid again. They follow
  a frame that a later term lacks, so they never commit, and they are cut again.
- A follower that has applied inherited frames without their epoch frame halts with "forked history" if it then meets a log of
  a term in between. It keeps its data, and resumes when a current upstream accepts it.

### The history checker

| Promise | Before | Now |
|---|---|---|
| A read reports the LSN of a commit | Unchecked after the first lost `COMMIT.RESOLVE` | `ReportedLsn`, throughout |
| `MAXLAG` is exact | Sent, but not checked | `MaxLag` |
| A read never gets `UNKNOWN` | Accepted | `Protocol` |
| A synced frame above the witness is kept | Printed | Required by `chain-crash` |
| No loss when the primary is destroyed at peak load | At most 40,000 commits/s were offered | `failover --peak-load` |

The other promises about commits, reads and recovery already had a check. Still left to the process tests: the change feed,
backups, repair, `--accept-data-loss`, `waybill member` and expiry. Lag under one second is only sampled, and pauses are only printed.

**A wrong first version.** `MaxLag` first counted from the time at which any node had shown a commit, and `faults --scale 0.5
--seed 103` violated it 25 times. In the examples, a primary with a stalled replay answered from a state about 1 s older than a follower's.
It had not acknowledged those commits, and `docs/replication.md` defines lag by acknowledged commits. The check now does too,
and passes on the same saved history. So a read on the primary can miss an unacknowledged commit that a follower has shown.

**Peak load.** A closed loop for a whole round would fill the memory while replacements seed. With `--peak-load`, all 300
connections send 16 commits at a time from 700 ms before each fault until commits have resumed. With five nodes and the checker
on eight cores, that gave 44,000 to 82,000 commits/s. Five destroyed primaries paused commits for 810 to 1,010 ms and lost none.

## Final check

By a third model, which had written none of the code. It wrote the two fixes below and the changes to the checker, so those
had no independent review when this was written.

### Promises

Its own list from the requirements and the docs had six promises that `docs/promises.md` lacked: reads that never go back, no term
raised by an isolated follower, replacing voters, leaving a lost relay, file imports and exports, and the two security
defaults. All had tests, and now have rows. The history checker still does not assert lag under one second or any pause,
and does not cover the change feed, backups, repair, expiry, TLS or `--accept-data-loss`.

**The narrowed `MaxLag` check (3be960e)** was right to count from acknowledgements, as `docs/replication.md` does. It was
slightly weaker than the promise, because it ignored the replies to `COMMIT.RESOLVE` and to schema changes. They count now.
The load sends only `MAXLAG 100`, and the check allows 1 ms for rounding.

**The longer wait in `maxlag_refuses_reads_while_link_is_silent`** is as strict. Its assertions are unchanged. Before, the
commit could be younger than the 500 ms limit when the link resumed, and the old row was then a correct answer.

### Three passes

Each pass used the same seeds, on 8-core VMs. A seed fixes the faults of a real run, but not their timing.

| Code | Result |
|---|---|
| 27dbdcb | `MonotonicReads` in 2 of 12 rounds of `faults`, and `Convergence` in 2 of about 12,000 failover seeds. Both are in `bugs.md` |
| With the first fixes | `Convergence` in failover seed 7103942: the second fix was incomplete. 2,401 real faults passed |
| 1d34e71 | No violation |

In the first two passes, `faults --seed 3702` stopped at the checker's memory limit, with no violation in its history.
Both new directed tests fail without their fix.

### The exception to `MonotonicReads`

The check required that a node's reads never go back on any disk. No system can meet that together with the requirement
that a restarted follower serves without a primary: after a block-level rollback, nothing that it can reach knows what it
had shown. The fault runner now records such a rollback in the history. The check restarts that node's floor only if commits
paused for 500 ms between the rollback and the node's next answer. Empty and copied disks get no exception, and the faults
are unchanged. The checker does not count how often the exception applied.

### Runs at 1d34e71

| Command | Seeds | Result |
|---|---|---|
| `waybill-simulation random` | 7,000 each from 2900000, 3000000, 3100000 and 3200000 | 1,049,853 crashes |
| `waybill-simulation failover` | 4,000 each from 6900000, 7000000, 7100000 and 7200000 | 376,845 crashes |
| `waybill-simulation disk-faults` | 3 each from 1900, 2000, 2100 and 2200 | 43,398 cases, 104,019 crashes |
| `waybill-simulation bit-flips` | 19 to 22 | 2,303,608 flips |
| `faults --scale 0.5`, on FUSE | 16 rounds from 3300, 3400, ... 3700 | 1,841 faults, 352 of them power losses; 15.0 million commits, 5.5 million reads |
| `failover --peak-load --no-fuse` | 4 rounds each from 1060, 1070, ... 1120 | 140 destroyed primaries; 43.2 million commits, 659,252 with a lost reply; 3,082 imports |
| `failover --scale 0.25`, all 18 kinds, on FUSE | 3000 to 3002 | 54 faults, 1.5 million commits |
| `scripts/plant-bugs.sh` | | 14 of 14 caught |

| The primary and its disk are destroyed at peak load | Count | Pause in ms: least | Median | Most |
|---|---|---|---|---|
| Alone | 28 | 777 | 819 | 872 |
| During an import | 28 | 790 | 812 | 858 |
| With two lagging followers | 20 | 774 | 847 | 1,047 |
| With an isolated follower | 8 | 941 | 994 | 1,027 |
| After it was cut off with one follower | 20 | 957 | 1,010 | 1,062 |
| As its paused predecessor resumes | 28 | 950 | 1,006 | 1,825 |
| With three concurrent promotions | 8 | 256 | 388 | 920 |

The peak is that of five nodes and the checker on 8 cores: 34,000 to 118,000 commits/s, with a median of 85,000. No follower
that was left running failed a read, in any pass.

**Pauses above the targets, in all three passes.** Of 420 destructions at peak load, one exceeded 2 s: 2,120 ms as a paused
primary resumed. On FUSE, 4 of 63 did: 2,004 and 2,162 ms with an isolated follower, and 2,195 and 2,257 ms after a pause.
One of 9 switchovers on FUSE took 656 ms; the others took 40 to 90 ms. Their causes were not examined. A hung disk takes
4.6 to 4.8 s, and the two faults that remove the quorum for 3 s take 3.3 to 3.5 s, both by design.

### Separate machines, with real power loss

Five servers with k = 2 and one client. A power loss kills the process and drops the unsynced writes of its real file system.

| Load | Faults, and the pause in commits |
|---|---|
| Closed loop, 101,000 commits/s with outages; 2.7 million commits | Power loss of the primary 843 ms; primary and one follower cut off **2,598 ms**; destruction 815 ms; power loss of all 1,524 ms; destruction 997 ms |
| Closed loop, 70,000 commits/s; 1.9 million | Primary cut off 1,225 ms; destruction 873 ms; power loss of all 1,793 ms; destruction 995 ms |
| 40,500 commits/s, 50,000 reads/s offered; 1.5 million | A rolling restart and two more switchovers. No pause reached 200 ms, the least that `record` prints |

Only nodes that had been stopped failed reads. In the 2,598 ms pause the election took 1 s. The new primary then needed both of
its followers, and one was 200,000 frames behind, because commits wait only for the fastest two.

**A failed first run,** at 27dbdcb. It kept the closed loop going while a destroyed node seeded. The seed never caught up, the 8 GiB
disks filled, and the primary changed every few seconds, which restarted the seed each time. Its 15.8 million commits had no
violation. `record --peak-load` now ends the closed loop with the faults.

### The three failures that need load, at full size

On a 32-core VM. `large-log` ran only at 27dbdcb; the later fixes change only when a follower serves and how it finds a primary.

| Scenario | Result |
|---|---|
| `chain-crash` | At 44,000 to 47,000 commits/s. The import was absent after a power loss at its first part, its middle and its unsynced commit frame, and whole after the two later ones. 1.2 million commits |
| `large-log` | 20.32 GB. Damage in the first, a middle and the last synced frames halted recovery within 16.2 s, and stopped the stream at the frame before. An unsynced tail was trimmed; replay took 85 s and 251 MiB |
| `lagging-follower` | At 41,000 commits/s, three followers fell 2.4 million commits behind in 56 s and caught up in 10.6 s. One re-seeded in 16.7 s. 4.7 million commits. An earlier run re-seeded in 60.7 s, and its check was stopped by a time limit |

## Check of early replay and interleaved reads

By a fourth model, which had written none of the code. It wrote the fix d12b586, so that had no independent review when this was written.

### Review of 39fe104 to 687c270

It read replay before the witness, parallel verification, the recent writes, pressure and admission, interleaved lookups and
scans, cold operations and 09e92f5. It found nothing that loses data or gives a wrong answer, and no weakened fault test or
check. The tests of closed connections became stricter.

- **A lost wake-up,** found by reading and not reproduced. The inline path of a lone commit could publish only an earlier group,
  and leave its own for up to 250 ms. 4af9af9 fixes it.
- **A gap in coverage.** `faults`, `failover` and the simulation use memory limits below 2 GiB, so they never reach the larger
  checkpoints of followers or the huge pages of the block cache. Six rounds of `faults` below ran with `-- --test-memory-limit=4GiB`.
- **Promises.** `docs/promises.md` lacked the memory limit, and the limit of `MAXLAG` on a deposed asynchronous primary. Every test that
  it names exists. The history checker still asserts neither lag nor pauses.

### A planted bug that the quick test missed

At 4af9af9, `scripts/plant-bugs.sh` failed: none of the 60 failover seeds found `vote-for-shorter-log`. Its directed test did, and so did 20
of the seeds 0 to 399, the first being 87. At that rate, 60 seeds miss it after one change of the code in 22. c1f8faf runs the seeds 0 to 199.
This model proposed that change, did not write it, and checked it: the old seeds and all assertions remain. All 15 bugs are then caught.

### Two passes

Both used the same seeds, on 8-core VMs. The first, at 4af9af9, violated `Freshness` in simulation seed 13106809 (`bugs.md`). Its 2,033 real faults,
140 destroyed primaries and other runs passed. The second, at d12b586, had no violation:

| Command | Seeds | Result |
|---|---|---|
| `waybill-simulation random` | 7,000 each from 13000000, 13100000, 13200000 and 13300000 | 1,054,983 crashes |
| `waybill-simulation failover` | 4,000 each from 17000000, 17100000, 17200000 and 17300000 | 374,856 crashes |
| `waybill-simulation disk-faults`; `bit-flips` | 14000 to 14002; 23 | 12,021 cases and 28,894 crashes; 919,632 flips |
| `faults --scale 0.5`, on FUSE | 12 rounds from 13300, 13400, 13500 and 13600 | 1,500 faults, 310 of them power losses; 10.7 million commits, 3.9 million reads |
| The same at 4 GiB | 5 rounds from 13700 and 13800 | 625 faults, 135 of them power losses; 5.6 million commits, 1.8 million reads |
| `failover --peak-load --no-fuse` | 4 rounds each from 11060, 11070, ... 11120 | 140 destroyed primaries; 31.3 million commits, 651,174 with a lost reply; 3,070 imports |
| `failover --scale 0.25`, all 18 kinds, on FUSE | 13000 to 13002 | 54 faults, 1.5 million commits |

| The primary and its disk are destroyed at peak load | Count | Pause in ms: least | Median | Most | Most at 4af9af9 |
|---|---|---|---|---|---|
| Alone | 28 | 797 | 825 | 877 | 959 |
| During an import | 28 | 786 | 822 | 895 | 900 |
| With two lagging followers | 20 | 783 | 862 | 988 | 1,049 |
| With an isolated follower | 8 | 948 | 994 | 1,042 | 1,055 |
| After it was cut off with one follower | 20 | 955 | 995 | 1,171 | 1,139 |
| As its paused predecessor resumes | 28 | 960 | 1,010 | 1,378 | 1,980 |
| With three concurrent promotions | 8 | 215 | 381 | 744 | 507 |

The peak was 36,000 to 124,000 commits/s, with a median of 77,000. At 1d34e71 the median was 85,000, on other VMs, whose processors differ by up to a factor of 2.

**Pauses above 2 s,** all on FUSE: a frozen primary cost 2,247 ms, and 2,301 ms at 4af9af9, where a destruction after a pause also cost 2,152 ms. Repeated
freezes [reproduced it](failover.md#how-long-a-survey-waits), and it is fixed since. A hung disk takes 4.6 to 4.9 s, and the two faults that remove the quorum for 3 s take 3.3 to 3.5 s, both by design.

### Separate machines

Five servers at the default memory limit and one client, which offered 40,000 commits/s and 10,000 reads/s. A power loss drops the unsynced
writes of a real file system. No history had a violation, and no node logged an error.

| Code and mode | Faults | Commits | Longest pause |
|---|---|---|---|
| d12b586, asynchronous | In 87 s: 6 power losses of the primary, 8 of a follower and 4 of all five; 19 partitions | 3.7 million | 1.8 s |
| 4af9af9, asynchronous | The same counts | 3.6 million | 3.1 s, over two power losses of all five |
| 4af9af9, k = 2 | In 67 s: 2 power losses of one node and 1 of all five; 11 partitions into two and three nodes; 5 elections | 2.8 million | 1.5 s |

At d12b586, one follower refused reads for 20 s. It lost power twice in that time, and needed 12 s after the second start to catch up under load.
Its log shows no stall. Of the 20 s it was down, cut off or without a primary for about 5, and at the end it replayed 403,000 frames in 8 s. It was inside an
import at both starts. These links carry 25 to 150 MB/s, the checker imports up to 200 MB every few seconds, and imports
[do not wait](scaling.md#an-import-outran-the-followers-links-921d3df) for a follower that is over 128 MiB behind. So only the link's surplus reduces the backlog. That run
recorded no link rate, but one follower behind a rate-limited proxy shows the same. It was stopped for 4 s at 40,000 commits/s, once per row:

| Link | 200 MB imports | Until it served |
|---|---|---|
| Unlimited | Every 7 s | 1.2 s |
| 70 MB/s | None | 2.0 s |
| 70 MB/s | One, during the outage | 6.0 s |
| 70 MB/s | Every 7 s | 9.8 s |

Nothing was changed. Pacing imports for such a follower would let one node that never catches up hold every import at 4 MB/s.

### Full size

On a 32-core VM. `large-log` ran beside the first two, and builds and tests ran beside all of them, so the times are not benchmarks.

| Scenario | 4af9af9 | d12b586 |
|---|---|---|
| `chain-crash`: the import was absent after the three early power losses, and whole after the two later ones | 43,000 to 47,000 commits/s | 41,000 to 45,000 |
| `lagging-follower`: catch-up from 2.4 million commits behind; re-seed | 10.0 s; 10.5 s | 35.4 s; 45.0 s |
| Its highest resident memory, of 4 GiB | 2,233 MiB | 3,042 MiB |
| `large-log`, 20.32 GB: longest time to halt; replay | 13.5 s; 102 s in 266 MiB | 17.5 s; 200 s in 254 MiB |
| `faults --seed 16000` at 512 MiB: peak MiB of the primary; of a follower | 432; 391 | 436; 383 |
| `faults --seed 16001` at 4 GiB | 1,034; 768 | 1,001; 766 |

## Check of the result cache

By a fifth model, which had written none of the code. It wrote the fixes from 6889c92 to 7c4f2a5, and another model reviewed them.

### Review of 4ea703d to f57f31a

It read the result cache and its stamps, the range tombstones, the survey's timing, heartbeats and reports, the flush pressure, import pacing and
compression. It found nothing that loses data or gives a wrong answer, and no weakened fault test. `docs/promises.md` lacked the result cache, and now has a row.

**The simulation never reached the cache,** because it reads views directly. It now sends a few fixed queries through it at each read. The cached bytes are
the LSN of the view that stored them, and a hit must find the same row images in the model at both LSNs. That needs no I/O and no random choice, so every seed keeps its trace.
`scripts/plant-bugs` has three new patches for it.

**The history checker reached it, but rarely with a prefix scan.** Each node now has a reader that repeats its queries about 200 times, also in snapshots.
Violations with a bug planted in the server, in one round of `faults`:

| Planted bug | Old readers, 15 s at scale 0.05 | With the new reader | The same, 20 s at scale 0.5, with the cache's bypass |
|---|---|---|---|
| An import is not stamped | 24 | 472 | 390 |
| A range delete within a prefix is not stamped | **0** | 15 | 4 |
| A wider range delete is not stamped | 29 | 477 | 473 |
| A snapshot accepts a newer result | 59 | 742 | 2,365 |
| The cache key lacks `REV` | 1 | 3,517 | 6,805 |

Under that load, 8 of 24 windows of probes hit too rarely and started a bypass, so both paths run.

### Three passes

All used the same seeds, on 8-core VMs. The second added 56,000 new failover seeds. Each defect is in `bugs.md`. None lost an acknowledged commit, and none is in code that this review covered.

| Code | Result |
|---|---|
| f57f31a | `ConnectionOrder` in 1 of 12 rounds of `faults`. `FollowerPrefix` in 1 and `Convergence` in 2 of about 17,000 failover seeds |
| 7cd3b62 | Those seeds and all real runs passed. Of the new seeds, 2 violated `FollowerPrefix`, as the first fix was incomplete; 1 `NoFalseError`; and 1 `Convergence` |
| 7c4f2a5 | No violation. Of the 56,000 seeds, only the four that had failed were repeated |

So 7 of about 73,000 failover seeds failed, and a pass of 16,000 misses a defect of that rarity more often than not. The earlier checks ran that many.
**The next check should spend most of its time on new failover seeds.** No fault test or check was relaxed. The new tests fail without their fixes;
for de29f8d and 7c4f2a5, only the failing seeds showed that.

| Command at 7c4f2a5 | Seeds | Result |
|---|---|---|
| `waybill-simulation random` | 7,000 each from 22800000, 22900000, 23000000 and 23100000 | 1,048,322 crashes |
| `waybill-simulation failover` | 4,000 each from 26800000, 26900000, 27000000 and 27100000 | 376,618 crashes. 402 million cache hits in both modes |
| `waybill-simulation disk-faults`; `bit-flips` | 24000 to 24002; 24 | 12,048 cases and 28,777 crashes; 527,448 flips |
| `faults --scale 0.5`, on FUSE | 13 rounds from 23300, 23400, 23500 and, at 4 GiB, 23600 | 1,505 faults, 312 of them power losses; 13.4 million commits, 4.8 million reads |
| `failover --peak-load --no-fuse` | 4 rounds each from 21060, 21070, ... 21120 | 140 destroyed primaries; 32.7 million commits, 656,234 with a lost reply; 3,318 imports |
| `failover --scale 0.25`, all 18 kinds, on FUSE | 23000 to 23002 | 54 faults, 1.6 million commits |

| The primary and its disk are destroyed at peak load | Count | Pause in ms: least | Median | Most | Most in the first two passes |
|---|---|---|---|---|---|
| Alone | 28 | 773 | 814 | 877 | 888 |
| During an import | 28 | 779 | 812 | 869 | 1,018 |
| With two lagging followers | 20 | 777 | 818 | 1,010 | 1,092 |
| With an isolated follower | 8 | 943 | 986 | 1,050 | 1,027 |
| After it was cut off with one follower | 20 | 903 | 985 | 1,084 | 1,053 |
| As its paused predecessor resumes | 28 | 953 | 997 | 1,493 | 1,122 |
| With three concurrent promotions | 8 | 120 | 335 | 543 | 594 |

The peak was 31,000 to 148,000 commits/s, with a median of 87,000. On FUSE, a destruction cost at most 1,041 ms, and 1,371 ms in the first two passes. No pause exceeded 2 s in any pass,
except by design: 4.7 to 4.9 s for a hung disk, and 3.3 to 3.8 s for the two faults that remove the quorum for 3 s.

After the last fault of a `faults` round, all nodes were current within 0.3 to 10.5 s, but once after 36 s, in seed 23500. That seed took 12 and 5 s in the first two passes. Only the summaries of those runs were kept. By their commit counts, the primary
took the full 20,000 commits/s throughout the 36 s, so a follower was late, not the primary. The checker also needed 26, 25 and 16 µs per exchange on the VMs that took 36, 12 and 5 s.
That fits a follower which catches up only with the CPU that the load leaves, but does not prove it.

### Separate machines

Five servers at the default memory limit and one client, which offered 40,000 commits/s and 10,000 reads/s. No history had a violation in any pass, and no node logged an error.

| Mode, at 7c4f2a5 | Faults | Commits | Longest pause |
|---|---|---|---|
| Asynchronous | In about 90 s: 7 power losses of the primary, 6 of a follower and 3 of all five; 18 partitions, 6 of them in one direction | 4.0 million | 1.7 s |
| k = 2 | In 77 s: 1 power loss of the primary, 2 of a follower and 2 of all five; 5 partitions; 2 destroyed primaries; 6 elections | 3.9 million | 1.8 s |

The two destroyed nodes served again after about 12 and 25 s, in which they seeded under load.

### Full size

At 7c4f2a5, on a 32-core VM, with no violation. `large-log` ran beside the first two, and the machine was shared with the test suite, so the times are not benchmarks.

| Scenario and seed | Result |
|---|---|
| `chain-crash`, 26001 | At 41,000 to 43,000 commits/s, the import was absent after the three early power losses, and whole after the two later ones. Sending it took 15 to 22 s. 3.4 million commits |
| `lagging-follower`, 26002 | Catch-up from 2.4 million commits behind in 12.3 s; re-seed in 9.9 s; at most 2,499 MiB of 4 GiB. 4.5 million commits |
| `large-log`, 26000 | 20.32 GB. Damage halted recovery within 14.0 s. Replay took 98 s and 294 MiB |
| `faults` for 30 s at 512 MiB, 26003 | 64 faults. The peak was 418 MiB on the primary and 304 on a follower. The run at 4 GiB was not repeated |

## Check of the failover fixes

By a sixth model, which had written none of the code and changed none.

### Review of c4bda7a to 9c34f56

It read the eight failover fixes, the mode `transitions`, the merge policy, import pacing, the descriptor limit and the read-ahead at start.
It found nothing that loses data or gives a wrong answer, and no weakened fault test or check. Every test that `docs/promises.md` names exists.
That page lacked four promises and one limit, and now has them.

- **Retiring a membership later (7e3479d) is safe.** A longer list of memberships only adds conditions to commits and elections, and keeps the gate closed
  for longer. When the witness stage opens the gate, its worker wakes the apply stage.
- **One path still retires early,** found by reading and not reproduced. `QuorumGate::rewind` passes the replayer's state to `new`, which takes its LSN for
  stored, as that of a checkpoint is. A follower that cuts its log just after a change has committed can thus drop the earlier membership before its witness
  holds the commit, for about 100 ms. The change is committed, so a power loss then only costs availability. It was left.
- **c0b763a changed the encoding of a vote,** in the node file and between nodes, under the same version numbers. No version was released. The
  fixture of format 1 holds no vote, so its test would not notice such a change.
- **The store test that lost `run_count <= 2`** asserted the old policy, and no document promises that bound. It keeps its limits of 12 runs and a write
  amplification of 3. Its replacement requires an exact run count, bounds the rewritten bytes and compares with the model, so it fails both if an idle
  store merges nothing and if it merges everything.
- **Gaps in coverage.** No fault run has the 1,024 files that start the parallel read-ahead, which only gives hints to the kernel, or the 4,096 that make the descriptor limit matter. A store test has since covered both.

### Runs at 9c34f56

One pass with new seeds, on 8-core VMs, and no violation. Each core ran consecutive simulation seeds from its own multiple of 100,000,
between 60000000 and 63900000 or between 70000000 and 77900000, until a time limit. Every batch that started also finished.

| Command | Seeds | Result |
|---|---|---|
| `waybill-simulation random` | 20,300 | 760,843 crashes |
| `waybill-simulation failover` | 35,970 | 839,947 crashes |
| `waybill-simulation transitions` | 169,200 | 1,520,094 crashes |
| `waybill-simulation disk-faults`; `bit-flips` | 60000000 | 2,778 cases and 6,788 crashes; 1,120,904 flips |
| `faults --scale 0.5`, on FUSE | 5 rounds from 32000 and, at 4 GiB, 4 from 32100 | 1,130 faults, 226 of them power losses; 8.4 million commits, 3.3 million reads |
| `failover --peak-load --no-fuse` | 7 rounds each from 31060, 31070 and 31080 | 105 destroyed primaries; 21.9 million commits, 493,313 with a lost reply; 2,361 imports |
| `failover --scale 0.25`, all 18 kinds, on FUSE | 33000 | 18 faults, 474,000 commits |

169,200 seeds miss a defect that appears once in 100,000 with a probability of 18%. None reached the documented limit that seed 45331285 had reported.

| The primary and its disk are destroyed at peak load | Count | Pause in ms: least | Median | Most |
|---|---|---|---|---|
| Alone | 21 | 772 | 819 | 1,000 |
| During an import | 21 | 782 | 821 | 876 |
| With two lagging followers | 14 | 788 | 857 | 1,035 |
| With an isolated follower | 7 | 975 | 988 | 1,019 |
| After it was cut off with one follower | 14 | 935 | 980 | 1,108 |
| As its paused predecessor resumes | 21 | 946 | 1,011 | 1,267 |
| With three concurrent promotions | 7 | 178 | 363 | 967 |

The peak was 27,000 to 110,000 commits/s, with a median of 74,000. On FUSE, no pause exceeded 1.3 s, except by design: 4.7 s for a hung disk,
and 3.2 and 3.3 s for the two faults that remove the quorum for 3 s. After the last fault of a `faults` round, all nodes were current within 0.1 to 13.5 s.

### Separate machines

Five servers with only 2 cores each, and one client, which offered 15,000 commits/s, 4,000 reads/s and imports of up to 100 MB. Neither history had a violation, and no node logged an error.

| Mode and seed | Faults | Commits | Longest pause |
|---|---|---|---|
| Asynchronous, 34001 | In 66 s: 3 power losses of the primary, 3 of a follower and 2 of all five; 3 partitions | 791,000, at 11,900/s | 2.1 s, for a power loss of the primary in a partition |
| k = 2, 34000 | In 88 s: 3 power losses of the primary, 1 of a follower and 2 of all five; 4 partitions; 1 destroyed primary; 8 elections | 891,000, at 9,400/s | 1.3 s |

**Six pauses had no election and no restart of the primary.** With k = 2, they took 772 and 275 ms just after a partition had healed, 211 ms after a power loss of all five, and
1,217 and 278 ms while the destroyed node seeded. An asynchronous primary paused for 570 ms as it was cut off from its followers. Their causes were not examined.
The last check had such pauses of at most 408 ms, on 8 cores, so this does not show whether the smaller machines or the removal of the fixed import rate (6c204d9) explain them.

Without faults, nodes with two cores each had no such pause with [either import limit](import-pacing.md#what-it-costs).

### Full-size scenarios at 9c34f56

The author of the store and import changes ran these on the 32-core VM, beside `large-log` and a build. All passed.

| Command | Result |
|---|---|
| `chain-crash` | 2.8 million commits. The primary served again 0.3 to 1.9 s after each power loss |
| `lagging-follower` | 5.5 million commits. Catching up took 22 s, and the re-seed 19 s |
| `large-log` | 20.3 GB. Replay took 107 s and 326 MiB |
| `faults --seed 35000` for 30 s, at 1 GiB and at 512 MiB | 42 and 40 faults. The primary peaked at 623 and 423 MiB |
| `scripts/plant-bugs.sh` | All 18 were caught |

## Check of the fixes for exhaustion, backups, clients and tools

A model that wrote none of the fixes ran the reproductions of the reviews of `2bc7889`, with their checks unchanged.
The restart protocol for rolled-back and cloned disks was not yet written, so this check does not cover it.

| Reproductions | Build | Result |
|---|---|---|
| 29 cases: id expiry, `MAXLAG` (3), backups (4), file modes, memory (5), full disks (9), connections and descriptors (4), deleted files, a feed after a failover | `6aff39e` | All pass. The burst that took 11,483 MiB takes 474 |
| Schema changes during an import, an address reused by another database, a client that returns to a deposed primary | `51d497c` | All pass |
| Truncated gzip, a repeated import, cursors of `tail`, CSV quoting, a backup and an export from a disconnected follower | `51d497c` | Each gives the right data or exit status 1 |
| The old tutorial's late scan | `51d497c` | Unchanged, rightly: the script holds the old commit, and `IF ... LT` stays false for null. Only the tutorial can fix it |

The restore across a clock step and the overlapping backups pass by a refusal.

| Run at `51d497c` | Size | Result |
|---|---|---|
| `waybill-checker faults --seed 1401 --scale 0.2 --fault-count 20` | 141 faults, 478,858 commits | No violation |
| `waybill-checker failover --seed 1402 --scale 0.1` | 217,696 commits | No violation |
| `waybill-checker failover --seed 1403 --scale 0.05 --faults quorum-outage` | An outage of twice the id retention, 5,818 commits | No violation |
| `waybill demo` | 511,835 commits | All 7 checks pass |

### Changed tests

- **`DELETERANGE` with reversed bounds (63f4bbe): as strict as before.** The engine test and the simulation's generator
  now use an empty range where they used a reversed one. Both deleted nothing, and the generator draws the same random
  numbers. `process::delete_range_with_reversed_bounds_or_an_empty_end_fails_its_commit` requires the new refusal, and that
  the rest of the commit is not applied.
- **`full_disk_in_frame_rotation_or_checkpoint_needs_no_repair` failed, and the test was wrong.** It waited for an exit with 64 KiB free,
  but since e4cc55d the node refuses commits before a rotation can fail. At that capacity it now requires `TRYAGAIN` and exactly the
  acknowledged rows. A new stage fails the rotation's rename and keeps the old checks of the exit and the restart.
  `wal::full_disk_in_frame_or_rotation_needs_no_manual_repair` still covers `ENOSPC` in a rotation.

## Check of the restart protocol

### Runs at 39e37f6

The checker's eight faults with rolled-back, cloned and emptied disks and a deposed primary each ran twice under load
(seeds 1510, 1520 and 1530 and their successors, `--scale 0.05`, 216,477 commits) with no violation. They are now part of `scripts/test-faults.sh`.
Of 21 reproductions that involve restarts or elections, 19 pass unchanged.

| Failing reproduction | Verdict | Covered by |
|---|---|---|
| A deposed asynchronous primary that keeps running acknowledges 10 commits, which are lost | Required: it must commit while cut off. It refuses `MAXLAG`, and acknowledges nothing after a restart | The checker's `depose-asynchronous-primary` |
| After 10,000 abandoned connections, one of two stopped followers returns, and commits do not resume | Rightly waits: its disk may be old. The logs and `LOADING` name the absent voter and the override | The same checks pass once the second follower returns |

**Real processes missed a fork that the simulation found.** In `old-disks` seed 54, a rolled-back asynchronous primary wrote LSN 53
while an unreachable follower, started behind a relay, held LSN 106. The checker's rollback of the primary has only direct followers.

**The exception to `MonotonicReads` was still in the checker** during these runs, and is now removed.
`DIVERGED`, which is a refusal, is still allowed while an outdated primary runs.

### Runs at 8532a16

This build has the fix for seed 54, and the checker has no exception for rolled-back followers.

| Run | Result |
|---|---|
| The same eight faults and seeds, 186,758 commits; all default failover faults; 134 random faults, 203,493 commits | No violation |
| The 21 reproductions | As above |
| 300 random seeds, and `old-disks` seed 54 | No violation |
| `old-disks --seed-count 1500` | **Stops at seed 220**, where commits never resume |

Three alternating runs of `waybill demo` on a busy 32-core machine can show only a large regression, and show none.

| Milliseconds | 2bc7889 | 8532a16 |
|---|---|---|
| Commit p50 at 40,000 commits/s | 9.7, 12.1, 2.3 | 2.1, 4.0, 2.0 |
| From the kill to the next commit | 1,290, 1,580, 993 | 957, 695, 718 |

Commits paused for 797 to 844 ms in six destructions of the primary. One run before the restart protocol gave 825 ms.

### Review of the changed process tests (d7153ca)

No check of data was weakened. `--trust-copied-directory` was added only where a test starts a copy or a fork on purpose, or restarts
voters whose disks are current. The `MAXLAG` test and the restart without a primary now also require a refusal.
Two cases lost their coverage in these tests:

- The fixture of format version 1 opens with the override, so its test no longer shows that an upgrade in place needs none.
- A deposed primary's saved suffix and its `UNKNOWN` reply are checked only after an election with the override.

### Runs at b648203

The eight faults (181,641 commits), all default failover faults and 96 random faults (160,108 commits) gave no violation.
Of all 44 reproductions, 42 pass, and the two above fail as described. `old-disks` still stops at seed 220.

## Check of the row cache, patches and packed files

### Runs at 1200c03

| Run, on release builds | Size | Result |
|---|---|---|
| `faults --seed 1700 --scale 0.15` | 135 faults, 328,343 commits | No violation |
| `failover --seed 1700`, k = 0 and k = 2; `chain-crash` | 32 kinds of fault; 418,273 commits in all | No violation |
| Three separate machines, k = 0, 512 MiB | 3 power losses of all and 2 of one; 1.1 million commits | No violation |
| Five separate machines, k = 2, 512 MiB | 5 power losses of all and 2 of one, 8 partitions; 1.2 million commits | No violation |
| A second model: updates, merging imports, expiry, range deletes, resent ids, and an upgrade and a backup from 2bc7889 | 6 runs, 2.1 million commits | No violation |

The first two rows also passed at e50329b and ee93ce5, and at ee93ce5 with 4 ms added to each sync.

### Findings

The second model mixes `TABLE.EXPIRE` with merging imports and updates of large rows, over tens of thousands of keys.
It found two defects that the checker and the simulation had missed. Both also reproduce on one node, without a fault.

- **A merge [revived an expired row](bugs.md#a-merge-revived-an-expired-row)** in 3 of 9 runs. cebf8f1 fixes it.
- **A live row loses the columns of its base,** in 1 of 22 later runs, and still at 1200c03. Update a large row, expire, import `PUTIFABSENT` for it,
  and let those runs merge. Then expire up to the update, let the oldest run merge, update again and restart. By reading: the first merge writes
  a whole row, the second purges the base, and the lookup of the next patch skips the whole row's run, whose `min_version` is above the base.
  [That is fixed](bugs.md#a-patch-lost-its-row-after-an-expiry), and six further runs of the model, with 1.65 million commits, found nothing.
- **A rolled-back asynchronous primary still misses a new follower** if the only follower that its disk knows was removed and returns, has an empty
  disk, or has moved and left its address to the new one. It reuses an LSN, and both halt once the new follower connects. Promise 6 now states this limit.
- `old-disks` seeds 6000689 and 6001144, of 2,000 at cebf8f1, make no progress, because a lost node id stays a voter.

### Review of changed tests

No check of data was weakened. Three changes check less of availability:

- **A run that waits for a lost node** (4ae2aa6, e881458) ends before its final convergence check. The condition matches status messages, and does not
  compute whether a quorum remains. The tests allow 5% of their seeds to end so, and 11 of 2,000 did.
- **Clones** (a2f8483) get no accompanying faults if the command line has k = 0, even after k was raised.
- **The rolling restart** (1f92678) no longer requires that a killed synchronous primary wins again. Its count of commits and its term are as exact as before.

## Check of packed groups, shared symbols and the follower set

### Runs at 42425c2

A model that wrote none of the code ran release builds. No run in this table had a violation.

| Run | Size |
|---|---|
| `faults --seed 92000 --scale 0.2` | 216 faults, 756,897 commits |
| `failover --scale 0.1`, k = 2 (seed 92200) and k = 0 (92400) | 27 and 5 kinds of fault; 454,402 commits |
| `chain-crash --seed 92600 --scale 0.25` | 5 power losses, 314,933 commits |
| Those four with 4 ms added to each sync, and each seed plus 100; `faults` at scale 0.15 | 154 random faults; 1,059,358 commits in all |
| `large-log --scale 0.05`; `lagging-follower --scale 0.1` | 1.22 GB; 41,930 recorded commits |
| Five separate machines, k = 0, seed 93000: in 170 s, 3 power losses of all nodes and 6 of one, and 6 partitions | 3.3 million commits; the longest pause was 5.1 s, for a restart in a partition |
| The same machines and faults at the same time, k = 2, seed 93002 | 2.9 million commits; pauses of at most 519 ms while a quorum remained |
| Simulation from seed 92000000: 4,000 `transitions`, 3,000 `old-disks`, 1,000 `random`, 500 `failover`, 500 `operands`, 1 `disk-faults` | 28 seeds end in a wait for a lost node |
| Simulation at 068fe99, from seed 91000000, in every mode | 14,002 seeds, and 1,057,328 single bit flips |
| A second model on three nodes, k = 0 and 1 | 6 runs: 1.9 million commits, 2.0 million queries, 72 faults, 18 repairs, 11 restores |
| The same at 068fe99 | 8 runs, 4.6 million commits |

The second model keeps every version of up to 66,400 rows, and checks each read, snapshot and `restore --lsn` at its LSN. It mixes patches, merging imports,
expiry, range deletes and resent ids, with checkpoints every 1 to 16 MiB and text whose alphabet changes. It starts the feed at random commits, flips and repairs
a bit in a packed frame, and upgrades directories and a backup of 2bc7889. Separately, 12,894 rebuilt FSST tables decoded exactly, and so did files through `import`, `export` and `tail`.

**Without a verdict:** `chain-crash` at scale 1 gave the five expected outcomes, but our timeout of 240 s ended it during the check of its history.
Eight earlier runs of the checker stopped because the shared machine had less than a third of its memory available.

We then ran two scenarios at full size ourselves, with the same binaries and seed 9301, and both passed. `chain-crash` checked 2.9 million commits.
`lagging-follower` checked 4.8 million; catching up took 13.7 s, and the re-seed 11.0 s. Each history check takes about 150 s.

### Findings

A third test adds, stops, removes and moves followers at random. It then rolls back the asynchronous primary while the followers with its last commits are absent.

- **An empty node answers for a follower that has moved,** in 4 of 200 histories. The old disk knows one follower, at an address that a node without a database now has.
  The primary serves old rows and reuses LSNs, although no disk was lost. This remains, and promise 6 states it as a limit.
- **1f1ef78 let a former follower answer for the member that had moved to its address.** The rolled-back primary acknowledged LSN 7 after LSN 15.
  Reading the commit's test change found it: the random model no longer moved a node back. 19df282 reverts both, and the reproduction passes.

Of 41 cases of the earlier reproductions, 36 pass on a busy machine, and the two [known ones](#runs-at-39e37f6) fail as before. The large catalog and the largest
commit were reduced to fit the present limits. The other three cases limit the delay of unrelated commits, and ran again on 16 cores of their own:

| Slowest unrelated commit, in ms | Busy machine | Own cores | Own cores, at a62777a |
|---|---|---|---|
| 50 imports into 4,000 tables | 1,922, fails | 641 and 803 | 723 and 725 |
| Writes across 4,000 tables in 512 MiB | 2,046, fails | 738 | 810 |
| **One commit of 45,588 `DELETERANGE`s, which always exceeds the script's 100 ms** | 267 to 606 | 131 to 271 | 170 to 272 |

### Review of changed tests

This covers the changes since a62777a, and ecfb2a6 and c729f7a. Apart from 1f1ef78, no check of data was weakened. The wait for a lost node is now computed
from ids and quorums instead of messages, though it shares `has_moved` with the nodes. These changes check less:

- **Damage is located at its packed frame,** and no longer at a frame inside it (61fa65b, d21dc62). The format allows no more.
- **`faults` restores no block-level image of a follower's earlier node id** (19df282). A restart of the primary then waits for the operator, which a directed test asserts.
- **`old-disks` skips or settles some histories** (7808ffc, 972369b, fa16bed). It lets the cluster converge before it rolls back a node that may have become
  an asynchronous primary, empties a voter only if all voters run, and points that node at the current primary.
- **`large-log` restarts its primary with `--trust-copied-directory`** (d21dc62), because its follower is stopped.
