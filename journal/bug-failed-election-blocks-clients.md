# The term of a failed candidate made clients refuse the working primary

**Found by.** An independent tester (a model).

**Symptom.** A follower began an election and was cut off before its ballots left. The primary kept its quorum, but
clients that could reach the candidate refused it for good, and so did `export`.

**Cause.** Clients took the highest `term` of any node, which counts votes, for that of a primary.

**Fix.** `INFO` has `log_term`, the term of the newest epoch in the node's log. Only that raises a client's term.

**Test.** `term_without_a_primary_deposes_no_node`, in both clients.

**Cost.** A voter reveals a new primary only once it has received that primary's first frame.
