# A long `--election-timeout` did not delay the election

- **Found by:** an independent tester (a model).
- **Symptom:** with 20 s, a paused primary was deposed after 3.3 s instead of 8 s.
- **Cause:** a follower closed a silent stream after a fixed 2 s, and a closed stream counts as the end of the primary.
- **Fix:** a synchronous voter keeps the stream for at least the silence that an election needs.
- **Test:** `silent_primary_keeps_its_role_for_two_fifths_of_a_long_election_timeout`.
- **Cost:** with such a timeout, it also replaces a dead connection that much later.
