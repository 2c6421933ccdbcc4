# An export failed behind very many expired rows

- **Found by:** an independent tester (a model).
- **Symptom:** after an expiry of 76 million rows with the lowest keys, each attempt of the first page exceeded the request timeout of 10 s.
- **Cause:** a scan stepped over each expired row until compaction removed its file, which an operand in a newer run can delay without limit.
- **Fix:** a scan seeks past consecutive files whose highest version has expired. It stops before the next key of any other layer, as an operand there needs its base.
- **Test:** `expiry::scan_passes_expired_files_but_not_the_bases_of_live_operands`. The store's models compare such scans too.
- **A second fix:** that seek moved one run, and only to a file boundary. Expired runs with scattered keys stopped each other at every key, and so did a few live rows. All runs that are in expired files now seek together,
  to the nearest key that may be live, after 8 expired rows in a row. Tests: `scan_passes_expired_rows_between_the_keys_of_another_run` and `scan_passes_interleaved_expired_runs_and_finds_every_live_row`.
- **Limit:** expired rows in a file that also has live ones still cost a step each, until a merge. Passing them needs the highest version of each block in the index, which is a new table format.
  `scan_passes_expired_rows_in_files_with_live_ones` is an expected failure. It counts steps by the limit of 2,048 on a scan without the disk, and passes if that is raised.
