# A primary that is rolled back to a disk without a database leaves two waiting followers

- **Found by:** the simulation, `old-disks --seed 2400000547` (1 of 1,000 seeds in that run).
- **Symptom:** with k = 0 and two nodes, the second becomes the primary by a switchover. It is then rolled back to a disk that has its node id, but opens no database, and both nodes lose power. Each then waits for the other as its upstream, for 120 s until the run ends. A plain `promote` changes nothing, and `progress` advises no step. The first node holds every commit.
- **Cause:** not established. With k = 0, nothing can show that the first node has all commits of the lost log, so the wait for `promote --accept-data-loss` is probably right. The node should then say so, and the simulated operator should take that step. Neither the forced promotion nor a fix was tried.
- **Test:** the expected failure `primary_that_is_rolled_back_to_no_database_leaves_a_way_to_recover` runs that seed.
