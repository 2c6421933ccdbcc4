# Log retention

A follower must resume after 60 s without a re-seed. At 487 bytes per commit, the retention of 4 GiB
covers 220 s at 40,000 commits/s, 59 s at 150,000 and 22 s at 400,000 (calculated).

| Option | Result |
|---|---|
| A larger default size | Not built. It only moves the failing rate, and every small installation pays for it |
| Keep the log that known followers still need | Not built. It needs a limit too, and helps neither feed consumers nor the followers of a new primary |
| Ages from commit times or file times | Not built. Both step with the wall clock, and the first needs log reads |
| **Samples of the durable LSN on the monotonic clock** | Chosen: about 64 samples, no I/O and no stored state |

- The default is 2 minutes: the outage, and as long again for the restart and the catch-up.
- Samples do not survive a restart, so all log then counts as new. Counting it as old would truncate it
  just when the followers reconnect.
- A time bounds no bytes. The low-disk rule alone would let recent log fill the disk to twice the
  reserve, which leaves a merge no room. So age keeps log only while the log is smaller than the free
  space. Five nodes on one disk then take at most five sixths of it.
- An explicit `--log-retention` turns the default time off, because operators of release 0.1.0 have
  sized their disks by it.

Measured once each at a reduced scale, with three nodes on one host: 10,000 commits/s,
`--log-retention 16MiB --checkpoint-interval 32MiB`, and a follower killed for 60 s. It re-seeded with
`--log-retention-time 0s` and resumed with `2m`. A backlog above 4 GiB was not run.

## A retention that grows with the store

A review at 2 TB showed that the rejected "larger default size" was the wrong comparison. What an outage beyond the retention costs is a copy of
the store: a follower that had missed 90 MB copied 1,608 MB, and at 2 TB a reboot of seven minutes would cost hours.

The default now also keeps a quarter of the length of the table files, under the same free-space rule as the time. So a copy moves at most four
times the missed log, and a small installation pays nothing. An explicit `--log-retention` turns this off too.

The scrub had the same flaw: a fixed 16 MB/s is 14 days at 20 TB. Its rate now follows `--scrub-period`. The default of 48 hours needs 116 MB/s at 20 TB;
24 hours would take 231 MB/s, which is 40% of the slowest disk that we have measured.
