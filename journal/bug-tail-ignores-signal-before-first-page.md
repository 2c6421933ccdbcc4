# `tail` ignored a signal until its first page arrived

- **Found by:** an independent tester (a model). In a shortage of reply memory, `tail` exited 69 s after SIGTERM.
- **Cause:** the read that checks the start cursor did not observe the signal.
- **Fix:** it does.
- **Test:** `contention::signal_stops_tail_while_it_waits_for_its_first_page`.
