# The term that a rolled-back primary reports can go back

- **Found by:** the simulation, `old-disks --seed 3300002616` at 155c122.
- **Symptom:** a primary is rolled back to a disk of term 4, and learns from a follower that it has led term 10. `INFO` shows term 10, and after a power loss 33 ms later, term 4 again. The node serves nothing in either state.
- **Cause, from reading the code:** `enter_lost_term` changes the term in memory before it writes the `node` file, so that a full disk cannot keep the node in the old term.
- **Status:** gone with the protocol that had `enter_lost_term`. A node now stores each term before it reports it.
- **Test:** `term_that_a_rolled_back_primary_reports_survives_a_power_loss` cuts the power at each of 30 ticks after the rollback. The simulation checks the term after each step.
