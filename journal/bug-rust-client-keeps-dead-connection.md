# The Rust client kept a silently dropped connection

**Found by.** An independent tester (a model).

**Symptom.** A proxy dropped the open connections without a reset. A service that cancelled its calls after 3 s
completed none of 15 commits in 45 s, while a new client committed at once.

**Cause.** The only timer that closed the shared connection was in the caller's future, and was dropped with it. A
hedged read dropped its late attempt in the same way.

**Fix.** The connection's own task fails it once a request is unanswered and nothing has arrived for the request
timeout. The age of the oldest request would not do: the pipelined parts of a paced import can be older than that on a
healthy connection.

**Test.** `silent_connection_is_replaced_although_every_call_is_cancelled`.

**Cost.** Up to two clock readings per request.
