# Named users

## The problem

In a trial as a carrier's ledger, 300 depots had 300 lines in one password file. All were the same principal: any depot could empty any table with `TABLE.EXPIRE`, and no commit said who had made it.
Adding or removing a depot meant editing a file on every node.

## Where users live

| Option | Verdict |
|---|---|
| A file that each node reloads, as the trial proposed | Nodes disagree while it is rolled out, a backup lacks it, and a revocation has no place in the order of commits |
| Rows of a hidden table | Checkpoints carry them, but `AUTH` and each check could need the disk |
| Part of the catalog | Chosen. Log, checkpoints, seeds and backups needed one Protocol Buffers field each, and a view has its users in memory |

The log has the whole new state of the user, not the command. A secret is 192 random bits, so SHA-256 protects it; a slow hash would only have made `AUTH` a way to use up the CPU.
The hash also finds the user, so no client, driver or subcommand needed an option for a name.

## Where rights are checked

A commit is checked when it is bound, on its I/O thread. The sequencer compares one number, the version of the users, and repeats the check only if that has changed. So the order of a revocation and a commit
in the log is the truth. The batch holds copies of that number and of the name, because the shared object's cache line is written by the I/O thread for each batch.

A read is parsed once more for the check. That keeps the read path unchanged for roles, and for users that may read everything.

## What each side channel needed

| Channel | What I found | Decision |
|---|---|---|
| A scan beyond a prefix | Narrowing it makes an incomplete export look complete, and a revocation would make a feed skip rows silently | `NOPERM` |
| An index | Its cursor is the last examined entry, with the values and the key of a foreign row | With a prefix grant, only with `EQ` on all columns |
| `INCR` | The error of an overflow prints the value. Without that text, 64 failing commits would still find it | Needs `READ` |
| A unique index | The error named the other row. For an import, the key of the error itself could be another writer's | Only readable keys |
| The size limits of a row and of a commit's after-images | A tester subtracted its own value from the length in the error, which left the length of the stored columns | The errors name only the limit, for every writer. Whether an update fits still shows; hiding that would make `UPDATE` need `READ` |
| An unknown table | Binding fails before the check could run | The same `NOPERM` for both |
| A feed cursor inside a transaction | It is a byte offset. From inside a value that the reader has crafted, foreign bytes decode as a row of its own table | A signature in the offset's unused bits, so the cursor's syntax stays |
| `delete_range` in the feed | Its ends can be foreign keys | Cut to the prefix |
| The receipts of `waybill import` | A shared table would show file names, and let one user block another's file | A prefix per user, granted implicitly |

## Commit ids

`COMMIT.RESOLVE` of a guessed id would fence another depot's next scan, and a resend returns stored values. So each user has its own ids.

| Option | Verdict |
|---|---|
| Store the user with each id, and refuse others | The first to use an id still blocks it |
| Hash the name and the id with XXH3 | XXH3 does not resist a chosen input |
| SHA-256 | A second hash function, on the serial replay path |
| XXH3 with a seed from the name and a random salt of the database | Chosen. No cost over today's hash, and seed 0 keeps the stored ids of the roles |

The seed first depended on the name alone. An independent tester dropped a user, created the name again without grants, and got the old `RETURN` values by a resend, because a resend is answered before the rights are checked.
It could also close the old snapshots.

| Option | Verdict |
|---|---|
| Check the rights before answering a resend | A committed resend would get `NOPERM` after a revocation, and the new user would still inherit fences |
| Never reuse a name | The list of dropped names grows without bound |
| Add the user's creation LSN to the seed | Changes the seeds of stored users, so a resend across the upgrade would apply twice |
| Store the LSN of the last drop in a new user, and add it to the seed unless it is 0 | Chosen. It differs between any two users of one name, and stored users keep their seeds |

Snapshots are not stored, so they belong to the creation LSN. Imports needed nothing: losing a grant aborts them.

The receipts of `waybill import` were the last thing under the bare name: the new user could list the old one's file names, and its own import of such a file was skipped.
Deleting them in `USER.DROP` would have erased the record of who imported what, and made that command write rows. So the same number is in their prefix, which the client now asks for.

## Resends

Commit ids expire after ten minutes, so a script that is run again next week would repeat a grant that has since been revoked. The catalog therefore keeps the ids of the last 8,192 user commands.
A first attempt that arrives late needs a version from its sender, as for schema commands. `AFTER` counts as one here, because that is what a program for a stock driver already sends.

I considered deriving the secret from the id and a key, so that a resend could return it. Then that key and the log would yield every secret. Both clients rotate instead when a reply is lost.

## Revoking

A revocation that removes only an identical grant can succeed and change nothing, for example `WRITE t` while the user has `WRITE` on all tables. Subtracting ranges would need negative grants.
So it removes the grants within its rows, and fails if any other keeps the right there. For the same reason an empty `PREFIX` and the table `*` are errors.

## The cost

The ledger load in a closed loop, on three nodes on tmpfs, in alternating runs of 6 s. The build had no LTO, and the machine a load average of 80.

| Load | Commits/s | Read p99, ms |
|---|---|---|
| No TLS, no users | 392,000, 449,000, 393,000 | 5.0, 5.5, 4.5 |
| TLS and 300 users | 372,000, 393,000, 401,000 | 9.4, 6.6, 9.0 |

The ratio of the means is 94%, and those of the pairs are 88% to 102%.
