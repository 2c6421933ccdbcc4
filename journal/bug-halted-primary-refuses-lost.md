# A halted primary asked for `member remove --lost`, and refused it

- **Found by:** an independent tester (a model).
- **Symptom:** a follower that was ahead halted a copied or repaired primary. `progress` advised `member remove --lost`, which got "the primary is starting, halted, or busy with another change".
- **Cause:** a halt lasts until the process ends, but `progress` kept the text of the start-up check.
- **Fix:** `progress` and the error name the steps that work: stop and empty those followers, restart the primary, and then declare them lost.
- **Test:** `halted_primary_names_the_restart_that_a_declaration_of_loss_needs`, which also runs those steps.
- **Cost:** none. The restart is still needed.
