# Forked Python workers shared a socket

**Found by.** An independent tester (a model).

**Symptom.** With a module-level client under uWSGI with four workers, 215 of 2,843 commits returned an LSN and were
absent, and 731 of 4,491 reads returned another key's row.

**Cause.** The client noticed a fork only through `os.register_at_fork`. uWSGI forks from C and runs no such hook, so
every worker took the idle connection that the first probe had left.

**Fix.** A connection and an exchange record their process id, and no other process uses them. The hook is gone. An
import that is open across a fork continues on a new connection.

**Test.** `test_child_of_a_fork_from_c_opens_its_own_connection` calls `fork` through `ctypes`. The earlier fork test
used `os.fork`, which runs the hook.

**Cost.** A few `getpid` calls per request. A child keeps the inherited descriptors open until it uses that node or
closes the client.
