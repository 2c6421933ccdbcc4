# A large page on a slow link timed out at every attempt

**Found by.** An independent tester (a model).

**Symptom.** At 32 Mbit/s, `export` failed after 30 s if one small row preceded large ones, which made its second page
60 MB.

**Cause.** The request timeout ran while the reply was arriving.

**Fix.** A read times out only when its connection has received nothing for that long.

**Test.** `read_outlasts_the_request_timeout_while_its_reply_arrives`, in both clients.

**Cost.** A link that trickles holds a snapshot's read for as long as the reply takes.
