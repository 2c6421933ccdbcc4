# A repair could take a frame from a damaged payload

**Found by:** A reviewer (a model), by reading.

## Symptom

If the frames from another node ended directly before a damaged frame, and its payload held a valid next frame, the salvager returned that one.

## Cause

Behind fetched frames the salvager does not know the offset of the next frame, and searched the whole segment for it.

## Fix

It looks for the header of the last fetched frame, and accepts only what directly follows it.

The search remains for the case that this header is damaged too, because the commits behind it may exist nowhere else. A value that misleads the search must hold the running checksum of the preceding frame. That depends on a random epoch id and on timestamps, and no command reveals it to a client. With a witness, a wrong frame makes the repair refuse.

Accepting only frames that lead to the witness or to the next segment was rejected: it cannot repair a segment with two damaged places if the other node is damaged between them.

## Test

`wal::salvager_ignores_a_frame_in_a_damaged_payload_behind_fetched_frames`, behind a plain and a packed frame.

The expected failure `wal::salvager_ignores_an_embedded_frame_if_the_last_fetched_header_is_damaged` shows that the remaining search returns the embedded frame.

## Cost

One more pass over a segment per damaged place.
