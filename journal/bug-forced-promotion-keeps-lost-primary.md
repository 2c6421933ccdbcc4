# The survivor of two voters waited for the primary that it had deposed

- **Found by:** an independent tester (a model), who followed the runbook.
- **Symptom:** after a forced promotion and `member sync-followers 0`, commits still waited.
- **Cause:** one of two voters is enough for `--accept-data-loss`, so `--without-majority` removed nobody. Only an asynchronous promotion removed the deposed primary.
- **Fix:** each lossy promotion removes a primary that has not voted. It enrolls again if it returns.
- **Test:** `survivor_of_two_voters_commits_again_and_keeps_its_whole_log`.
- **Cost:** none.
