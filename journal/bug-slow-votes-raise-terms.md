# Slow votes raised the term without end

- **Found by:** an independent tester (a model).
- **Symptom:** with syncs of 120 to 550 ms, no primary after 60 s, in terms up to 359.
- **Causes:** a candidate gave up after about 300 ms, and its next term needed new syncs. A voter stored every queued ballot. Other voters started a term before the winner had stored its role.
- **Fix:** the candidate polls the voters that still answer for late votes in the same term. A later ballot replaces a queued one. A running candidate gets an election timeout before others stand, and all these waits double with each failed election.
- **Tests:** `late_vote_counts_in_its_own_term`, `elections_back_off_while_a_needed_voter_stores_no_vote`. The tester's case elected a primary in term 3, after 3.1 s.
- **Cost:** after five failed elections, the next one can wait 6 s for each better voter that does not stand.
