# A follower with an earlier node id blocked the primary's restart

- **Found by:** the history checker, which then stopped injecting that fault (19df282).
- **Symptom:** a follower is emptied, and later rolled back to before that. The primary's next restart waited for the later node id. Only emptying the follower again, or `--trust-copied-directory`, ended that.
- **Cause:** the wait is right, because the later disk may hold commits and may still exist. But `member remove --lost` was refused during a start.
- **Fix:** the primary names the node id, and [accepts that command](bug-address-answers-for-member.md). The follower keeps its data.
- **Rejected:** storing the ids that a member has replaced, so that an earlier one ends the wait. The return of an earlier disk to an address does not show that the later disk is gone.
- **Test:** `follower_that_is_rolled_back_to_an_earlier_node_id_does_not_answer_for_its_later_one`. The history checker injects the fault again.
- **Cost:** the restart still needs the operator.
