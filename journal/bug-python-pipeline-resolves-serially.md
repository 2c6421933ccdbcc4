# `commit_many` waited one retry timeout per rejected commit

**Found by.** An independent tester (a model).

**Symptom.** A batch of 200 conflicting commits lost its connection once, and the primary then went down. With a retry
timeout of 2 s, the call still ran after 30 s.

**Cause.** Each rejection was resolved in a request of its own, with a new deadline.

**Fix.** All `COMMIT.RESOLVE` requests of a window share one pipeline and one deadline, and so do the resends. A retry
timeout anywhere in a window stops the later windows.

**Test.** `test_rejections_of_a_pipeline_are_resolved_in_one_attempt`.

**Cost.** None known.
