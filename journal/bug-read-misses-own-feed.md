# A read lacked what the same client's feed had delivered

**Found by.** An independent tester (a model).

**Symptom.** On a healthy cluster with two followers, `get` returned nothing for 131 of 1,592 rows that the feed had
just delivered.

**Cause.** A feed used the router without the session.

**Fix.** Each page raises the session's LSN, in both clients.

**Test.** `test_feed_advances_its_session`, `feed_resolves_now_once_and_advances_its_session`.

**Cost.** Such a read may wait for its follower. `start_session` gives a feed a session of its own.
