# The term that a rolled-back primary reports can go back

- **Found by:** the simulation, `old-disks --seed 3300002616` at 155c122.
- **Symptom:** a primary is rolled back to a disk of term 4, and learns from a follower that it has led term 10. `INFO` shows term 10, and after a power loss 33 ms later, term 4 again. The node serves nothing in either state.
- **Cause, from reading the code:** `enter_lost_term` changes the term in memory before it writes the `node` file, so that a full disk cannot keep the node in the old term.
- **Status:** open; no fix was tried. A vote or a frame still waits for that write.
- **Test:** the expected failure `term_that_a_rolled_back_primary_reports_survives_a_power_loss` runs that seed, so a change of timing can break it.
