# What a removed password, a missing certificate and a wildcard address do

Three reviews (by models) found three defaults that a warning or a manual step covered.

| Finding | Evidence |
|---|---|
| A removed password kept its connections | One of 300 write passwords was removed and reloaded. Its client committed three more times, and `CLIENT LIST` did not say which connection to kill |
| Passwords crossed the network without TLS | Only the listening node warned. Followers, subcommands and both clients sent them silently |
| `--listen 0.0.0.0:7400` advertised that address | Three containers from the Dockerfile reported health `ok` with one voter, and `promote` failed |

## Revocation

Each connection records the digest and the role of its password. A reload replaces the passwords, and then closes the connections whose
pair is gone. `AUTH` checks a password under the lock that this scan takes, so a connection cannot authenticate against the old passwords
after the scan has passed it.

| Option | Verdict |
|---|---|
| Compare a generation number before each command | Costs an atomic load per request, and misses replication streams and waiting reads, which send no further command |
| Lower the role, and keep the connection | Pipelined requests would fail one by one, and a stream has no way to say so |
| Close the connection | Chosen. Every client already handles that, and the request path is unchanged |

`CLIENT LIST` shows the position of the password in its file. A prefix of its digest would be stable across reloads, but would let a reader of a
pasted list test guesses.

## Clear text

The sender's check is in `Connector::resolve`, which drops the addresses that are not loopback. The load generator opens its own sockets, and
also takes its addresses from there, so one check covers nodes, subcommands and the Rust client. It uses the resolved address, because a name proves nothing.
The error is `NOAUTH`, which every caller already treats as permanent. A connection error would be retried until its timeout.

## The advertised address

The container's host name was considered as a default. It changes whenever the container is replaced, a certificate cannot name it in advance, and
containers on the host's network share it. So there is no default, and the node refuses to start.
