# `DB.DIGEST AT` revealed an unsynced commit

**Found by:** An independent tester (a model).

## Symptom

While LSN 3 was being synced, `DB.DIGEST AT 2` answered "this node has applied the commit at LSN 3". A power loss could still remove that commit.

## Cause

The request was compared with the replayer, which runs ahead of the witness.

## Fix

The request gets the published view, or that of the first unpublished step that reaches its LSN. If that step has a later commit, the refusal is sent once the step is published.

## Test

`engine::view_at_the_published_lsn_is_available_while_later_commits_are_unwitnessed`.

## Cost

None.
