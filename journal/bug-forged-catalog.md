# A manifest with an inconsistent catalog aborted the node

- **Found by:** the fuzz target `manifests`, in a run of `.ci/run`.
- **Symptom:** a manifest with a valid checksum named a table that it did not define. The start panicked in `Catalog::list_tables`.
- **Cause:** the decoder checked the encoding of the catalog, but not that its two maps agree. A `TABLE.LIST` would have met that before; since the [validation of rows](bug-forged-table-files.md), the start lists the tables.
- **Fix:** a checkpoint is corrupt unless the names, ids and added columns of its catalog are consistent.
- **Test:** `catalog::stored::tests::inconsistent_catalog_is_refused` in the engine.
