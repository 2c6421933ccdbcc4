# A promotion that needs a seed leaves the candidate in `reseeding`

- **Found by:** a developer (a model), in the trace of seed 1200014845 of `old-disks` at 886052a.
- **Symptom:** the primary is lost, and the operator promotes a follower that is behind the retained log of the most advanced one. `promote` answers "promote it once it serves", but the copy never advances, so each further `promote` of that node gets the same answer.
- **Cause:** the fetch started a seed, the seed ended the campaign, and the end of a campaign returned the node to its preferred upstream, the lost primary. The failure detector chooses no source during a seed.
- **Fix:** the node completes the seed from the source of the fetch, and then returns to its preferred upstream. A primary that it finds meanwhile replaces that source, as before.
- **Rejected:** a campaign that waits for the seed. It would promote the node long after the operator's command has timed out.
- **Test:** `candidate_behind_the_retained_log_completes_its_seed_without_a_primary`.
- **Cost:** one reconnection. The operator still repeats `promote`.
