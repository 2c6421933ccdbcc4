# Declaring a voter lost let a deposed asynchronous primary pass `MAXLAG`

- **Found by:** a developer (a model), by reading.
- **Symptom:** with k = 0, a partition splits four voters into P, A and B, C. B is promoted with the vote of C, whose disk then fails. After `member remove C --lost` on P, the lag of P was 0 again.
- **Cause:** the lease dropped C from the earlier voters, and A is half of A and B. But a lost voter may have voted before its loss.
- **Fix:** a lost voter stays in the set, unless the others are fewer than half of it. All of them must then answer.
- **Test:** `lost_voter_does_not_reduce_the_answers_that_the_lease_needs`.
- **Cost:** in that state, `MAXLAG` and switchovers wait until B answers or is declared lost too.
