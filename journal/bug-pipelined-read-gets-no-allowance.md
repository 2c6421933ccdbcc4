# A pipelined `READ MINLSN` or `FEED.READ` got no reply allowance

**Found by** an independent tester (a model), who checked the [allowance for medium replies](bug-slow-readers-refuse-other-replies.md).

**Symptom.** Beside three slow readers, 20 of 20 `READ MINLSN` of a 20 kB row got `TRYAGAIN` if a plain `READ` preceded them in a pipeline.

**Cause.** Only a connection's sole reply gets the allowance. The session checked its capacity while the plain read was still in its batch, and queued that reply afterwards.

**Fix.** A read with options, and every command other than `READ` and `COMMIT`, waits for capacity again after the batch is answered.

**Test.** `contention::pipelined_medium_replies_are_served_beside_a_slow_reader`. The allowance's first tests had no pipeline.

**Cost.** While memory is short, such a command waits until the connection's earlier replies are sent.
