# A forked child blocked on an inherited lock

**Found by.** An independent tester (a model).

**Symptom.** A child that was forked while other threads committed with their own ids blocked forever in its first
commit, within 1 to 11 forks.

**Cause.** The reset after a fork listed the locks to replace, and omitted those of the committer and the session.

**Fix.** Every lock is held in a `ProcessLocal`, which creates one value per process id. No list remains to keep
complete.

**Test.** `test_child_commits_whatever_lock_another_thread_held_at_the_fork` stops a commit after each of its C calls,
and forks from another thread.

**Cost.** One `getpid` call per use of a lock.
