# A clone of an asynchronous primary led the same term as its original

- **Status:** with [one quorum function](one-quorum-protocol.md), only an answer or `ECONNREFUSED` from the previous address ends the wait, and both expected failures below pass. A clone that takes its original's address or finds its port closed is [undetectable](../docs/promises.md#what-no-node-can-detect) with k = 0. The rest of this entry describes release 0.2.0.
- **Found by:** an independent tester (a model). `154fe1c` has it too.
- **Symptom:** with k = 0, a primary and a clone of its disk both acknowledge commits and pass `MAXLAG`, indefinitely. There were three triggers:
  1. The clone starts first, then the original, then the followers.
  2. The clone starts while connections to the original fail with "No route to host".
  3. The clone has the original's `--advertise`, and the original pauses.
- **Causes:** the clone asked its previous address only before the unbounded wait for its followers, and took each error except a timeout as a refusal. Afterwards, the answer of a voter extended the lease although it streamed from the other process.
- **Fix:** the clone asks again after the last report, and a routing error counts as a timeout. A voter gives no lease if its log of this term has forked, or if it has a live primary in an epoch that has ended here. The primary halts if a voter with a forked log follows another process with its node id.
- **Wrong guess:** halting for a voter of any other primary of the term. That halted the node in use after two promotions with `--without-majority`, which `primary_halts_if_one_of_its_voters_leads_the_same_term` showed.
- **Tests:** four in `cloned_primaries.rs` failed before the fix. The tester's scripts for triggers 1 and 2 pass.
- **Cost:** a primary that has moved from a host without a route waits, as it did for one that drops packets, until it is restarted with `--trust-copied-directory`.
- **Remainder:** after trigger 3, the clone refuses `MAXLAG` once the voters follow the original, and halts at the original's next commit. Commits that it acknowledges until then reach no other node. With the roles reversed, the same holds if a firewall refuses connections to a running original, or its name does not resolve. Expected failure: `clone_with_the_address_of_its_paused_original_accepts_no_write`.
- **Other errors:** a lack of descriptors or memory also counts as a timeout, as does a `blackhole` or `prohibit` route, with which another independent tester (a model) got two primaries. `clone_whose_calls_fail_locally_waits_for_its_previous_address` failed before. A reset, a TLS or password error and a failed name lookup still count as a refusal. An ordinary move gives the same errors permanently: a proxy without a backend resets, another service can take the address, and a name can be removed. No fix for those was built. Expected failure: `clone_whose_calls_to_its_original_are_reset_accepts_no_write`.
- **Proof:** a clone that starts during the pause has the same disk, address and answers as a primary that restarts after a crash, which must serve. The original acknowledges without asking any node, as k = 0 promises. A clone that was already waiting has seen a live primary, but a follower that is behind reports one after a crash too.
