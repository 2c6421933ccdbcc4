# Connections without a password kept out operators, followers and probes

**Found by** an independent tester (a model).

**Symptom.** At 2,000 idle connections per second and 1,024 descriptors, 0 of 93 runs of `waybill status` got through a link with a round trip
of 100 ms. 256 idle connections to the HTTP port delayed every probe by 10 s.

**Cause.** The reserve evicted its least recently used connection, authenticated or not, so each lived for 30 ms. The HTTP port waited for a
free slot before it accepted.

**Fix.** Both ports always accept, and evict the oldest unauthenticated connection of the source address that has the most (`EvictionQueue`).
On the main port that includes those in client slots. 34 of 34 runs get through.

Choosing by source within the reserve alone would not help behind a proxy, where all connections have one address.

**Tests.** In `exhaustion`: `flood_of_connections_evicts_no_operator_before_or_after_its_auth` and `idle_http_connections_give_way_to_a_probe`.

**Limit.** Until its `AUTH` arrives, nothing tells an operator's connection from others of the same address. A flood from that address, or from as
many addresses as there are slots, evicts it by filling all slots (10,512 by default) within its handshake.
