# After an outage, a backup accepted a gap from the first node that answered

An independent tester (a model) found it. The primary retained the whole log, but the follower with a shorter retention was
next in turn when the links returned. LSNs 4 to 4,502 could never be restored.

## Cause

One counter of recent failures stood for "every node lacks the log". Failed connections raised it too. The exit on a foreign
database or a refused password used the same counter.

## Fix

The backup keeps the kind of each node's last failure. It accepts a gap, or exits on a refusal, only when the same node fails
in the same way again, after one attempt on each other node. That costs one more pass over the nodes. A node that is
unreachable during that pass is not waited for, because it may be lost for good.

## Test

`backup::sources::gap_is_not_accepted_after_outage_while_another_node_has_log`.
