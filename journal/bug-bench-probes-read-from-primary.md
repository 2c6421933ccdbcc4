# The generator measured a lagging follower on the primary

**Found** by [a run on nine machines](time-breakdown.md), where two followers were 108 and 139 s behind. `waybill bench` reported a highest lag of 1.3 s, no error, and matching counters on every node.

**Cause.** The lag probe, the import probe, the check of the counters and the demo's comparison each gave one address to an ordinary client.
Since [reads reach the primary past lagging followers](bug-reads-never-reach-primary.md), such a client adds the primary that the follower names, and reads there. So those checks could not fail for a follower that was far behind.

**Fix.** `ClientOptions::uses_only_listed_nodes` keeps a client on its listed nodes, and all four checks set it.

**Test.** `bench_measures_the_lag_of_a_follower_that_answers_but_exposes_no_commit` holds a follower's syncs for 4 s. Without the fix, the reported lag was 2.0 s.

Lag figures that were measured between `affdf10` and this fix can be too low once a follower is about a second behind.
