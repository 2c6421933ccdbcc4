# Commits that waited for a quorum exceeded the memory limit

**Found by** an independent tester (a model).

**Symptom.** With the synchronous follower frozen, one-row commits took 931 MiB under a limit of 512, and commits with a wrong column 1,359 MiB.

**Cause.** A batch was charged the lengths of its lists, about 250 bytes, but allocates 3.2 KiB. Errors, which quote up to 32 KiB, were not charged.

**Fix.** `WriteRequest::estimate_pending_memory` counts capacities, the queue entries, the errors of binding, and the escaped key that a conflict
would quote. The two loads peak at 87 and 90 MiB.

**Test.** `exhaustion::commits_that_wait_for_a_quorum_count_their_allocations_and_their_errors`.

**Cost.** At 512 MiB, back-pressure begins at about 15,000 pending batches. The ledger load has at most 4,800.

A tester suspected that the larger charge fills the budget of abandoned writes too early. At 512 MiB, 300 clients each sent 16 commits and disconnected.
With the synchronous follower frozen, the next commit got `TRYAGAIN`, where it could only have waited, and one succeeded 31 ms after the follower resumed.
With the follower running, the next commit succeeded. We left the budget as it is.
