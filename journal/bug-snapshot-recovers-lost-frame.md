# A snapshot with a frame that its original had lost stopped the cluster

**Finder.** The simulation: `old-disks` 8500100317, 32100127014 and 41200050016, about one in 10,000 seeds of that mode.

**Symptom.** A snapshot of a primary with k = 0 holds a frame above its witness. The original loses that frame in a power loss, and leads a later term. Once the snapshot runs,
an election waits with `forked_history`, also after k has risen to 1, or the healthy primary halts. No commit was lost.

**Cause.** Recovery keeps and witnesses such a frame, and with k = 0 each witnessed frame counts as committed. So the snapshot reported a commit that the later term lacked.

**Wrong guess.** We twice called the halt necessary, and gave the simulated operator a step for it (`forked_clones`, `ForkedSnapshot`). The two histories only look the same *after* the recovery. Before it, the witness tells them apart.

| Option | Verdict |
|---|---|
| Trim all frames above the witness | It would lose acknowledged commits on a disk that drops a write of the witness, which recovery now tolerates |
| Hold those frames in the quorum gate | Exact, but each tool and test that opens a database would need a step that releases them |
| Store the witnessed LSN in the node file | A crash between the two files loses it, and serving would need a further write to clear it |
| **Store in the witness how far back the last record of a writer is** | **Built.** It is atomic with the recovery, outlasts further ones, and the next group clears it. Earlier releases wrote zeros there, which mean none |

**Fix.** The node that has led the last epoch reports only the frames before that LSN as committed, until it serves or logs another frame. A later term then replaces the others, after they are saved in `diverged/`.
That is safe, because a power loss could have removed them anyway. For the same reason no rule of [the model](failover-model.md) changes. A follower's recovered frames still count: its primary has acknowledged them.

**Can a served frame count as unexposed again after a restart?** Only if the node has served with its log still ending at that frame. A primary serves only after its next epoch frame, which clears the field. That leaves
`--allow-stale-reads`, `--trust-copied-directory`, the wait `lsn_limit` (after which no term starts), and a clone that streams from a node which has the same frame (`clone_without_a_primary_serves_no_unwitnessed_frame` shows that it needs one).
Even then no election loses the frame, because logs are ranked and fetched by their end, which the field does not change. Only after a false `--lost` for this node, or a second old disk, does it save the frame and rejoin where it would have halted.

The first version asked for `led_term`, which a clone forgets with its node id. The stored LSN of the election outlasts that.

**Tests.** `snapshot_saves_the_unwitnessed_frame_that_its_original_has_lost_and_rejoins` and `clone_with_an_unwitnessed_frame_that_its_original_has_lost_halts_no_node` both failed before.

**A denser search.** The scenarios of `old-disks` now often begin with a snapshot just before a witness, and a power loss. With that before every second one, 9 of 300 seeds with k = 0 fail without the fix.
With the fix, 1 of 3,100 failed (50100001426): the snapshot had checkpointed and truncated the recovered frames, so it could not save them, and halted.
It now re-seeds, as no client has seen them (`snapshot_reseeds_after_it_has_truncated_unwitnessed_frames_that_its_original_has_lost`). To keep them from truncation would hold an erased value in the log of an idle node.
