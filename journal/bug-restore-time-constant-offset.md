# `restore --time` trusts a clock that is wrong by a constant

The first design of the backup recorded this limit. If the primary's clock was an hour behind, `--time` restores the state of
an hour later.

## Cause

A commit carries only its primary's wall time and uptime. The one independent time is that of the upload, which is an upper
bound: it reveals a clock that is ahead, and says nothing about one that is behind.

## Fix

None is possible in `restore`. In one history, a primary with a right clock commits at 09:00 and stops. In another, a primary
whose clock is an hour behind commits at 10:00 and stops. In both it starts at 11:00 with a right clock and is backed up. The
repositories are equal, and the state at 09:30 differs.

Refusing every commit that was uploaded long after its time would refuse all single backups. `--time` is therefore defined by
the primary's clock. `--lsn` depends on no clock.

The proof was checked again, and holds for a single backup. It assumes that nobody saw the commit when it was made. A continuous backup does:
it compares the newest commit of a current node with its own clock, and warns if they differ by over 10 s for a second. The tolerance covers the lag of a node that still counts as current.

It only warns, because either clock can be the wrong one, and no commit is at risk. It does not store the difference for `restore` to apply, as `--time` would then
disagree with the times that `waybill tail` prints. It uses the commits instead of a field of `INFO`, because they are what `restore` reads, and a follower has them too.

## Test

`backup::clock_steps` covers the clock errors that leave a trace, the documented meaning of `--time`, and the warning.
The first version of `time_is_that_of_a_primary_whose_clock_was_always_behind` created the table before it set the clock back, and `restore` refused the time: that one right commit revealed the step.
