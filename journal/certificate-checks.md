# What a node checks of its own certificate

A tester (a model) reloaded three nodes with certificates of an authority outside `--tls-ca`. Their open connections kept working and health stayed `ok`, but no election
followed the primary's death. An expired authority was not reported either, and a renewed secret in a container needed a signal that nothing sends.

The node now verifies its own chain with the verifier that its peers use, against its own `--tls-ca` and the host of `--advertise`. rustls ignores the dates of an authority and OpenSSL does not,
so those are read separately, from the issuer with the latest end.

| Question | Answer | Rejected |
|---|---|---|
| Refuse to start with such a chain? | No, health is `degraded` | A single node's clients may rightly trust another authority, and an upgrade would stop it. For the same reason a primary without `--tls-ca` and without followers reports nothing |
| Refuse it in a reload? | Only a failure that the old certificate lacks, and nothing once that has expired | Refusing every failure would keep such a single node from renewing |
| How are changes noticed? | A `stat` per second, and a reload once the files have been still for a second | `inotify` watches one inode, and Kubernetes swaps a symbolic link above the file |
| Reload passwords too? | Only at SIGHUP | A half-written password file is valid, and would close the connections of the missing lines. A half-written certificate is not |

A refused reload is repeated each minute, because a certificate that is not valid yet becomes so without a change of its file.
