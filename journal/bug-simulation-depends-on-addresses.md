# A simulation seed did not reproduce

**Symptom.** `failover` seed 2802000237 failed once in a sweep, and passed alone. The test of determinism compared five seeds, one at a time, and never differed.

**How it was found.** `--twice` runs each seed twice and compares the trace hashes and counters. In a sweep on five threads, 5 of about 190 seeds differed, among them that one.
On one thread, none of 14 pairs did. In one pair only a single hit of the row cache differed, which named the component.

**Wrong guesses.** Recovery starts threads for large logs and for over 1,024 table files, and they share the disk's step counter. Hash maps with random keys were the next suspect.
Neither had a part in these seeds.

**Cause.** The row cache's clock charged an entry by the cache lines that it spans, a number that it keeps anyway for prefetching. That depends on the entry's address modulo 64.
All caches of a process share one heap, so concurrent seeds moved each other's entries. A different eviction changes the number of reads, and with it the I/O step at which a planned crash occurs.

**Fix.** A set stores each entry's length in 8-byte words. The clock charges by that, and the prefetch derives the same lines from the address.
`eviction_does_not_depend_on_the_address_of_an_entry` tests it, and `seed_determines_trace` now runs seeds of all modes concurrently.
