# Three limits under overload

A developer (a model) examined these. The measurements are from one busy machine with 32 cores.

## Reads that saturate the cores

A follower of 154fe1c on one core, with `--memory-limit 512MiB`, was offered 400,000 reads/s beside 5,000 commits/s for 20 s. It served 182,000/s, with a p99 of 12 s.
Every answer was right, its lag stayed under 17 ms, and it peaked at 177 MiB.

So the queue was in the sockets and in the client. At first we left it there: a node must receive and parse a read to refuse it, it cannot see how long the read has waited in the client,
and it cannot tell this load from a bulk job that pipelines its reads and needs them all. But a client that is never refused never tries another node. Three rules were built:

| A connection is overloaded if | Result |
|---|---|
| It mostly waits for other connections of its thread, with over 10 ms of requests queued | Misses the case of one saturating connection per thread |
| It has had over 10 ms of requests queued for 0.25 s, and has never been blocked | Never fired. The socket held at most 145 kB, or 3 ms, and ran empty every fourth turn, while 37 MB waited in the client |
| **For 0.25 s, it had 32 KiB queued on average and was runnable for half of the time** | Chosen |

Reads are refused only while such connections number three quarters of the I/O threads, and at least three, so that the pipeline of one bulk job gets all its answers. With one for every thread and a share of 70%,
`reads_that_saturate_the_cores_are_refused` failed once in 12 runs on a machine with two runnable threads per core. Only every second turn of a connection is refused, so the node keeps answering under any load.

**Limit.** Clients that keep few reads in flight per connection, as the ledger's generator does, queue in themselves. The node answers each of their reads within milliseconds, and has nothing to refuse.

## Refusals of cold reads below the disk's capacity

In [a run beyond memory](time-breakdown.md), followers refused reads as an overload of the disk at 5,000 disk reads/s, on disks that serve eight times as many or more. Their threads waited for a core longer than for the disk.

[The limit](row-cache.md#overload-d0c619d) on pending reads is what completes in 3 ms, and at least 16. If the ring's thread runs only every 4 ms, 16 pending reads complete 4,000 times per second, whatever the disk could do.
That rate keeps the limit at 16, and the refusals keep the overload. This is from reading the code and from a model in its unit tests; the run was not repeated.

A limit that starves the disk shows itself: reads are refused, and yet the queue runs empty. The limit now doubles after each such interval, and falls by a tenth after any other. In a real overload the queue never
runs empty, so nothing changes there. Sampling the device's own queue was rejected, because a disk with a rate limit also completes its requests in bursts.

## Imports are paced for the followers of a relay

An older list had this as open, but [c3053ba had closed it](scaling.md). With a link of 20 MB/s between a relay and its follower, an
import of 200 MB of random bytes took 9.6 to 9.8 s, and that follower's lag peaked at 614 to 721 ms in four runs.

## A slow upload can keep the overdraft

A request that does not fit the connections' budget takes the only overdraft permit, and keeps it while it sends 16 KiB per 5 s. If other unfinished requests
fill the budget meanwhile, they wait for it, and replies above 256 KiB can get `TRYAGAIN`. This is from reading, and was not run.

We rejected a higher minimum rate for that request. Behind slow links it would disconnect each steady client in turn, as [once happened to slow readers](bug-slow-reader-disconnected.md).
