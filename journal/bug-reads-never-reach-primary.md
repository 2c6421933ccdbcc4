# Reads never reached the primary

**Found by.** Two independent testers (models).

**Symptom.** With four followers that advanced 6 s behind, a read after a commit waited 6 s or failed. And a reader or
`tail` that knew only one node failed when that was retired, although it had named its successor.

**Cause.** A failed follower was avoided for 1 s, which the next one's wait for `MINLSN` used up. Only writes added the
primary that a node names.

**Fix.** The attempt after a `MINLSN` timeout goes to the primary. When no known node answers, reads add the primary
that a follower named last.

**Test.** `test_primary_answers_what_no_follower_can`, `read_goes_to_the_primary_after_one_lagging_follower`, and in
both clients `reads_continue_on_the_primary_that_a_lost_follower_has_named`.

**Wrong guess.** One Rust read still took 6 s. Hedges that rotate over the followers can keep an attempt from ending,
and no longer do, but that changed nothing. Abandoned reads each waited 1 s on the shared connection, ahead of the next
one. So Rust sends no read to a follower whose last probe shows over 1 s of lag and a lower LSN, if the primary is
available. Python closes the connection of an abandoned read.

**Cost.** In Python such a read takes 1 s. `--no-discovery` does not keep a reader from the primary in these cases.
