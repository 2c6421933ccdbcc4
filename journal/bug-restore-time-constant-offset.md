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

## Test

`backup::clock_steps` covers the clock errors that do leave a trace.

`clock_that_is_behind_until_a_restart_does_not_shift_the_restored_state` is an expected failure. Its first version created the
table before it set the clock back, and `restore` refused the time: that one right commit revealed the step.
