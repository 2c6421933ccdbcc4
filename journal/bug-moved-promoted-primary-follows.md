# A promoted primary became a follower when its directory was moved or repaired

- **Found by:** two independent testers (models).
- **Symptom:** with k = 0, no primary was left, and only `--accept-data-loss` helped.
- **Cause:** a copied directory with `--follow` counted as the start of a new follower. A promoted primary always has that flag.
- **Fix:** with its stored `--follow` value and its own address, it keeps its role and id, and its followers must confirm it like any copied primary.
- **Test:** `promoted_primary_serves_after_its_directory_has_moved_to_another_disk`.
- **Cost:** none.
