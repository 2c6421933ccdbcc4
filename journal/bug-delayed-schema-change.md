# An abandoned attempt of a schema change undid a later one

**Found by.** An independent tester (a model).

**Symptom.** A proxy delayed one `TABLE.CREATE` or `TABLE.SETLOG` beyond the request timeout. The client resent it,
returned, and then dropped the table or set the other mode. The first attempt arrived last and applied.

**Cause.** These commands and `TABLE.ADDCOLUMN` have no commit id. They are idempotent only if nothing comes between two
attempts.

**Fix.** Both clients send the three commands inside `TABLE.GUARD id`, and after an ambiguous attempt run `COMMIT.RESOLVE id`
before they return. The sequencer looks the id up, and so refuses a later attempt. It never logs the id, so no format changes.

**Rejected designs.** A client alone cannot fence the attempt: `CLIENT KILL` needs the `admin` role, and these commands only `write`.
An ordinary commit id does not suffice, because a repeated definition logs no frame that could hold it.

**Tests.** `test_delayed_attempt_does_not_recreate_a_dropped_table`, which was an expected failure, `test_delayed_attempt_does_not_revert_the_log_mode`,
`schema_change_is_fenced_only_after_a_lost_attempt` and `guard_of_a_schema_change_grants_no_role`.

**A mistake in the first fix.** Another tester (a model) showed that a failed fence, or a refusal after a lost attempt, raised an error that means
"not applied". Both clients report a lost connection there (`test_schema_change_with_an_unfenced_attempt_is_ambiguous`,
`schema_change_whose_fence_fails_is_ambiguous`). An unknown outcome with the guard's id would mislead, because that id never resolves to an LSN.

**Cost.** One more command, and one more commit after a lost attempt.

**Calls that time out or are cancelled.** They set no fence, so their attempt could still undo a later change. So could a `TABLE.DROP` with an unknown
outcome, which removed a table that had been created again. Fencing before the client's next change would not cover other processes.

The id of each such command now names a schema version, which the client learns from a first refusal. The sequencer counts, per table name, the
commands that each kind could undo, also a repeated definition and the drop of an absent table, which log nothing. An abandoned attempt has nobody to renew its
version. The version is part of the id, so that an earlier primary still accepts the command, and the fence remains for those.

The tests are `test_abandoned_*`, `schema_version_ends_with_a_drop_or_a_restart` and `concurrent_schema_changes_of_one_table_succeed`.
It costs one more round trip per change. A command that others contradict without a pause, such as a drop beside a loop of creates, can fail at its retry timeout.

**Regression.** All counts were at first kept per hash slot. An independent tester (a model) showed that a loop of creates of one table starved the drop of
another in its slot. Now only drops count per slot, as absent tables need bounded memory (`schema_version_of_a_drop_ignores_other_tables_and_never_repeats`).

**Limits.** A primary of release 0.1.0 gets the plain command, with neither a fence nor a version.

**Replaced.** The version is now stored, and has its own argument. `TABLE.GUARD` records its id, so the separate fence is gone too. See [the catalog](catalog.md#delayed-schema-commands).
The tests named `schema_version_*` became `command_with_version_conflicts_only_after_one_that_it_could_undo`.
