# A primary that is short of processor time stays the primary

[The hand-over trials](hand-over.md#measurements) showed that such a primary is not replaced, and that an election can pick a node that cannot carry the load.

No promise covers this: that primary still commits, and its answers are right. It is replaced once it is silent, loses its quorum, or
[its supervisor has not run for 3 s](bug-stalled-primary-stays.md).

Nothing further was built or tried. A node cannot tell a weak machine from a load that no voter could carry, and then each hand-over would only add a pause and abort the imports.
The operator can move the role with `waybill promote`.

**Expected failure:** `handover::primary_that_is_short_of_processor_time_hands_over` lets the primary run for 5 of each 40 ms, for a simulated minute.
