# A piped import was aborted while its comparison waited for memory

- **Found by:** an independent tester (a model).
- **Symptom:** an import from a pipe replaced a row above 256 KiB while slow readers held the reply memory for longer than `--import-timeout`.
  It failed, and applied nothing. An import of a regular file succeeded.
- **Cause:** a pipe is compared with the table during its upload, and no part was sent while that read was retried.
- **Fix:** while a comparison is pending, the tool calls the new `Import::send_keepalive` every 500 ms. It sends a part, which may be empty.
  The server and the protocol are unchanged.
- **Test:** `contention::piped_import_stays_open_while_its_comparison_waits_for_memory`.
- **Cost:** none for a comparison below 500 ms. An empty part logs no frame.
