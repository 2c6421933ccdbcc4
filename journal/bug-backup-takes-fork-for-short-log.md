# A backup takes a fork with lower LSNs for a lagging node (open)

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** a lossy successor is archived and then lost, and the former primary commits again. A single backup exits with 1, but a continuous
  one warns that "the node's log ends at LSN" and retries, and archives nothing more. The repository stays restorable.
- **Cause:** a node compares histories only if its log reaches the requested LSN.
- **Why it is open:** no fix was built. A deposed primary gives the same answers while its successor is only unreachable, and the backup must outlast that.
- **Test:** the expected failure `backup::promotions::former_primary_is_a_fork_of_its_archived_lossy_successor`.
