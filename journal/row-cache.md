# Row and prefix cache: design only, nothing built or measured

- Entry: one Arc<[u8]> with the query (key, or bounds + direction + limit within a prefix), its folded rows, a "complete" flag, the sequence of its last write and the sequence up to which it is validated. Scans need a `limit` parameter so that appended entries can be trimmed. Cache no absent rows (ids, new event keys).
- Table: 256-byte sets (lock, last write sequence, 12 tags and use counts in one prefetchable line), CLOCK per shard. A fill is refused if the set's write sequence is above the reader's view. Row entries hash by key, scan entries by prefix; per-table flags spare the writer both probes.
- Imports, cross-prefix range deletes and expiry: a bounded per-table list of bulk changes (range, or a Bloom filter of the staged prefixes), checked lazily on a hit. Stamping the whole table would empty the cache at every import; probing at the commit would stall apply.
- Way A: write_rows updates entries. Cheapest reads; an estimated 1 to 2 µs per commit on apply.
- Way B: flush_slot updates entries, oldest slot first; reads merge the layers newer than the entry. Entries must lie on memtable boundaries, because a memtable's operand is cumulative. TableView needs each layer's last sequence. No cost on apply.
- Memory: at a 4 GiB limit the block cache gets about 260 MB; worst-case reservations take the rest. Let the governor set capacity = 75% of the limit minus the recent peak of all other memory.
- Overload: ColdReader::operation_permits and blocking_read_permits queue without a deadline. Refuse READs (not prefetches) with TRYAGAIN under an adaptive concurrency limit.
- Tests: simulation/src/cached_reads.rs and check_cached_results in the store's tests use the result cache's API; make them repeat ordinary reads against the model. The checker's repeating reader fits as is. Three mutation patches need new targets.
