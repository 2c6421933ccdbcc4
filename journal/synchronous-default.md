# Should a commit wait for a follower by default?

Yes, from three eligible nodes on: three voters and k = 1.

## The problem

With k = 0, losing the primary's disk loses the commits that no follower has received, and no successor is elected. That was
the default, so every cluster that was started without a flag had it. A review sorted the 72 fixed and 18 open bugs of replication
by cause: 30 fixed and 9 open ones came from giving failover guarantees to a primary that acknowledges alone. In its three trials that
moved a primary with `cp -a` and then started the old directory, k = 0 lost acknowledged commits each time, and k = 1 never.

## Options

| Option | For | Against | Verdict |
|---|---|---|---|
| Keep k = 0, and warn | No latency | A warning restores no commit | Rejected |
| Five voters, k = 2 | Survives two losses | In the review's runs at 200 commits/s on one busy disk, the median commit took 6.8 to 9.4 ms, against 4.3 to 5.3 ms with k = 1 and 2.2 to 3.1 ms with k = 0 | Available with `--sync-followers 2` |
| Five voters, k = 1 | Any one of four followers can acknowledge | An election needs four of five, so it survives no more losses than three voters, and depends on more nodes | Rejected |
| Three voters, k = 1, and the other followers replace absent ones | No single follower delays a commit. Five nodes survive three losses that are 10 s apart | Commits stop while both voting followers are down | **Chosen** |
| As before, and k falls to 0 when followers are absent | Never stops | A partitioned primary would acknowledge alone beside its successor | Rejected |

## Details that were not obvious

- **An explicit 0 must be in the log.** The first idea was to read only the primary's command line. But `member sync-followers 0` would then be
  undone within 25 ms, and so would the flag after a switchover to a node without it. `Membership::has_sync_opt_out` records the choice.
  Memberships of earlier releases lack it, which is what makes their clusters synchronous.
- **Five asynchronous voters shrink to three before k rises.** The review proposed to keep them and set k = 2. But then a cluster with two dead voters could
  never rise without letting one follower stop all commits, and upgraded clusters would differ from new ones for good.
- **The rise needs two caught-up followers,** not one, so that it cannot make a single follower a condition of commits.
- **A voter is replaced only if the change can commit.** With both voting followers down, a logged replacement would commit nothing, and would be one more
  membership that the operator's remedy has to satisfy.
- **`waybill cluster` passes no flag.** `--sync-followers 1` would reset a logged 2 or 0 at each restart of its first node. It waits for the rise
  before it prints that it is ready. It stops its nodes with SIGINT, because after SIGTERM the primary hands over, and the next start could find it on another port.
- **`status` counts hosts, not nodes.** Under `waybill cluster`, "on 2 machines" would be false.

Of 405 process tests, four failed with the new default. Two were about k = 0. Two restarted the primary, and expected it to be the primary again.
