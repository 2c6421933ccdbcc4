# Python lost the outcome of a commit if no thread could start

**Found by.** An independent tester (a model).

**Symptom.** At `RLIMIT_NPROC`, or in an `atexit` handler on Python 3.12.1, a slow commit raised `RuntimeError`, without
its id, and was applied.

**Cause.** The search for another primary starts threads after the commit is sent.

**Fix.** A probe that cannot start is skipped. A connection, a lookup and the first survey use the calling thread. Any
other `RuntimeError`, such as a signal handler's, reaches the caller.

**Test.** `test_commit_is_resent_although_no_thread_can_start`.

**Cost.** Without threads, a frozen node holds a call until its timeouts.
