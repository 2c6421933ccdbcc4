# A running backup's lease looked released on S3

The test suite found it. `running_backup_is_not_displaced_on_s3` failed in 1 of 7 runs on a busy machine: the second backup
exited with 0 and logged no takeover.

## Cause

An empty lease means "released", and a renewal replaced the lease object. `rclone serve s3` truncates a file and then writes
it. With one thread replacing a 30-byte object, 79 of 2,942 listings showed it with length 0. The second backup took over at
once, and the first exited at its next check. The repository stayed intact, since that is the same as displacing a paused
backup.

## Fix

The lease is written once, and renewals go to `leases/renewal`. A starting backup compares the whole listing. A backup of an
earlier release does not see these renewals, and takes over after 6 s.

## Test

`backup::overlaps::renewal_does_not_replace_lease`.
