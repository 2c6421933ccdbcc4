# Open: an abandoned attempt of a schema change can undo a later one

**Found by.** An independent tester (a model).

**Symptom.** A proxy delayed one `TABLE.CREATE` or `TABLE.SETLOG` beyond the request timeout. The client resent it,
returned, and then dropped the table or set the other mode. The first attempt arrived last and applied.

**Cause.** These commands and `TABLE.ADDCOLUMN` have no commit id. They are idempotent only if nothing comes between two
attempts.

**Fix.** None is implemented. A client alone cannot fence the attempt: `CLIENT KILL` needs the `admin` role, and these
commands only `write`. The commands need an optional commit id, which the client resolves after an ambiguous attempt,
because a repeated definition logs nothing.

**Test.** `test_delayed_attempt_does_not_recreate_a_dropped_table` is expected to fail.

**Cost.** That fix would change the syntax of three commands, so that new clients need new servers.
