# Where the time goes

## The question for separate machines

On one machine, five nodes saturate their common disk at 150,000 commits/s with three voters, so that run hides every other limit.
What binds when each node has its own disk and cores, at the target's size of eight followers: the primary's CPU, the serial syncs, the network, or a late follower?
And what binds with data beyond memory and 3,000 connections? Nine machines for the nodes and two for the generators are the fewest that answer it.
