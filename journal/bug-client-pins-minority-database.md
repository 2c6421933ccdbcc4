# A client kept the database of the only node that answered at its start

**Found by.** An independent tester (a model).

**Symptom.** One of three listed addresses led to another database, and the other two were restarting. All 100 commits
went to the foreign database, also after the cluster was back.

**Cause.** The first survey decided for good, whatever share of the list had answered.

**First fix.** Without a majority, the survey was repeated before the first request, and requests failed once as many listed nodes reported another
database. A request that was sent while only the foreign node answered still went there: to the client, that history equals one in which its own cluster has one survivor.

**Fix.** The caller breaks that tie. With a cluster name, one node that reports it suffices. Without one, no request is sent until a majority of the listed nodes
reports one database. The second survey and the competing databases are deleted, and the subcommands use the same function as the Rust client.

| Where the name lives | Verdict |
|---|---|
| In the data, set by `init` and kept by restores, as a review by a model proposed | A production backup that is restored for a test would pass for production. It also needs new formats for the node file and for backups |
| The database id itself | It needs nothing new, but every restore changes the configuration of all clients |
| **A setting of `serve`, reported in `INFO`** | Chosen. It names the deployment, which is what an address list means |

The node does not enforce the name in `HELLO`: both clients already read `INFO` on each new connection, and stock clients cannot add an argument to their `HELLO`.

**Tests.** `requests_wait_for_a_majority_of_the_listed_nodes` and `one_node_with_the_cluster_name_outweighs_a_majority` in both clients, and `database_identity.rs` for the subcommands.

**Cost.** Without a name, a new client cannot use the sole survivor of its list, nor one of two listed nodes. A running client is not affected.
A node that waits for its first seed does not count, or a list of a primary and a new follower would be useless for hours.
