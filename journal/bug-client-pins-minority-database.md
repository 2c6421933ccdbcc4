# A client kept the database of the only node that answered at its start

**Found by.** An independent tester (a model).

**Symptom.** One of three listed addresses led to another database, and the other two were restarting. All 100 commits
went to the foreign database, also after the cluster was back.

**Cause.** The first survey decided for good, whatever share of the list had answered.

**Fix.** Without a majority, the survey is repeated before the first request. If there is still none, every request
fails once as many listed nodes report another database.

**Test.** `database_of_a_minority_is_left_once_the_other_nodes_answer`, in both clients.

**Limit.** A request that is sent while only the foreign node answers goes there, and so do those until the next probe,
1 s later. To the client, that history equals one in which its own cluster has one survivor, which it must serve.

**Cost.** Beside a silent node and without a majority, the first request waits for the connect timeout.

**Expected failure.** `test_no_commit_reaches_another_database_while_only_that_answers` in the Python client shows the limit.
