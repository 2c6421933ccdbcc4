# `restore --time` was refused with only an LSN

- **Found by:** an independent tester (a model), as a lead.
- **Cause:** the log of that time was archived, but no checkpoint before it. That refusal followed the translation to an LSN.
- **Fix:** it names the time and the missing checkpoint.
- **Test:** `backup::refusal_of_a_time_without_a_checkpoint_names_that_time`.
