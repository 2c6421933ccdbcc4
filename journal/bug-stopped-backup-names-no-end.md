# A continuous backup that was stopped without a node did not report its end

- **Found by:** an independent tester (a model).
- **Symptom:** after SIGTERM while its node was down, it printed only the connection's error. All that it had received could be restored.
- **Cause:** only the error of a stale or otherwise unsuitable node was given the last LSN.
- **Fix:** that of an unreachable node has it too, after the head is written. The status stays 1 and there is no audit, as with a stale node:
  the backup may have been cut off for long, and status 0 would hide that.
- **Test:** `continuous_backup_that_is_stopped_without_a_node_reports_its_end`.
- **Cost:** none.
