# How does a read on any node reflect every acknowledged commit?

It asks the primary, which answers once a quorum has echoed a later heartbeat: `READ LATEST`.

## The problem

A reader that must see another client's commit had two tools. `MINLSN` needs that commit's LSN. `MAXLAG` bounds the age of the state,
which is never 0, and rests on clock rates: a pause that stops all clocks of a guest defeats it. A read on the primary is no way out, because a deposed
primary serves its old state until it learns of the new term.

## Options

| Option | Why not, or why |
|---|---|
| Log an empty frame, and wait for it | Correct, but each round would cost four syncs, and with k = 0 it would prove nothing |
| A lease of the primary | No round trip, but it rests on clocks again |
| Wait for the next lag mark | No new message, but a mark's time is converted between two clocks, and an idle stream has one every 50 ms |
| Ask upstream, and let the primary confirm its term with a quorum | **Chosen.** A relay asks its own upstream in the same way |

## How rounds are shared

A node keeps the time of its latest request, and the start time of its last finished round. These timestamps only order events of one process.
Each connection has one round in flight, and the next serves all requests that have arrived meanwhile.

- The comparison is strict. A heartbeat with the same microsecond as a request may have left before it.
- A primary that is the only voter skips the rounds. With them, it would wait for its clock to tick.
- A connection executes its requests in order, so 16 pipelined reads would take 16 rounds. The session keeps the last LSN until it receives
  further input, because all buffered requests were sent before that round began.

## Measurements

One run each of `redis-benchmark` on one row, with five default nodes in memory-backed directories. The 32 cores had a load average of about 90, so only the ratios mean much.

| Node | Clients | Plain reads/s; median ms | `LATEST` reads/s; median ms |
|---|---|---|---|
| Primary | 1 | 16,900; 0.04 | 3,900; 0.20 |
| Primary | 64, 16 in flight each | 313,000; 2.0 | 246,000; 2.9 |
| Follower without a vote | 1 | 23,100; 0.03 | 2,600; 0.30 |
| Follower without a vote | 64 | 32,100; 1.2 | 19,700; 2.2 |
| Follower without a vote | 64, 16 in flight each | 360,000; 1.8 | 212,000; 3.4 |

Beside 5,000 commits/s, one client's median was 0.7 ms on the primary and 1.0 ms on that follower, with k = 1 and with k = 0.
The checker's load sends such reads to every node in all scenarios, and compares each with the commits that were acknowledged before it.
