# A waiting node advised `--lost` for a running voter

- **Found by:** a developer (a model), from a tester's lead.
- **Symptom:** `progress` listed a running voter among the node ids for `member remove --lost`.
- **Cause:** a primary counted only the voters that stream from it, and a former primary only those that would vote for it.
- **Fix:** the advice omits each member that has answered the last call to its address.
- **Test:** `waiting_primary_advises_no_loss_of_a_voter_that_answers`.
- **Cost:** after a voter falls silent, the advice can appear as late as the timeout of a call.
