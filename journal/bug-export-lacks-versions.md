# A copy from an export could not apply an expiry

An independent tester (a model) found it. Two databases had identical exports and feeds, and the same `expire` deleted
different rows in them.

## Cause

`expire` names a version, and an export had none.

## Fix

`export --row-versions` adds the field `waybill_version`, which an import ignores. The name `_version` would match a column
`version`. It is no default, because a further field breaks readers that expect the table's columns.

## Test

`transfer::round_trips::row_versions_are_exported_and_ignored_by_an_import`.
