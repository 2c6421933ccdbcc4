# A repair during an election waited two minutes

**Finder.** The checker's `table-damage`. An earlier run had passed with one repair of 122 s, and nobody had read that line.

**Symptom.** A node that found damage just before a failover reported "no checkpoint has reached LSN 84186376 within 120s", at LSN 51 million. The range answered `CORRUPT` meanwhile. No answer was wrong.

**Cause.** A repair chooses an LSN slightly ahead of the nodes, from two samples that are 100 ms apart. An election between them skips 2^24 LSNs, which counted as the commit rate.

**Fix.** It takes three samples, and the smaller increase. Elections in both intervals would still cost one attempt of 120 s.

**A second reader** (a model) accepted the fix, and searched the code for other differences of LSNs. None gives a wrong answer or a long wait:

| Where | Effect of a gap |
|---|---|
| `waybill verify` chooses an LSN from two samples | That attempt ends after 0.8 to 6.4 s without reaching it, and is repeated |
| A seed compares its backlog over 3 s | One further pause, only on a link that has already been too slow |
| The size of the next generation of commit ids, and the expired share of a run | Both are estimates. The first is clamped, and the second prefers sampled versions |

**Test.** `gap_of_an_election_is_not_extrapolated`. The simulation has its own driver for repairs, so it could not find this.
