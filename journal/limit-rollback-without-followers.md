# A rollback to a disk that knew no follower

The documents said that a block-level rollback of a primary goes unnoticed if its disk knew no follower, or only removed ones that had stopped.

## What is closed

- [Removed followers](bug-removed-follower-is-not-awaited.md) are awaited.
- A primary that hears from no known follower waits 200 ms before it serves. A running follower reconnects every 50 ms, so it normally shows that the disk is old, and the primary fetches the log.
  Before, the primary served first and both then halted. `running_follower_reveals_a_rollback_to_before_the_first_follower` shows it. Each restart of a single node takes 200 ms longer.

## Why the rest cannot be

Take two histories. In the first, a primary without followers loses power and restarts. In the second, a block-level image of its disk is taken at that moment, and it runs on. Later the image is
restored, while any followers that it has gained are down or cut off.

The restarted process reads the same bytes and file identities in both, and receives no message. The clock shows only a downtime, which can have any length in the first history too. So it acts
alike in both. In the first it must serve, because recovery from a crash is what the database is for. A confirmation by the operator at every start would only move the question: a service manager would give it in both.

Only a witness outside the disk separates the two, and a follower is that witness. The same argument holds for any rollback after which every node that knows of the later history is down, old or declared lost.
