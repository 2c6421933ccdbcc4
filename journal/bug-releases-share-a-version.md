# Three releases reported version 0.1.0

- **Found by:** an independent tester (a model) who followed the upgrade steps.
- **Symptom:** the steps depend on the version, but `--version`, `INFO`, the Debian package and the wheel were the same before and after the upgrade.
- **Cause:** nobody raised the number.
- **Fix:** the server and both clients have version 0.2.0. The changelog says how to tell the two earlier releases apart.
- **Test:** `binary_and_python_client_have_the_newest_version_of_the_changelog`.
- **Cost:** a dependency on the Rust client that names version 0.1 must name 0.2.
