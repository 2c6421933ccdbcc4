# An import was refused if its table names exceeded 4 KiB together

- **Found by:** an independent tester (a model).
- **Symptom:** an import of 220 tables failed with `ERR PREFIX has 4180 bytes`, and applied nothing.
- **Cause:** it looked for a receipt of an earlier release with all names as the prefix of a scan.
- **Fix:** it skips a prefix that is longer than a key, as no such receipt can exist.
- **Test:** `import_accepts_tables_whose_names_together_exceed_a_key`.
- **Cost:** none.
