# A stall aborted an import whose client was waiting

**Found by** an independent tester (a model), as a lead from reading the code. The test below confirmed it.

**Symptom.** If commits stalled for longer than `--import-timeout`, an import was aborted as idle although its part or its commit was waiting for a reply.

**Cause.** The timeout ran from the time at which the sequencer had logged the last part.

**Fix.** It runs from the reply to that part, and omits the time in which the sequencer takes no requests.
The first fix missed rejected requests, whose replies also wait for the log. A second tester showed that with a `CONFLICT`.

**Tests.** `imports::stall_does_not_abort_an_import_whose_client_waits_for_a_reply` and `imports::import_is_not_idle_while_its_conflict_is_withheld` in `crates/engine/tests`.

**Cost.** An abandoned import lives longer by the length of the stalls.
