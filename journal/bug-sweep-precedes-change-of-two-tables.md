# An index was declared exact although it had stale entries

**Found by** an independent tester (a model), who read the code and then reproduced it on three nodes at the first attempt.

**Symptom.** One large commit deleted ranges of two indexed tables. A `COUNT` through the first table's index then included the deleted rows, until that table's next sweep, and
`DB.DIGEST` answered `CORRUPT`. An import into two such tables took the same path. No row was affected, nor any `FIND` that returns rows.

**Cause.** Before a [blind change](indexes.md), the sequencer logs that the indexes need a sweep. It also remembers the next LSN, and a sweep from an earlier view cannot end as exact.
With two tables it logged two such commits, so the next LSN after the first one was that of the second, and not that of the change. A follower can acknowledge both while it still
receives the change. The sweep then read that view, found no stale entry, and declared the index exact.

**Fix.** One commit has the statuses of all tables, so it directly precedes the change.

**Test.** `sweep_is_not_exact_from_any_view_before_a_blind_change_of_several_tables`.
