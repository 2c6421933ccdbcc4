# A burst of HTTPS probes evicted itself

**Found by** an independent tester (a model), in [the eviction of idle connections](bug-idle-connections-keep-out-operators.md).

**Symptom.** Of 60 simultaneous probes at a port with 30 slots, 30 were reset.

**Cause.** A full port evicted at once, also connections that were in the round trips of their handshake.

**Fix.** For the first 3 s of a burst, connections wait for a free slot. A burst begins only when the backlog is empty and most slots are free. A minimum age per connection
was rejected, as a flood would then delay a probe by that age for every 30 connections ahead of it. With 1 s, the script failed 2 of 9 runs on an overloaded machine.

**Test.** `exhaustion::burst_of_http_probes_waits_for_slots`.

**Cost.** At the start of a flood, a probe can wait 3 s. A burst that lasts longer still evicts.
