# Client routing and hedged reads

## Problem

A frozen or cut-off node closes no connection and sends no error. The clients waited for their timeouts: a read blocked until the follower
resumed, or for 10 s. They could also return to a deposed primary, or read another database at a reused address.

Options without numbers were rejected by reasoning.

## Finding the primary

| Option | Problem |
|---|---|
| A short request timeout | It fails slow requests that would succeed, and resends them to an overloaded node |
| Constant heartbeats to all nodes | Thousands of idle clients would load the cluster for nothing |
| **Probe all nodes once no commit has been acknowledged for 100 ms** | Chosen. The write stays in flight, and moves only when another node answers as the primary of a later term |

The interval of the probes is a sixteenth of the time since the last acknowledgement, so the search adds about 6% to an outage of any length.
One write searches for all. Probes have their own connection, or they would wait behind the requests that they are to explain.

## Reads

| Option | Problem |
|---|---|
| Send each read to two nodes | Halves the capacity |
| Hedge after the measured p95 | Needs a history for each kind of read, and hedges 5% of them when nothing is wrong |
| **Hedge after 20 ms plus two round trips** | Chosen. That is twice the p99 that a healthy node is allowed |

Hedging can turn overload into a collapse, so it has three limits. One read in ten may be hedged. Only one node at a time is avoided for
having lost to a hedge, or the reads of all followers would end up on the primary. And a hedge is free only if new reads have left its node,
because it then moves load instead of adding any.

## Measurements

One thread of the Python client, five nodes with k = 2 on one host at a load average of 120, the same servers for both clients.
A node is stopped for 2.5 s. The slowest request of three trials, in ms:

| Stopped | Client of `2bc7889` | With routing and hedging |
|---|---|---|
| A follower: reads | 2,501, 2,499, 2,499 | 27, 26, 28 |
| The primary: commits, of which about 350 ms are the [election](hand-over.md) | 781, 751, 770 | 407, 450, 498 |

`waybill bench` has its own pipelined connections, and used to retry its first address every 20 ms until the machine had no free port. It
now asks a Rust client where to connect. It moves whole connections instead of hedging single reads.
