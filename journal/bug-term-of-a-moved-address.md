# A deposed primary's acknowledgements passed through a moved address

**Found by.** An independent tester (a model).

**Symptom.** A name or proxy was moved to a forcibly promoted follower while the old asynchronous primary kept running.
After the client had seen the new term, 1,365 of 6,560 commits (Python) and 605 of 2,125 (Rust) were acknowledged and
absent.

**Cause.** The term and the database id were stored per address. One new connection raised them for all the old ones,
which led to another process.

**Fix.** Each connection keeps its own answer to `INFO`. A newer answer from that address counts for it only if it has
the same `run_id`; `node_id` would not do, because a clone shares it. A connection in an earlier term is dropped, also
that of the probes, so that the next one follows the address.

**Test.** `connection_keeps_its_term_after_its_address_moves`, in both clients.

**Cost.** Each probe of a node in an earlier term opens a connection.
