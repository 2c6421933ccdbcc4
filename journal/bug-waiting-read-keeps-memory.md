# Two waiting reads stopped all larger requests

**Found by** an independent tester (a model).

**Symptom.** Two `READ MINLSN ... TIMEOUT 4000000000` of 16 MB made other clients' replies of 20 kB fail and their commits of 50 kB hang.

**Cause.** A request keeps its input, and the overdraft permit, while it waits for an LSN, for as long as the client chooses.

**Fix.** While the budget is contended, a connection with a large input buffer does not wait for an LSN, and gets `TRYAGAIN`. That covers
`FEED.READ WAIT` and `DB.DIGEST AT` in front of a long pipeline. A cap on `TIMEOUT` would not help, as the client can send the read again.

**Test.** `limits::large_read_does_not_wait_for_an_lsn_while_it_exceeds_the_budget`.
