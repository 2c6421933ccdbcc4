# An old disk elected itself when one answer was late

**Found by:** the simulation, in seeds 1100001767, 1100003760 and 1100004368 of `old-disks` at 22bc090.

## Symptom

One of two synchronous voters is rolled back to before the other one was replaced. It waits for the earlier voter, which the operator truthfully declares lost.
The old disk then won an election alone and without a jump, although the current voter was running. That one halted as forked, with acknowledged commits that the new primary lacked.

## Cause

[A guard](bug-address-answers-for-member.md) stops such an election if an answer shows later commits. It read only the current survey, which ends without the answers that are overdue.
In all three seeds, the deciding survey had no answer.

**Wrong guess:** that the other node's own election had hidden its commits. It only came first in each trace.

## Fix

- A follower keeps the last answer of each node until a primary can commit. Later commits in any of them stop an election and a plain `promote`. With `--accept-data-loss`, the LSNs jump.
- After a declaration, an election waits until each node that has called this one has answered once, or a call to it has failed.

A node that is down or cut off from the old disk's start onwards [cannot be noticed](limit-rollback-without-followers.md).
With [one quorum function](one-quorum-protocol.md), such an election jumps, so it reuses no LSN (`declared_loss_while_all_later_voters_are_down_elects_an_old_disk_that_reuses_no_lsn`).

## Tests

`declared_loss_elects_no_old_disk_while_a_node_with_later_commits_answers_late` and `declared_loss_elects_no_old_disk_after_a_node_with_later_commits_has_stopped`.

## Cost

After `member remove --lost`, a node that has called and then hangs can delay the election by the timeout of one call.
