# Two limits that stay

A developer (a model) tried both for a broken promise.

## A re-seed does not end on a link that is slower than the log

If the log grows by `g` bytes per second and the link carries `c < g`, a follower's backlog grows by at least `g - c` per second, whatever is sent first.
No follower can then catch up, with or without a seed. [Sending the files first](hand-over.md#a-link-that-is-slower-than-the-log) only ends in another seed.

`seeding::reseed_on_a_link_slower_than_the_log_backs_off_until_the_load_drops` shows what does hold: the follower names the cause, the primary
goes on committing and truncating, and the seed ends without an operator once the load drops.
`seeding::reseed_on_a_link_slower_than_the_log_ends_under_load` is the expected failure.

## A burst of read errors counts as damage

A block that fails four times is reported as `CORRUPT`. Until the next attempt, a bad sector and a device that will recover return the same errors, so any finite
number of retries misjudges some burst. Unlimited retries would hide a bad sector, which must halt.

`faults::burst_of_read_errors_loses_no_row_and_needs_no_repair` in the store fails every read of a merge, and then lets the device recover. All rows are readable at once,
and after a restart the merge completes. The burst thus costs a restart, but no data and no repair. Until then the node reports the damage.

**Partial fix.** The merge that met the errors also stayed off until the restart, because nothing cleared the scheduler's set of damaged runs. A scrub pass in which every file
verifies now clears it. A damaged file fails each pass, and so keeps all stopped merges off. The tests are `faults::merge_resumes_without_a_restart_after_a_burst_of_read_errors`
and `faults::stopped_merge_resumes_only_after_a_scrub_pass_without_errors`.

**Table files.** Each now has its own report, and the [online repair](online-repair.md) ends it: it finds every block readable, and rewrites the file without a peer.
`faults::corruption_report_is_cleared_after_a_burst_of_read_errors` was the expected failure, and now passes.

**The log.** Each segment has its own report too. It ends after a whole pass of the scrub in which nobody has reported that segment again; that of a truncated segment stays until a restart.
The test is `log_damage::report_ends_once_the_scrub_has_verified_its_segment`.

**The follower** used to stop connecting until its restart, so that no re-seed hid the damage. It now asks again every 30 s, and refuses a seed until it has passed the damaged frame.
The test is `streaming::follower_resumes_once_its_upstream_reads_the_damaged_frame_again`.
