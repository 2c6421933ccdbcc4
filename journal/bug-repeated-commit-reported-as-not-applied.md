# A repeated commit was reported as not applied

**Found by.** An independent tester (a model).

**Symptom.** After an unknown outcome, the application committed again with the same id, as documented. With the primary
still down it got a connection error, and with the first request delayed it got a conflict. Both mean "not applied", so
it used a new id, and a payment applied twice. Both clients did this.

**Cause.** Only the attempts of the current call counted as possibly applied.

**Fix.** With a caller's id, every failure but `CONFLICT` and `ERR` is an unknown outcome, also if nothing was sent. A
rejection is made final with `COMMIT.RESOLVE` if another call of this client is unsettled, or if the caller passed a
generated id. A first version exempted ids that this client had created and not sent; a second tester handed one to a
worker, whose delayed attempt then committed. An import that is committed again keeps the id of its unknown outcome.

**Test.** `test_refused_repetition_of_a_commit_is_unknown`, `test_rejection_after_an_unknown_outcome_is_final`,
`refusal_says_nothing_about_an_id_of_the_caller`, `rejection_is_resolved_only_if_another_call_may_be_in_transit`, and in
both clients `import_commits_again_under_the_id_of_its_unknown_outcome`.

**The rest.** Take an id that the application chose, whose first request, from another process, is still in transit when
this client gets a conflict. That history looks like a first call to both the client and the primary. Resolving after
every conflict would cover it, but would break each retry loop that keeps its id. The primary now [logs the conflict](final-conflicts.md) instead.

An id that had committed with other operations got `ERR`, which means "not applied", although a retry that was rebuilt from a new read had in effect succeeded.
An evaluation by a model found that. It now gets `COMMITTED lsn=n`.

**Cost.** A first call with a caller's id also reports an unknown outcome during an outage. An id from
`create_commit_id` cannot be used again after a rejection, which takes one more commit.
