# After a restart of the primary, a follower bypassed the proxy in its `--follow`

- **Found by:** `process::no_frame_is_shipped_while_its_sync_is_held`, in 2 of 24 runs on a busy machine.
- **Symptom:** the follower connected to the primary's advertised address, and stayed there.
- **Cause:** a follower gives up its configured address if that fails while a new primary answers elsewhere. The survey ended at the primary's direct answer, before that of the proxy, so the last result there was a failure from while the primary was down.
- **Fix:** only the failure of a call that started once the primary was reachable counts.
