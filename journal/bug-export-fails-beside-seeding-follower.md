# Every `export` and `tail` failed while a follower seeded

**Found by.** An independent tester (a model).

**Symptom.** Both failed after 10 s beside a healthy primary if the new follower's address sorted last.

**Cause.** A seeding node reports the current term and no database id. It became the reference, so every other node held
"another database", and only one node's error was shown.

**Fix.** The reference is a node with a database id, and the error has every node's reason.

**Test.** `export_and_tail_ignore_a_node_that_is_seeding`.

**Cost.** None known.
