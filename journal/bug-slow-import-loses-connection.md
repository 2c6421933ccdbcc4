# A slow import did not survive a lost connection

**Found by** an independent tester (a model).

**Symptom.** A steady import whose connection closed once failed with "is not open". Nothing was applied.

**Cause.** Both clients read replies, and reconnected, only when their window of 8 or 32 parts was full. If that took longer than
`--import-timeout`, the primary aborted the import as idle.

**Fix.** Once per second, the next part waits for all acknowledgements. Reconnecting after a failed send was suggested, but
a send into a dead connection can succeed, and a refused part fails no send.

**Test.** `slow_import_resends_a_lost_part_before_its_window_is_full`, in both clients.

**Cost.** The pipeline drains once per second, which takes a round trip.
