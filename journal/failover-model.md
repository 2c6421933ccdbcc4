# An executable model of failover

## Problem

The random simulation met its rarest defects once in 100,000 seeds, after the code was written. A design review then searched all states of the
proposed protocol, and four counterexamples changed it. That model left out reads, and the implementation departs from it with k = 0:
it keeps up to five voters, and the log names each follower without a vote. `crates/failover-model` is that model with both added.

## Options

| Option | Why not, or why |
|---|---|
| TLA+ or a checker library | The search is 150 lines and has no dependency. It visits about 500,000 states a second on three busy cores, and CI needs no second toolchain. |
| Search the production state machines | A state with its disks takes megabytes. The random simulation covers that code instead. |
| A clock for `MAXLAG` | Not needed. `MAXLAG` and `READ LATEST` both rest on one fact: a heartbeat that a quorum has echoed names all that was acknowledged before it was sent. The model checks that as `FreshRead`. |

## Results

Before the last rule below was added, the 26 safe scenarios had 224 million states, 102 million of them in `replacement`, and none violated an invariant. Each of 21 removed rules has a
counterexample, as have four limits. The tests search those and the ten smallest scenarios, in 17 s on two busy threads.

The additions found two holes in the rules for named followers, before their code was written:

1. **A sole voter with followers.** The process that led the last term holds every commit, so its vote was to excuse the followers' votes.
   As the only voter it then elects itself, while its clone wins the same term with the followers. A sole voter now needs all members in any case (`AllMembersVoteForSoleVoter`).
2. **The rise of k from 0.** Streaming only to named members was to end with the first synchronous frame. A new node then reads earlier asynchronous commits,
   and an old disk of the primary, which knows nothing of the rise, is elected without it. The rule now holds while either list is asynchronous (`NamedMembersDuringRise`).

They also showed a limit. A sole voter commits its epoch frame alone, so a rollback across its restart loses the commits that it has not shipped. With a second voter, that rollback is detected.

**A clone during the rise of k from 0.** The implementation lets a primary with k = 0 commit once a quorum has stored its term, before any follower has its epoch frame (`StoredPrimaryTerm`).
With that rule the model found a loss in six steps, which [the code had too](bug-clone-during-rise-of-k.md). `StoredPrimaryTermDuringRise` closes it: `growth` has 9.8 million states with a copy, and no violation.

Two later rules have scenarios of their own: `ClockGap` ([LSNs after a rollback](bug-lossy-repair-reuses-lsns.md#the-lsns-of-a-rollback), 663,025 states) and
`ForcedPrefersCommits` ([a forced promotion after a clone](bug-forced-promotion-prefers-empty-term.md), 621,816 states). The model's clock ticks once for each frame of any log.

**A wrong guess.** The first version promised every frame that a follower holds. That failed in six scenarios, and all traces had a primary ship a frame that it had
inherited, while a candidate of a term in between could still win. That candidate can never commit, so the promise was too strong: it now covers the frames of the shipping primary's own term.
