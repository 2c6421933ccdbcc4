# The peak hour on separate machines

## The question

Can the default cluster take 150,000 commits/s and 150,000 reads/s for an hour, with data of ten times a node's memory, expiry, and the loss of the primary?
One machine cannot answer it: five nodes need 100 GB of disk, and share that disk's bandwidth and its cold reads. Five machines for the nodes and two for the generators are the fewest that can.
Short runs come first, to find what binds, because a run with a growing backlog measures only that backlog.
