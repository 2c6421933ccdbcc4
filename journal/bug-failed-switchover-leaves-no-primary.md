# A failed switchover left an asynchronous cluster without a primary

- **Found by:** two independent testers (models).
- **Symptom:** with a full or slow disk on the primary, `promote` answered `ERR` after up to 55 terms, and all nodes stayed followers.
- **Causes:** a ballot deposes the primary before its vote is stored, and nobody stood for election with k = 0. The vote also failed on a [full disk](bug-full-disk-blocks-node-file.md), and [came too late](bug-slow-votes-raise-terms.md) on a slow one.
- **Fix:** the deposed primary stands for election, with the proof of a plain `promote`. Until that holds, `progress` names who is missing. A promotion that has sent a ballot answers `UNKNOWN`. A candidate
  whose log is not synced when the primary resumes its writes sends none.
- **The first fix had a bug,** found by reading it again: a primary that `--without-majority` had deposed also resumed, if its successor was briefly unreachable. It now needs the candidate of the highest term.
  `deposed_sole_voter_does_not_resume_while_its_successor_is_unreachable` shows that.
- **Tests:** `asynchronous_primary_resumes_after_a_switchover_in_which_it_could_not_vote`, `asynchronous_primary_resumes_once_its_crashed_candidate_has_returned`, `primary_that_has_voted_for_a_lost_candidate_waits_for_a_forced_promotion`.
- **What remains:** a candidate that has a vote may have won and acknowledged commits. So the cluster waits for it, or for `--accept-data-loss`.
- **Cost:** none.
