# Three limits under overload

A developer (a model) examined these. The measurements are from one busy machine with 32 cores.

## Reads that saturate the cores are not refused

A follower of 154fe1c on one core, with `--memory-limit 512MiB`, was offered 400,000 reads/s beside 5,000 commits/s for 20 s. It served 182,000/s, with a p99 of 12 s.
Every answer was right, its lag stayed under 17 ms, and it peaked at 177 MiB.

So the queue is in the sockets and in the client, which is back-pressure, and no promise is broken. We did not add refusals: a node must receive and parse a read
to refuse it, and it cannot see how long the read has waited in the client. It also cannot tell this load from a bulk job that pipelines its reads and needs them all.

`reads_that_saturate_the_cores_are_refused` is an expected failure. It doubles the pipelines of eight connections until they take a second, and finds no `TRYAGAIN`.

## Imports are paced for the followers of a relay

An older list had this as open, but [c3053ba had closed it](scaling.md). With a link of 20 MB/s between a relay and its follower, an
import of 200 MB of random bytes took 9.6 to 9.8 s, and that follower's lag peaked at 614 to 721 ms in four runs.

## A slow upload can keep the overdraft

A request that does not fit the connections' budget takes the only overdraft permit, and keeps it while it sends 16 KiB per 5 s. If other unfinished requests
fill the budget meanwhile, they wait for it, and replies above 256 KiB can get `TRYAGAIN`. This is from reading, and was not run.

We rejected a higher minimum rate for that request. Behind slow links it would disconnect each steady client in turn, as [once happened to slow readers](bug-slow-reader-disconnected.md).
