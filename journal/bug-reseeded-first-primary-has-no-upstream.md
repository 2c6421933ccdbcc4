# After `repair --reseed`, the first primary never seeded itself

- **Found by:** an independent tester (a model).
- **Symptom:** it waited for an upstream, without an error.
- **Cause:** its command line has no `--follow`, the repair removed the log that names the voters, and its new node file dropped the last known primary.
- **Fix:** the new file keeps that primary, with the other followers as fallbacks. An empty node that knows no address refuses to start.
- **Test:** `former_primary_seeds_itself_without_follow_after_its_database_is_discarded`.
- **Cost:** none.
