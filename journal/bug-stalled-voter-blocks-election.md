# One voter with a hung disk blocked every election

- **Found by:** two independent testers (models).
- **Symptom:** each attempt, also with `--accept-data-loss`, ended with `cannot fetch the log`.
- **Cause:** a voter reports its appended frames, but sends only durable ones. A candidate always fetched the most advanced log.
- **Fix:** a process that sent no frames, did not pause, or stored no vote is left out of later attempts if the others are a lossless quorum. An operator's flags apply without it only after 5 s without a frame, and only if the candidate holds all that it has applied.
- **The first fix lost commits,** as an independent tester (a model) showed. It counted the 5 s from the command, and blamed the source also when the candidate's own disk had stalled. `--accept-data-loss` then
  discarded the backlog of a healthy primary. `forced_promotion_discards_no_commit_of_a_primary_that_answers` shows that.
- **Wrong guess:** the list was first cleared by any heartbeat of a working primary. An asynchronous primary with a hung log still sends those, so it could not be replaced.
- **Tests:** `voter_with_an_unsynced_frame_blocks_no_election`, `asynchronous_primary_with_a_stalled_log_is_replaced_only_by_a_forced_promotion`.
- **Cost:** the first attempt still takes an election timeout.
