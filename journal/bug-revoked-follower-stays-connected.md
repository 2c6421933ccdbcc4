# A follower with a revoked password could not be disconnected

**Found by** an independent tester (a model).

**Symptom.** After a reload without the leaked admin password, its holder's follower kept receiving commits. `CLIENT LIST` omitted it, and only a restart ended it.

**Cause.** A connection left the list when it became a peer, and the sender ran in a task of its own that an abort of the connection did not reach.

**Fix.** Peers stay in the list, with `flags=S`, and dropping the connection aborts the sender's task.
A reload still closes nothing itself: the documented rotation relies on open connections that keep their role.

**Test.** `authentication::operator_can_disconnect_a_follower_whose_password_is_revoked`.

**Limit.** The idle socket with which a voter notices the primary's exit outlives `CLIENT KILL`, because a thread holds it in a
descriptor table of its own. That thread sends nothing and discards all input.
