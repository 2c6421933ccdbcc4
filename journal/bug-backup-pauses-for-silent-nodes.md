# Silent followers paused a continuous backup

An independent tester (a model) found it. With four frozen followers and a healthy asynchronous primary, a commit waited 43.7
s for its upload.

## Cause

A primary that no follower confirms is stale. The backup left it, and waited 10 s for each follower in turn.

## Fix

A continuous backup stays on a stale node, and `probe.rs` asks all others concurrently. It also does so when a node takes
over 2 s to answer.

The first design moved only to a node that is current. That would stay on a cut-off follower forever, because its primary is
stale too. A node with later committed frames therefore also counts. Probes are off before a gap, where they could skip the
node that has the log.

The cost is one connection to each other node while the node in use is stale.

## Test

`backup::sources::stale_node_is_copied_while_silent_nodes_are_probed_concurrently`.
