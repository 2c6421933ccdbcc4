# A re-seed removed frames that were not in `diverged/`

- **Found by:** an independent tester (a model), by reading. The test below reproduced it; it was not shown on real processes.
- **Symptom:** a follower saves its diverged frames, returns to the deposed primary before its seed starts, and receives more. The later seed replaced those without a copy.
- **Cause:** its consent to a seed from the new history outlived the log for which it was given.
- **Fix:** the consent ends when the log's last frame changes.
- **Test:** `seed_replaces_no_frame_that_arrived_after_the_diverged_ones_were_saved`.
- **Cost:** none.
