# Health and readiness did not follow whether a primary commits

**Found by** an independent tester (a model).

**Symptoms.**

- With a hung disk, a commit waited 45 s while the primary reported `ok`, and no alert could fire.
- With its only synchronous follower low on disk, it refused every commit and reported `ok`.
- Without its asynchronous follower, it committed while `/ready/primary` was 503. For the same reason, two primaries summed to
  `waybill_writable` 1, so `WaybillSeveralPrimaries` could not fire.

**Cause.** Health and the probe each had their own list of causes, with one of the engine's three reasons for a refusal. The probe also applied
`--ready-max-lag` to a primary, whose lag is the age of its voters' confirmation.

**Fix.** `WriteStallMonitor` measures for how long writes have been pending while none was decided; over 5 s is `failing`, whatever the cause.
Health asks the engine why it refuses writes, and the probe repeats the verdict of health. An asynchronous primary's lag counts neither for the
probes nor for `WaybillFollowerLagging`. A checkpoint, merge or scrub that keeps failing is `degraded`.

The age of the oldest write alone was rejected: one slow import would take a committing primary out of service.

**Tests.** In `monitoring`: `primary_is_failing_while_a_sync_blocks_a_commit_whose_client_has_gone`, `primary_is_failing_while_its_quorum_has_a_low_disk`
and `asynchronous_primary_stays_ready_without_its_follower`. CI runs every alert through `promtool test rules`.

**Cost.** Three additions to thread-local counters per batch. A hung disk is noticed only once a write waits for it.
