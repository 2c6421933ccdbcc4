# A restart can jump past LSN 2^53

- **Found by:** reading the code; a developer (a model) reproduced it in the simulated cluster.
- **Symptom:** after thousands of jumps, a primary that restarts on an old or copied disk hands out LSNs that clients in JavaScript round.
- **Cause:** promotions and restores checked the limit, but `resume_term` did not.
- **Fix:** it shares the check of a promotion. At the limit the primary logs no epoch, and `progress` says why it refuses writes.
- **Rejected:** a halt, which would also refuse the reads of an export.
- **Test:** `repeated_copies_of_a_primary_keep_its_lsns_below_the_limit`.
- **Cost:** such a primary accepts no writes, and with k of at least 1 no reads either.
