# Unfinished TLS handshakes exceeded the memory limit

**Found by** an independent tester (a model).

**Symptom.** 9,000 connections that each sent 60 kB of a ClientHello took 805 MiB under a limit of 512.

**Cause.** rustls buffers up to 64 KiB of a handshake message, behind a receive buffer of 17 KiB. Neither was counted.

**Fix.** `TlsSocket` reads 4 KiB from a connection that has not authenticated. For more, the connection needs one of 64 permits, which it keeps
until `AUTH`. A usual handshake needs none, so a flood cannot delay it. The receive buffer exists only while it holds bytes. What rustls
holds of an unfinished record, and of a stalled client's replies, counts against the connections' budget. The same load takes 146 MiB.

Without TLS, a connection that had not authenticated and read no replies held 16 KiB of input, and an error that quoted its unknown command.
It receives 4 KiB at a time and gets `NOAUTH` (`authentication::unauthenticated_connection_that_reads_no_reply_holds_at_most_4_kib`).

Failing the handshake at 8 KiB was rejected: the same 64 KiB can be sent after the handshake, and requests may be pipelined behind `AUTH`.

**Test.** `tls::unfinished_handshakes_take_little_memory_and_keep_out_no_client`.

**Cost.** An allocation per receive. During such a flood, a client that sends over 4 KiB in the record of its `AUTH` can time out.
