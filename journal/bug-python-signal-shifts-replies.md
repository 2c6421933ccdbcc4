# An exception from a signal handler shifted later replies

**Found by.** An independent tester (a model).

**Symptom.** After a SIGALRM deadline or Ctrl-C, later calls got the reply to the previous request: a rejected commit
returned an LSN, and a read returned another key's row.

**Cause.** A request was queued before it was counted, so an exception between the two left it in a connection that
looked idle. And a handler's `TimeoutError`, raised just after `send` had returned, passed for the socket's own timeout,
so the bytes were sent twice.

**Fix.** The count rises first and falls last, so an interrupted connection is never pooled. Sockets are non-blocking
and wait in `poll`. An `OSError` without an error number is not the socket's, and reaches the caller. `Exchange.close`
forgets its connection before it releases it.

**Test.** `test_exception_of_a_signal_handler_ends_only_its_call` raises after each C call of the connection code in
turn, through a profile hook. Real signals needed up to 1,213 tries.

**Cost.** The wait runs in Python instead of inside `recv`, with the same number of system calls.
