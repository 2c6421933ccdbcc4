# After the upgrade from 0.1.0, an emptied voter prevented the election

- **Found by:** an independent tester (a model), first in a random upgrade test.
- **Symptom:** with k = 1, no primary, although all nodes were running.
- **Cause:** 0.1.0 could keep the earlier node id of an emptied follower as a second voter at its address. After a restart of all nodes, an election needs that voter too.
- **Fix:** a membership of format version 1 is read with only the last voter of each address. That release never waited for the earlier one.
- **Test:** `earlier_voter_with_the_same_address_is_dropped_only_from_format_version_1`.
- **Cost:** none.
