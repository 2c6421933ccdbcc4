# The successor of a pending rise of k commits beside a promoted node

- **Found by:** an independent tester (a model), from a developer's lead. `154fe1c` has it too.
- **Symptom:** with k = 0 and the voters P and B, B stops receiving frames but still answers calls. Within 750 ms, A enrolls and k rises to 1. P pauses, and A is elected with B's vote. B is then cut off and promoted with `--accept-data-loss`. A goes on acknowledging commits, which are lost, and passes `MAXLAG`.
- **Cause:** the successor has no stored voter sets, so P alone is half of its followers. The rise then counts as held, although B knows only k = 0.
- **Status:** open. `successor_of_a_pending_rise_*` are its expected failures. The tester suggests that the successor stores the earlier voters, or the voter sets of the old primary's vote.
