# An export failed behind very many expired rows

- **Found by:** an independent tester (a model).
- **Symptom:** after an expiry of 76 million rows with the lowest keys, each attempt of the first page exceeded the request timeout of 10 s.
- **Cause:** a scan stepped over each expired row until compaction removed its file, which an operand in a newer run can delay without limit.
- **Fix:** a scan seeks past consecutive files whose highest version has expired. It stops before the next key of any other layer, as an operand there needs its base.
- **Test:** `expiry::scan_passes_expired_files_but_not_the_bases_of_live_operands`. The store's models compare such scans too.
- **Limit:** expired rows in a file that also has live ones, or between the keys of another run, still cost a step each. `scan_passes_expired_rows_in_files_with_live_ones` and
  `scan_passes_expired_rows_between_the_keys_of_another_run` are expected failures. They count steps by the limit of 2,048 on a scan without the disk, and pass if that is raised.
