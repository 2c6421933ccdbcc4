# A repair during an election waited two minutes

**Finder.** The checker's `table-damage`. An earlier run had passed with one repair of 122 s, and nobody had read that line.

**Symptom.** A node that found damage just before a failover reported "no checkpoint has reached LSN 84186376 within 120s", at LSN 51 million. The range answered `CORRUPT` meanwhile. No answer was wrong.

**Cause.** A repair chooses an LSN slightly ahead of the nodes, from two samples that are 100 ms apart. An election between them skips 2^24 LSNs, which counted as the commit rate.

**Fix.** It takes three samples, and the smaller increase. Elections in both intervals would still cost one attempt of 120 s.

**Test.** `gap_of_an_election_is_not_extrapolated`. The simulation has its own driver for repairs, so it could not find this.
