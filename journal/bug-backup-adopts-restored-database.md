# A repository without its database id accepted a restored database

- **Found by:** an independent tester (a model). It came with the detection of forks behind jumps (f99b17a); `154fe1c` refused a restore of an earlier commit.
- **Symptom:** the repository's `database` object was damaged or missing, and the backup reached a database that was restored from it. The backup exited with 0 and stored the new id. `--keep-checkpoints 1` then removed the original's later commits.
- **Cause:** a restore shares its earlier epochs with the repository, and its jump looks like that of a lossy promotion. Only the database id tells them apart.
- **Fix:** while the repository has no id, a node is refused if its checkpoint has an LSN jump above the last archived frame.
- **Wrong guess:** a first fix changed only the check behind a gap. A restore of the repository's last commit needs no gap, and was still accepted.
- **Tests:** `repository_without_database_id_refuses_a_restore_of_an_earlier_commit` and `repository_without_database_id_refuses_a_restore_of_its_end`. Both fail without the fix.
- **Cost:** if the id is lost and a lossy promotion follows before the next backup, that backup can need a new repository.
