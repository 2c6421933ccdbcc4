# A commit hid that the session's earlier commits were discarded

**Found by.** An independent tester (a model).

**Symptom.** A session committed again after a lossy promotion. It then read 0 for a balance of 100 that it had
committed, and never got `DIVERGED`.

**Cause.** A session kept only its highest LSN, so one above the jump replaced the discarded one before any node had
checked it.

**Fix.** When two LSNs of a session are at least 2^32 apart, the lower one is kept. The next read first sends it as
`MINLSN` to a node that has passed the jump; an earlier node would accept it.

**Test.** `test_session_learns_of_a_discarded_commit_after_a_later_one`,
`discarded_lsn_is_reported_once_also_after_a_later_commit`.

**Cost.** The first read after a jump runs twice. If it opens a snapshot, the first one stays until its timeout. A Rust
session takes a mutex instead of an atomic.
