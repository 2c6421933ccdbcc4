# Late answers kept the last primary from standing for election

- **Found by:** the simulation, `old-disks --sync-followers 0 --seed 5400014085`, on the new failover protocol.
- **Symptom:** with k = 0, a restarted primary had voted in a switchover that failed. All five voters ran with equal logs, and none started an election for 120 s.
- **Cause:** such a primary needs each member, and first leaves time for the operator's candidate. Each survey that missed one answer restarted that delay, which the backoff had raised to about 50 surveys.
- **Fix:** the delay goes on through such a survey.
- **Test:** `last_primary_is_reelected_although_some_surveys_miss_a_member` fails without the fix.
