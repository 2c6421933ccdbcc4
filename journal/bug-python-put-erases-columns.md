# Python's `put` after `check_version` erased columns

**Found by.** An independent tester (a model).

**Symptom.** A program whose dataclass lacked a column erased it if the `put` was inside `apply_if`, or if the version
had passed through text. It also wrote back the old value of a column that the same transaction had changed.

**Cause.** The other columns travelled inside the version object, and `put` copied them when it was called. The body of
`apply_if` is another transaction, which never saw them.

**Fix.** A `put` of a row whose exact version was checked is sent as a `MERGE` of all columns of the dataclass, so the
primary keeps the others. `apply_if` adds each `put` of its body anew, and takes over its checks. A first version kept
the `Table` of each `put`, and a second tester found that such a transaction could not always be pickled; it keeps only
the column names.

**Test.** `test_every_put_of_a_checked_row_keeps_other_columns`.

**Cost.** The feed may show such a write as `merge` instead of `put`. Its bytes differ from those of the earlier client,
so a commit id must not be resent across that upgrade.
