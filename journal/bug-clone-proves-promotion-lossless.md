# A follower with the node id of a cut-off primary proved a promotion lossless

- **Found by:** an independent tester (a model). `154fe1c` has it too.
- **Symptom:** with k = 0, the primary is cut off and acknowledges commits. A block-level clone of its disk runs with `--follow` at another address. A plain `promote` succeeds, discards those commits and reuses their LSNs. The refused original of a promoted clone had the same effect.
- **Cause:** the proof took any process with the primary's node id for its restart. Only a node that starts as a primary [asked its previous address](bug-clone-votes-for-its-original.md).
- **Fix:** if such a supporter has another address than the log or a later vote names, the last call to that address must have got an answer or a refusal. Otherwise the promotion needs `--accept-data-loss`, and jumps.
- **Test:** `clone_that_runs_as_a_follower_proves_no_promotion_lossless_for_an_unreachable_original`, and `twin_of_a_promoted_follower_proves_no_promotion_lossless`, which fail without the fix. Both of the tester's scripts pass.
- **Cost:** a former primary that has moved from an unreachable host, and has not served since, needs `--trust-copied-directory` for a lossless promotion.
- **Wrong advice:** with k = 0, a refusal called followers restarted and advised `--trust-copied-directory` for them, although only the primary's process counts. It now mentions only a restarted primary. `refused_asynchronous_promotion_calls_no_follower_restarted` failed before.
