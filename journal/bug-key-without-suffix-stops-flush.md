# A key without a suffix stopped the flush of a debug build

**Found by** an independent tester (a model), whose random test had an index on short values and the empty row key.

**Symptom.** The flush thread panicked with an overflowing subtraction, and the node wrote no further checkpoint. A release build has no overflow checks, and at worst chose a larger filter.

**Cause.** The choice of the keys that a filter omits compares a key's suffix with the first one of its prefix. It never saw a key that equals its prefix, such as `SP1/`, and so
missed that this prefix had begun. It then took the first suffix of an earlier prefix, which can be the greater one.

**Fix.** The filter reports each new prefix, whatever the suffix.

**Test.** `key_without_a_suffix_begins_its_prefix`.
