# A follower without a vote keeps the old address of a new primary

- **Found by:** an independent tester (a model), in 4 of 10 switchovers to a node that had moved.
- **Symptom:** a `--no-vote` follower whose `--follow` names the node's old address serves old rows, and retries only that address.
- **Cause:** a follower gives up a failing configured address only if the primary is new or has a new address. It judged both by its log, which already ended with the new epoch frame.
- **Fix:** the primary is also new if its term exceeds the follower's own.
- **Test:** `follower_without_a_vote_follows_a_switchover_to_its_moved_upstream`. Stalling the follower during the switchover did not produce the race, so the test builds its result: the new log with the earlier node file.
- **Cost:** none known.
