# Wake-ups

**Problem.** The worker threads decided whom a step wakes and how long it sleeps. The simulation runs steps in random order
and never ran that code. An idle worker polls every 250 ms, so a lost wake-up would have appeared only as a rare stall.
The role was also spread over three flags that changed at different moments.

| Option | Result |
|---|---|
| Let the simulation run only the stages that were woken | Not built. The idle poll must be simulated too, and would hide the defect again. It would also explore fewer orders |
| A predicate "has input" for each stage, checked after each step | Not built. It repeats each stage's conditions, and could share their mistakes |
| **A step returns the stages to wake, and whether it took input** | Chosen. The simulation keeps its random order, and fails if an idle stage that nothing has woken takes input |

The threads and the simulation consume the same `StepResult`. The delays are pure functions in `runtime/policy.rs`, with
their earlier values. The change was not timed.

The check's first report was a false alarm: an import's timeout rejects its queued parts, and only the idle poll drives
that. Steps nested inside another step's I/O are not checked, because the outer step has not returned its wake-ups yet.

It then found a real one, in about one random seed of a thousand. Only flushes and merges woke an apply stage that the store's
pressure had stopped. A change of the checkpoint scale, the write load, the disk level or the role can end that stall too.
Each step now tests the stall's condition while the stage is stalled, so no list of causes has to be complete.

## Two transient read errors

Random seed 51 failed a read and its only retry, and the node reported an intact file as damaged. A block now gets three
retries. That multiplies the time spent on a truly bad sector, and a longer burst of errors still counts as damage.

## A check that waited for a truncation

The check for deleted log files first held the truncation lock while it tested each path. The simulation ran it inside a
truncation's I/O, and deadlocked in four of its six tests. On threads, a paced truncation would have delayed the
measurement of free space, which shares that step. The check now takes no lock during I/O, and confirms a missing segment
only if the lock is free and the log still lists the segment.

## Not done

The bulk pacer is still process-wide.
