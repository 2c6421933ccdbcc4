# After nine starts without followers, a synchronous primary enrolled none

- **Found by:** an independent tester (a model), and seeds 310000887 and 310090860 of the `transitions` simulation at 154fe1c.
- **Symptom:** all nodes answered `LOADING` for good.
- **Cause:** each start logs a membership that cannot commit. The limit of 8 uncommitted ones also refused the enrollment that would commit them.
- **Fix:** consecutive memberships with the same voters and k count once. That also covers a repeated `member` command.
- **Test:** `followers_enroll_after_many_starts_of_a_synchronous_primary_without_any`.
- **Cost:** none.
