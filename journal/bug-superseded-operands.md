# Superseded operands never counted as garbage

**Found by** an independent tester (a model).

**Symptom.** Six imports that merged a new value into the same rows left 144 MB of files for 21 MB of rows. Repeated `UPDATE`s did the same.

**Cause.** The garbage estimate counted a sampled key as overwritten only if the newer entry was a row or a tombstone.

**Fix.** It folds a newer operand into the older entry, and counts the key if that saves at least half of the older entry.

**Test.** `compaction::operands_count_as_garbage_only_if_newer_ones_supersede_them` in the store. It also checks that operands which only add data start no merge.

**Cost.** One more lookup for each sampled key with a newer operand, and more merges of runs that patch the same rows.
