# The scrub read neither the manifest, `node` nor the witness

**Found by:** An independent tester (a model).

## Symptom

A flipped bit in `store/manifest` or `node`, or a zeroed witness lane that a fast disk never uses, showed only as exit status 3 at the next start.

## Cause

A pass covered only segments and table files.

## Fix

The node holds all three in memory, so it writes them again instead of reporting them. `node` is checked with its existence, and the others at the end of each pass.

The witness is rewritten in place, which needs no free space and no pause of the other lanes. It gets the last value whose write has begun. The last published value would be wrong: a free lane can hold a higher one that waits for an earlier write, and is acknowledged afterwards.

The first version verified only checksums. Another tester (a model) showed that it missed earlier valid contents, as after a lost write, and a witness of the wrong length. The files are compared with memory, and a witness that is unusable after the rewrite is reported. Waiting for the manifest's lock deadlocked the simulation, which runs the scrub inside a flush, so a pass skips a manifest that is being replaced.

## Test

`engine::scrub_rewrites_a_manifest_or_witness_with_earlier_contents`, `engine::scrub_reports_a_witness_of_the_wrong_length`, `engine::scrub_rewrites_a_damaged_manifest_or_witness`, `process::running_node_rewrites_its_damaged_node_file`.

## Cost

Commits wait for up to eight syncs when the witness is rewritten.
