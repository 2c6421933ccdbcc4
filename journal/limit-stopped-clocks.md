# `MAXLAG` on a guest whose clocks were all stopped

A hypervisor can pause a guest so that neither its monotonic clock nor its wall clock advances. Just after the pause, the node's lag omits it.
A node notices a pause in which the wall clock runs on, or after which it is corrected.

## Why no node can tell

A follower gets a mark, and 1 ms later by its clocks a read with `MAXLAG 1000`. In one history 1 ms has passed. In the other, the guest was paused for an hour in between. Its memory, its clocks and its
messages are equal in both, so it answers alike. The same holds for a primary and its lease.

## The only way out, not built

The node could answer each such read only after a message exchange that began after the read arrived, through all relays to the primary and its quorum. But then the bound would
have no meaning: `MAXLAG 60000` would fail during every failover and on every link that is cut for a second, and each read would take a round trip. Serving within the bound without the primary is what the option is for.
Cut the link just after the mark in both histories above, and no exchange separates them: a node that refuses the stale read also refuses the one that lags by 1 ms.

The window closes once the node has applied the frames of its next heartbeat, or its wall clock is corrected. `MINLSN` uses no clock, and stays exact.
`lag_includes_a_pause_that_stops_all_clocks` shows the limit as an expected failure.
