# A repair without a witness dropped frames that a follower had

An independent tester (a model) found it. A primary lost its log directory. `repair --accept-data-loss` ended at LSN 103 with
status 0, although the listed follower had LSN 204. The tester also read that an unreachable follower or a wrong password had
the same effect.

## Cause

Without a witness, fetching stopped at every epoch frame, in case it was another primary's. A restart writes one too. And any
error of all sources counted as the end of the log.

## Fix

Fetching stops only at an epoch of a term above the node's own. For a primary that had followers, the log ends only if each
source says that it has no further frame of this history. The node's own address is exempt, since discovery adds it, and
listing only that address is the way to give up all followers.

The cost: such a repair is refused while a listed node is down, until the operator leaves it out.

## Test

`repair::lost_log_of_primary_is_fetched_across_its_restarts_or_refused`.
`lost_witness_is_repaired_beside_follower_that_is_behind` guards against a needless refusal.
