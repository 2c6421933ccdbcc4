# An enrollment, a resignation or an election during a change of voters gave one term two primaries

- **Status:** with [one quorum function](one-quorum-protocol.md), a forced promotion takes its term from the clock, so two of them share none, and the expected failure below passes. The rest of this entry describes release 0.2.0.
- **Found by:** an independent tester (a model). A developer (a model) found the last three routes by reading.
- **Symptom:** with k = 0, one side of a partition was promoted with `--accept-data-loss`. The other changed its voters, and then elected a primary too:
  - after a second enrollment, two restarts or a resignation, while a rise of k was pending;
  - after two followers had enrolled in one frame;
  - after the primary had heard of the new term and stepped down. That promotion claimed to be lossless.

  The successor of a primary with a pending rise of k also committed while most voters knew only k = 0. Two primaries of one term both kept serving.
- **Cause:** only commands and switchovers waited until half of the earlier voters held a change. The log keeps only the last asynchronous membership, so no election knew them.
- **Fix:**
  - A resignation waits too, and no follower enrolls while a rise of k is pending. `member remove --lost` then needs no k connected voters, as it ends that wait.
  - A primary that has stepped down reports its voter sets, in a trailing field that earlier releases ignore. A proof needs half of each, or a majority without that primary.
  - A successor whose oldest membership is not known to be committed treats it as a pending rise.
  - A primary halts if a node that it surveys is another primary of its term. That still follows a misuse of `--without-majority`.
- **Tests:** `voter_changes.rs` of the replication crate.
- **Cost:** a primary with a low or slow disk stays, and a promotion that needs its vote is refused, until the earlier voters return or are declared lost.
- **Regression:** `progress` did not name a removed voter for which an election waited. An independent tester (a model) found that.
- **Wrong guess:** that making enrollment wait left a follower unenrolled for good. The test had crashed a voter that the commit needed, because a rise of k names no process of an absent voter. It now asserts that wait, and starts the voter.
- **Limit:** after such a misuse, the primary that makes the call halts, which can be the one with the newer commits. Its message names a follower instead of the other primary. An independent tester (a model) showed that with two forced promotions. `restart_of_an_abandoned_primary_does_not_halt_a_later_one_of_the_same_term` is an expected failure.
