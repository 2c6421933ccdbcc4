# Replacing one of four asynchronous voters gave one term two primaries

- **Found by:** a developer (a model), by reading.
- **Symptom:** with k = 0, the followers B and C of the voters P, A, B, C promote B in a partition. On the other side, S replaces C, by its address or with `member remove --lost`. Once P is lost, `--accept-data-loss` promotes A with the vote of S.
- **Cause:** a replacement is two changes in one frame, and a lost voter could be removed while an enrollment was unsettled. Two of A, B, S need not intersect two of A, B, C.
- **Fix:** with an odd number of at least three asynchronous followers, the old voter is removed first, and the new one enrolls once that has settled. `member remove --lost` records the loss, but refuses the removal while it would allow two disjoint majorities.
- **Test:** `replacement_of_a_voter_makes_no_majority_without_the_earlier_ones`.
- **Cost:** one more frame. With six or more voters, the new node finds no free slot and needs `member add`.
