# The admin password file was read twice

**Found by** an independent tester (a model).

**Symptom.** `--admin-password-file <(command)` failed with `it holds no password`, and a named pipe hung the start.

**Cause.** The roles and the connector to other nodes each loaded the file.

**Fix.** `Security::load` returns both from one read. A reload reads on a thread of its own, because a pipe or a hung mount
blocked the thread that accepts connections and handles SIGTERM.

**Tests.** In `authentication`: `password_file_can_be_a_pipe` and `reload_that_blocks_on_a_file_stops_neither_accepts_nor_the_shutdown`.
