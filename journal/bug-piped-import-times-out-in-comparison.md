# A piped import is aborted while its comparison waits for memory (open)

- **Found by:** an independent tester (a model).
- **Symptom:** an import from a pipe replaces a row above 256 KiB while slow readers hold the reply memory for longer than `--import-timeout`.
  It fails, and applies nothing. An import of a regular file succeeds.
- **Cause:** a pipe is compared with the table during its upload, and no part is sent while that read is retried.
- **Why it is open:** no fix was built. The client would need a new call that keeps an idle import open.
- **Test:** the expected failure `contention::piped_import_stays_open_while_its_comparison_waits_for_memory`.
