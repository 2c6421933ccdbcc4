# One request without a password aborted any node

**Found by** an independent tester (a model), from reading the parser of `humantime` 2.4.0.

**Symptom.** `TABLE.EXPIRE - t AGE "18446744073709551615s 1000000000ns"`, as the first request of a connection, ended the
process with SIGABRT. The same text aborted every duration option, and `--auth-timeout 500000000000y` aborted the node at
its first connection.

**Cause.** `humantime` carries nanoseconds only above 10^9, so exactly 10^9 reach `Duration::new`, which panics when the
seconds are at their maximum. The server parsed a command's arguments before it checked the role.

**Fix.** `waybill_protocol::parse_duration` gives the library one number and unit at a time, adds the terms itself, and
refuses over 1,000 years. All options and `AGE` use it. The role follows from the command's name (`CommandKind`) and is
checked first, so a connection without a password reaches only the parsers of `AUTH` and `HELLO`.

A parser for one integer and one unit was rejected: `1h 30m` and `1.5h` work in released versions.

**Tests.** `authentication::role_is_checked_before_the_arguments_are_parsed` and
`settings::duration_that_overflows_is_a_usage_error` fail on the earlier binary. The fuzz target `commands` has the text as a phrase.

**Cost.** A malformed command from a role that may not run it gets `NOAUTH` or `NOPERM` instead of `ERR`.
