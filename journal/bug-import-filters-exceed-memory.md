# The key filters of open imports exceeded the memory limit

**Found by** an independent tester (a model).

**Symptom.** 300 open imports with one empty row in each of 400 tables took 1,231 MiB at a limit of 512 MiB.

**Cause.** Each pair of an import and a table had a filter of at least 8 KiB for the row cache, and the budget applied to each filter alone.

**Fix.** All staged filters share one budget. A table without a filter loses its cached rows at the commit, unless its staged rows are few and are copied.

That left 332 MiB, because each pair also has a memtable, and later a file. The stated limits allowed two million pairs. They are now limited to 131,072, which took 373 MiB.

**Tests.** `caches::key_filters_of_all_stagings_share_one_budget` in `crates/store/tests`, and `imports::tables_of_all_open_imports_are_limited` in `crates/engine/tests`.

**Cost.** A part beyond the new limit gets `TRYAGAIN`. It still allows 32 imports into all 4,096 tables, or 512 into 256.
