# Stock drivers follow a failover through Sentinel commands

A trial as a new user (by a model) found that default ioredis and node-redis got `READONLY` until the run ended, 3,000 to 8,800 times each. A hand-written router took 40 lines.
Native clients for Go, Java and Node would each repeat some 1,500 lines of routing. Every major driver already has a failover client for Redis Sentinel, so each node now answers as one.

## What the drivers' sources require

| Driver | Sends | Consequence |
|---|---|---|
| redis-py 8.2.1 | `MASTERS`, `SLAVES`. It moves the sentinel that answered to the front, and keeps it | A node that is cut off must name no primary, or the driver returns to a deposed one for good |
| ioredis 6.2.0 | `GET-MASTER-ADDR-BY-NAME`, `SENTINELS`, `SLAVES`, then `INFO` on the data connection | It disconnects unless `role` is `master` or `slave` |
| go-redis 9.24.1 | The same without `INFO`; subscribes to two channels and pings there | `PING` needs the reply of a subscriber. A null reply reaches the application as `redis.Nil` |
| Jedis 8.1.0 | Asks once per sentinel, then only listens to `+switch-master` | Without messages it never fails over. A change between its question and its subscription would be lost, so a connection remembers what it was told |
| node-redis 6.4.0 (run once, as a named user) | `MASTER`, `SENTINELS`, `REPLICAS`, `PSUBSCRIBE` | 4,146 commits across a kill, each applied once, with a longest pause of 0.22 s |
| Lettuce (read, not run) | `MASTER`, `REPLICAS`, `PSUBSCRIBE *` | Patterns |

## Decisions

**`role` in `INFO`.** `primary` and `follower` are documented, and the released Python client depends on them. Two `role` lines fail, because both parsers keep the last. ioredis sends `info` in lower case, but so
do people. It names itself with `CLIENT SETINFO LIB-NAME` before its ready check, so only those connections get the other names.

**Followers.** A follower knows only the voters and its own followers, and a driver asks just one node. With five nodes, reads would have gone to two of four followers. So a follower fetches the primary's list,
at most twice a second, and falls back on its own knowledge after 0.5 s.

**Warming and remote followers.** That list first offered every follower that streamed, so drivers sent reads to one with a cold cache, and to another region 80 ms away.

| Option | Verdict |
|---|---|
| Add `warming` to the follower's report | Needs a path through relays, and says nothing about distance |
| Offer only the zone of the answering node | A region has several zones, and one driver would load a single follower |
| Omit the followers with `--no-vote` | Local read followers have that option too |
| The answering node sends `INFO` to each follower, and stops 30 ms after the first ready answer | Chosen. One rule covers distant, frozen and overloaded followers, and each region offers its own |

If no follower answers as ready, the silent ones stay on offer, because a driver may reach what the node cannot. The probes run only when a driver asks, at most twice a second.

**Messages.** While it has subscribers, a node compares its status every 10 ms. That needs no hook in the election, and adds at most that much to a pause.

**No `SENTINEL FAILOVER`.** `waybill promote` does that, with the admin role.

## Tests

`test_sentinel_examples.py` runs the examples through a kill, a switchover and a freeze, and checks that each scan counts once. Debian 12 packages neither go-redis 9 nor Jedis, and the test machine
has no Go or Maven registry. Those two examples were built against the drivers' sources and passed the same test in four runs of four; `process::sentinel` replays their commands in every run.

## Pauses of the drivers

| Driver | At a kill or switchover | At a freeze |
|---|--:|--:|
| redis-py 8.2 | 0.11 s | 2.1 s |
| ioredis 6.2 | 0.37 s | 3.1 s |
| go-redis 9.24 | 0.11 s | 0.4 s |
| Jedis 8.1 | 0.10 s | 2.0 s |

These are the longest of four or five runs on one busy machine. At a freeze they follow from the examples' timeout of 2 s. One run with TLS, in which the frozen node was the first sentinel, had up to 4.1 s.
