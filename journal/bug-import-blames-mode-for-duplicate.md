# An import named `--if-exists fail` as the cause of a duplicate

**Found by** an independent tester (a model). An import in the default mode that violated a unique index reported `--if-exists is fail`, an option that it did not have.

**Cause.** The command took each conflict of the import's own operation for an existing row. Unique indexes later added another such conflict.

**Fix.** The message depends on the mode. The node's error, which follows it, names the key and the index.

**Test.** `duplicate_in_a_unique_index_is_not_attributed_to_the_mode`.
