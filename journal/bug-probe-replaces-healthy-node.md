# A continuous backup could leave a healthy node

It was found by reading the code (by a model), and was not seen on a running backup.

## Cause

The probes of the other nodes start 2 s after an attempt begins. If the backup spent that time waiting for its repository, a
finished probe replaced the chosen node before that could answer.

## Fix

Each request gives the node 2 s before a probe's result counts. A silent node can cost that much more time.

## Test

`finished_probe_replaces_silent_node_only_after_probe_delay` in `crates/backup/src/session.rs`.
