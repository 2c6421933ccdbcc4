# `tail --once` did not end while imports followed each other

**Found by.** An independent tester (a model).

**Symptom.** It still ran after 60 imports that had begun after its start.

**Cause.** It ended only at a page that ended between two transactions.

**Fix.** It stops before the first transaction above its last LSN. The same loop checks that a cursor inside a
transaction resumes with that transaction, which a promotion could discard after the first check.

**Test.** `tail_once_prints_no_commit_that_follows_its_start`,
`tail_fails_if_the_commit_inside_which_it_resumes_is_absent`.

**Cost.** None known.
