# A repair could take a frame from a damaged payload

**Found by:** A reviewer (a model), by reading.

## Symptom

If the frames from another node ended directly before a damaged frame, and its payload held a valid next frame, the salvager returned that one.

## Cause

Behind fetched frames the salvager does not know the offset of the next frame, and searched the whole segment for it.

## Fix

A value that misleads the salvager must hold the running checksum of an earlier frame. That depends on a random epoch id and on timestamps, and no command reveals it to a client.
Such a value also lies after the start of the true next frame.

- The first match counts, so an intact frame always wins. The search ends at the header of the last fetched frame. The first fix looked only behind that header, which a value can hold too.
- A frame with an intact header is never skipped as damaged padding.
- Above the witness, which verifies all earlier frames, the salvager does not search.
- If salvaged frames do not lead to the witness, the repair prefers fetched ones there and tries again, instead of refusing.

Accepting only frames that lead to the witness or to the next segment was rejected: it cannot repair a segment with two damaged places if the other node is damaged between them.

The same reading showed that the repair trusted a witness that was older than the checkpoint, and so cut the log at the first damaged frame, with exit status 0. Such a witness now counts as lost.

## Test

The `wal::salvager_` tests, `process::salvaged_frame_that_contradicts_the_witness_is_fetched` and `process::witness_that_is_older_than_the_checkpoint_counts_as_lost`.

## What cannot be fixed

Without a witness, two histories can leave the same files. In one, frame 2 starts the second block. In the other, it starts in the first block, and its value ends with the bytes of that frame, from the second block on.
Once the first block is destroyed, the repair must keep those bytes in one history, where they are an acknowledged commit, and drop them in the other. It keeps them, because only the second history needs the secret checksum.

The expected failure `wal::salvager_without_a_witness_tells_an_embedded_frame_from_a_written_one` builds both, and asserts that the files are equal.

## Cost

One more pass over a segment per damaged place.
