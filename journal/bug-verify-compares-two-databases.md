# `verify` compared the nodes of two databases

**Found by.** A model that read this journal for admitted limits.

**Symptom.** It reported corruption, with status 3, or waited for a common LSN. `status` accepted a primary with another
database's follower.

**Cause.** Neither compared database ids.

**Fix.** Both exit with 1 and name two such nodes.

**Test.** `verify_and_status_refuse_nodes_of_two_databases`. It replaces a test that expected status 3 from two
databases; `verify_reports_one_differing_value_at_equal_lsn` covers that status.

**Cost.** None known.
