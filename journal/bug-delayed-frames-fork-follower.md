# Delayed frames forked a follower after it had confirmed a rolled-back primary

- **Found by:** an independent tester (a model), with a proxy that held the stream for under 2 s.
- **Symptom:** the primary and its follower returned different rows at one LSN, and then both halted.
- **Cause:** the start-up check took the answer to `Describe` as the follower's last position. The connection from the primary's previous process was still open, and delivered further frames.
- **Fix:** the check sends `ConfirmPosition`. The follower then accepts nothing more on its current connection, once for each process of the primary. That includes a connection whose `Accept` has not arrived.
  A follower whose seed may still advance gives no position, and a probe does not count as a report.
- **Rejected:** closing the connection on every request of a primary. A handshake on a slow link would never finish.
- **The first fix caused a hang,** as an independent tester (a model) showed. The supervisor answered, so a follower with a hung disk blocked the primary's restart. A lock around each append replaces that:
  `follower_whose_supervisor_is_blocked_by_its_disk_confirms_a_restarted_primary`.
- **Test:** `delayed_frames_do_not_fork_a_follower_that_has_confirmed_a_rolled_back_primary`.
- **Cost:** replication protocol version 3. A cascaded follower of version 2 cannot answer the request, so followers are upgraded first.
