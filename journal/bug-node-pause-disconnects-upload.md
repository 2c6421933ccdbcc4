# A pause of the node disconnected a steady upload

**Found by** an independent tester (a model). It is a regression of the [timeout for stalled uploads](bug-slow-readers-refuse-other-replies.md).

**Symptom.** Eight clients uploaded 7.5 MB each without a pause. Each SIGSTOP of the node for 2.5 s reset one connection.

**Cause.** The request that holds the overdraft had a single timer of 2 s, which also counted the node's own pause.

**Fix.** The 2 s are four ticks, each of which starts when the previous one has ended. A pause of the node consumes one.

**Test.** `contention::pause_of_the_node_disconnects_no_steady_upload`.

**Cost.** Three more wake-ups per stalled upload.
