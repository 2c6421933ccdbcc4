# `cluster` waited silently for a node that it would never start

An independent tester (a model) found it. After a follower had exited with status 3, or with a lower `--followers`, it never
became ready and printed no reason. It also could not replace `DIR/primary` after that node had become a follower.

## Cause

A restarted primary waits for its followers without a timeout, and the supervisor waited for the primary in the same way. It
never gave the first node an upstream.

## Fix

After 10 s without progress, the supervisor prints what each node waits for. If a node has halted or was left out, it stops
instead. Stopping at once would be wrong when the primary had already dropped that follower. An empty first node follows the
promoted one, unless `--base-port` is 0.

## Test

`cluster_commands::cluster_fails_if_its_primary_waits_for_a_follower_that_is_not_running` and
`cluster_seeds_its_first_node_after_a_promotion`.
