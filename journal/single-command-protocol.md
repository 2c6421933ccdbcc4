# A transaction is one command

## Problem

Three hundred depot services in several languages need a client on day one, and a ledger must not
apply a scan twice or in half. RESP gives every language a client. The question was how to spell a
transaction in it.

## Options

The client behaviour below was established before this code existed, against a mock server for
redis-py 8.2.1, ioredis 6.2.0, node-redis 6.4.0 and valkey-cli 9.1.0, and from the source for
go-redis, Jedis, Lettuce and the redis crate.

| Option | Finding |
|---|---|
| `MULTI` ... `EXEC` | After a reconnect, valkey-cli, ioredis, node-redis and Lettuce can send the second half of a block without its `MULTI`. `EXEC` must return one element per command, which leaves no room for the LSN. `+QUEUED` must be flushed before the fsync, or ioredis resends a committed block |
| Interactive transactions with locks | PostgreSQL falls from 31,600-42,800 commits/s on uniform keys to 4,500-4,800 on skewed ones, consistent with the hottest counter staying locked through each fsync |
| A protocol of our own, or gRPC | No stock client, and no `valkey-cli` for an operator |
| **One `COMMIT` command with an id** | Chosen |

redis-py, ioredis, go-redis and Lettuce resend commands on their own after a timeout, redis-py while
the original is still running. So the id is not optional plumbing: it is what makes default settings
safe. Conditions alone would report a conflict for a commit that succeeded.

## Consequences in the code

- Deduplication precedes validation. A resent commit whose table has since been dropped must return
  its LSN, so `Command::parse` leaves operations unparsed, and a commit that fails to bind still
  travels to the sequencer with its error.
- The fingerprint of a commit is a hash of its raw request bytes. A canonical form would let `put`
  match `PUT`, at the price of parsing before deduplication. A resend is byte-identical anyway.
- A request above 16 MiB is refused from its length header and then skipped without buffering.
  Closing the connection is simpler, but a stock client would see a connection error, resend ten
  times and never show the message.
- The parser is our own, 150 lines. `redis-protocol` and `resp-rs` restart an incomplete frame from
  its beginning and do not bound memory as we need. It accepts no inline commands, which also keeps
  the lines of an HTTP request from running.
- A reported LSN is always a commit's. At first an epoch frame counted as an empty commit, so that
  `READ` and `INFO` would agree after a restart. The history checker flagged it on its first run: a
  client cannot tell that LSN from a commit that it never made. Now `applied_lsn` in `INFO` may be
  above the LSN of a read, and `MINLSN` accepts either.
