# One stalled client blocked large commits forever

**Found by** an independent tester (a model).

**Symptom.** A client stopped after 30 kB of a request while memory was briefly short. Four later commits of 12 MB got no reply until it closed.

**Cause.** The overdraft permit went by the buffer's capacity, but the stall timer by its length or by a current shortage. A connection without a
timer is not polled again, so it also kept its buffer through a later shortage.

**Fix.** The timer runs whenever an unfinished request holds the permit or counts against the budget.

**Test.** `limits::clients_that_stalled_before_memory_became_short_are_disconnected`.

**Cost.** A pause of 60 s ends the connection from 4 KiB of buffer, instead of from 32 KiB of request.
