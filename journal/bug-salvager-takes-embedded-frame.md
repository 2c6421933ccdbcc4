# A repair could take a frame from a damaged payload

**Found by:** A reviewer (a model), by reading.

## Symptom

If the frames from another node ended directly before a damaged frame, and its payload held a valid next frame, the salvager returned that one.

## Cause

Behind fetched frames the salvager does not know the offset of the next frame, and searched the whole segment for it.

## The first fix

A value that misleads the salvager must hold the running checksum of an earlier frame, which no command reveals. It also lies after the start of the true next frame.
So the first match counted, nothing above the witness was searched for, and salvaged frames that did not lead to the witness were fetched instead. The first version of that fix looked only behind the header of the last fetched frame, which a value can hold too.

The same reading showed that the repair trusted a witness that was older than the checkpoint, and so cut the log at the first damaged frame, with exit status 0. Such a witness now counts as lost.

Without a witness the search remained. Two histories leave the same files: in one, frame 2 starts the second block; in the other, it starts in the destroyed first block, and its value ends with
those bytes. The repair kept them in both, and this journal called that unfixable. The proof shows only that one of the two must be wrong. Dropping a commit under `--accept-data-loss`, and saying so, is the lesser error.

## The rule

A frame is taken only if one of two things outside any payload vouches for it.

1. **Its offset is anchored:** intact headers lead to it from the start of the segment. The walk needs no payload, so it passes a flipped bit in one.
2. **A later running checksum confirms it:** that of the witness or, without one, of the checkpoint or of the last segment's header. The search ends there, and the new log must pass that position.

So only one case loses frames: no witness, a destroyed *header* in the last segment, and later frames that no other node has. The report names the LSN that they reach.
Confirming each searched frame at once was rejected: it cannot repair a segment with two damaged places if the other node is damaged between them.

The walk has one weak step, which recovery shares. Zeros up to the next block are padding, but they can also be the destroyed start of a frame whose payload has a forged frame at that block's start.
The writer now rules that out: if a frame would have a valid header at the first block boundary that it crosses, it pads first, and the frame starts on the boundary. Readers of every version already accept padding anywhere.

| Design | Cost on the write path | Format | Verdict |
|---|---|---|---|
| A header in each 4 KiB block, with the offset of its first frame | Frames are no longer contiguous, so the writer, the reader and the packed frames that followers store unchanged all copy around the headers | New | Rejected without building it. It would also keep the frames of the one losing case, but does nothing for released segments |
| A header checksum that is salted per segment | One more hash per stored frame, on every node | New | Rejected: a second secret, not a proof |
| A checksum at the end of the padding | A few bytes per group | New | Rejected: padding can be shorter than a checksum |
| The two rules, and padding before a suspect frame | One 20-byte hash per block | Unchanged | Chosen |

## What remains

Both rules hold for segments of every version, but releases before format 4 did not pad. If such a segment is still the last one, which ends with the first start of this release, zeros before a block are trusted as in recovery.
The alternative would drop every commit after the segment's first group whenever only the witness is lost.

## Tests

The `wal::salvager_` tests, `wal::zeroed_start_of_a_frame_is_no_padding_before_a_frame_in_its_payload`, `process::salvaged_frame_that_contradicts_the_witness_is_fetched`,
`process::repair_without_a_witness_gives_up_and_names_the_frames_that_may_lie_in_a_payload` and `process::witness_that_is_older_than_the_checkpoint_counts_as_lost`.
