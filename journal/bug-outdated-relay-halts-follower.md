# A relay with the log of an earlier term halted a follower as forked

- **Found by:** a review (a model), by reading. The test below constructs the state; it was not shown on real processes.
- **Symptom:** a follower has applied frames of term 1 that the primary of term 3 has inherited, and lacks that epoch frame. A relay with the log of term 2 made it halt, until a current upstream accepted it.
- **Cause:** any log that lacked committed frames without a jump counted as a fork.
- **Fix:** if that log precedes the follower's term, the follower only tries again.
- **Test:** `follower_with_inherited_frames_does_not_take_a_relay_of_an_earlier_term_for_a_fork`.
- **Cost:** a real fork is reported only by an upstream of the current term.

The same review suspected that `QuorumGate::rewind` retires a membership early. de7b2cb had fixed that without a test.
`cut_of_the_log_retires_no_membership_whose_successor_is_not_stored_as_committed` is one.
