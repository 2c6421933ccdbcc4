# One lost witness block made a damaged table file unrepairable

- **Found by:** an independent tester (a model). It is a regression of [an earlier fix](bug-damaged-witness-block-hides-damage.md).
- **Symptom:** `repair --accept-data-loss` refused a checkpoint at LSN 103, although the valid blocks said 203. With a damaged frame and no source,
  it ended at LSN 190 of 202 and named no loss.
- **Cause:** the repair ignored all blocks once one was lost.
- **Fix:** the valid blocks give a lower bound. A log with another node's checkpoint must pass that position, and the result names a loss below it.
- **Tests:** in `witness_repair`, `table_file_is_replaced_beside_a_lost_witness_block` and `repair_reports_the_loss_that_valid_witness_blocks_prove`.
