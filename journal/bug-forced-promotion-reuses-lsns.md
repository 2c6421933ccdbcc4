# A forced promotion gave the LSNs of discarded commits another meaning

- **Found by:** two independent testers (models).
- **Symptom:** a cut-off primary has uncommitted frames. Its successor acknowledges other commits with those LSNs, and is lost with the third voter. After `promote --without-majority`,
  232 of 400 discarded LSNs passed `MINLSN` and worked as feed cursors.
- **Cause:** the promotion jumped from the end of the candidate's log, and so committed those frames.
- **Fix:** if two or more voters are missing, the winner saves the frames that no supporter knows to be committed in `diverged/`, and jumps from before them. One missing voter cannot have committed in a later term,
  so the survivor of two keeps its whole log.
- **Same mistake:** two promotions that did not know each other jumped to about the same LSN. A jump without a majority, or of a rolled-back primary, now ends where the remainder by 2^40 is the time in microseconds.
- **Rejected:** keeping the frames and answering `DIVERGED` for their LSNs. Their row versions would still match those of the lost history.
- **Tests:** `lsn_of_a_commit_in_an_unknown_term_is_reported_as_discarded`, `promotions_that_do_not_know_each_other_share_no_lsn`.
- **Cost:** such a promotion also discards acknowledged commits whose quorum no survivor had learned, or after a restart had stored. That takes up to 100 ms.
- **What remains:** `--accept-data-loss` alone cuts nothing, because its supporters meet every committing set. A supporter on an old disk could still hide a term.
