# One command line for every node

A trial as a new user (by a model) could not write a StatefulSet: `init` must run on exactly one node, exactly once, and every other node needs its own `--follow`. The usual
workaround, "pod 0 runs `init` if its volume is empty", creates a second database when that volume is lost.

## Design

`--peers` is a stage before the node starts, and ends by choosing between `init` and a `--follow` address. The failover protocol is unchanged, and a restart uses the stored upstream, as if
with its original command line.

| Option | Verdict |
|---|---|
| Run every node as an empty follower, and let one turn into the primary | A follower can report "no database" while a whole seed waits in its socket buffer |
| A stage in which the node only answers `INFO` (chosen) | "Unused" means that no node file exists, and the node file precedes every connection to an upstream |

## Why no second database appears

| History | Guard |
|---|---|
| A partition, or a peer that is down | Every listed peer must answer |
| Two nodes see the same unused peers | Only the first address creates, and all lists must be equal |
| Two names lead to one process, and hide a third | The answers must come from distinct processes. A node finds itself in the list in the same way, not by comparing names |
| B answers "unused", then seeds from C, which loses its volume and answers "unused" too | Two rounds with the same processes. Each was unused in both, so all were at one moment |
| The creator acknowledges a commit alone and loses its volume, before any follower has joined | With three peers, k is 1 at each start until another member is known. It was first set only at the very first start, and a test run found that a kill before the first epoch was durable then left k at 0 |
| All volumes are lost | `--repository` must be empty. Without it, the peers' disks and messages are those of a new cluster |

The fourth and fifth were found on paper, after a first design with one round and the default k. Two live processes under one name, during the first second of a cluster, are outside these guards, as a clone is elsewhere.

A crash during `init` itself, or the loss of the creator's volume before any seed has finished, leaves used directories without a database. The nodes then wait and say so. An unfinished restore looks the same, and must not be replaced by an empty database.

`process::bootstrap` tests each guard.

## What the namespaces showed

`scripts/test-kubernetes.py` passed at its first complete run, but commits resumed only 9.9 s after a restart of all pods. The new primary had the name of the old one, and both clients left a silent
connection only for a primary at another address, so they waited for their request timeout. They now also compare the process, which gave 2.1 s.

Voters spread over zones by themselves. So a remote region that joins with a `--zone` and without `--no-vote` took two of three votes in a trial, and the runbook names the flag at each step.

## A readiness probe that failed under load

While most voters have no primary, lag does not count against `/ready`. A test of that timed out on a machine at load 75. It assumed that the outage is confirmed within its limit of 1 s, and the time
until then counts for good. Reading the code showed a second cause: one survey that a slow voter missed restarted the downtime, so all followers, and with them the service, stayed unready for the rest of the outage.
The start is now kept until a primary is seen. The logs do not show which of the two caused that failure.
