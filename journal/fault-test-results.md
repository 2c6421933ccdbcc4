# What have the fault tools found in long runs?

## Before the majority default

These are runs of release builds on one 32-core machine. 
Some [defects](bugs.md) appear about once in 100,000 seeds, so rare ones may remain.

| Run | Commit | Result |
|---|---|---|
| Simulation | `66a8b10` | 1 of 13,500 new seeds failed, and [did not fail again](simulation.md#the-operators-steps) |
| Simulation | `ec95457` to `155c122` | 8 of 74,000 new seeds failed: seven by errors of the simulation, and one by [a term that goes back](bug-reported-term-goes-back.md) |
| Simulation | `2ff89b5` | 2 seeds of an interrupted sweep failed, by [two primaries beside a clone](bug-clone-of-candidate-reelects-primary.md) and by [a wait](bug-commits-wait-for-lost-second-voter.md) |
| An independent history checker | `996e335` | No violation in 2.35 million commits and 2.02 million reads, with 837 faults |
| `chain-crash` | `2af8bbd` | Passed: 5 power losses in a 200 MB import, at about 42,000 commits/s |
| `large-log` | `2af8bbd` | Passed: 24.4 GB. Each damaged synced frame halted recovery or the stream |
| `lagging-follower` | `2af8bbd` | Failed on a machine that other jobs overloaded: a follower kept losing the retained log, and was still re-seeding after 120 s |
| `lagging-follower` | `2ff89b5` | Passed with the same server code, at 40,000 commits/s and in at most 2,119 MiB per node |
| The ledger load with one follower, and 11 imports 20 s apart | `356781d` | Lag of at most 222 ms at 40,000 commits/s, and every answer was right. Other jobs shared the cores, and 21 of 22 windows missed the mark for latency |

