# A slow but steady reader was disconnected

**Found by** an independent tester (a model).

**Symptom.** A client that consumed its replies at 10 kB/s was disconnected after 61 s, as one that does not read them.

**Cause.** Progress was counted in accepted writes, and Linux reports a socket as writable only once a third of its 4 MiB is free.

**Fix.** Each tick of the watchdog also counts the decrease of the socket's send queue. `TCP_NOTSENT_LOWAT` was rejected, because replication streams would inherit it.

**Test.** `limits::slow_but_steady_reader_stays_connected_while_memory_is_short`.

**Limit.** A server sees a read only when the client's kernel reopens its window.

**Cost.** A slow reader keeps its memory, which [at first refused the replies of others](bug-slow-readers-refuse-other-replies.md).
