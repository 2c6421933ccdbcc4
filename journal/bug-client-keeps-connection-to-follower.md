# A client stayed on a follower after its name or load balancer had moved

**Found by** an independent tester (a model), with containers behind a load balancer.

**Symptom.** A client knew one address, and could not resolve the advertised ones. After a switchover its commits failed for good, while a new client worked.
`import` failed if its first connection reached a follower. ioredis and node-redis got `READONLY` until the end of each run.

**Cause.** The clients replaced a connection for another database or an earlier term. A former primary that follows its successor has the right ones.

**Fix.** A write that gets `READONLY` gives up its connection. That alone is not enough: an idle client first confirms the primary by a probe, and so never sends the write.
While no primary is found, the connections for probes are therefore replaced every 0.5 s. Replacing them in each round of the search, every 10 ms at first, would cost every
client a TLS handshake per node and round during each election.

For stock clients, a node that has been the primary closes a connection after each `READONLY`. The first plan was to close, at the demotion, the connections that had written.
But a driver reconnects within milliseconds and a health check takes seconds, so the new connection would reach the same node, never write successfully, and stay.
A node that was always a follower keeps the connection, so that one misdirected write does not fail the reads behind it.

**Tests.** `commits_reach_the_primary_to_which_their_only_address_has_moved` in both clients, and `former_primary_closes_each_connection_that_sends_it_a_write`.

**Limit.** A stock client whose load balancer has led it to a node that was never the primary stays there. Route writers by `/ready/primary`.
