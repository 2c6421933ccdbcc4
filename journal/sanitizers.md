# Which tool checks the unsafe code

The memtable and the row cache manage their own memory, and no automatic run checked it. Miri had passed once ([the overlay index](overlay-index.md)), but it needs a nightly toolchain.

| Option | Result |
|---|---|
| Miri | Exact, also for memory orderings. The tests keep their smaller sizes for it, but CI has only the stable toolchain |
| ThreadSanitizer on the stable toolchain | 24 reports in the memtable's three concurrent tests. The two that we read come from the standard library's `Once`, which is not instrumented, so its ordering is invisible. Rebuilding that library needs its source. Rejected: suppressions for those would hide the reader's whole path |
| AddressSanitizer on all tests of the store | No report, but 306 s on a busy machine, nearly all in models and crash tests that add no unsafe path |
| **AddressSanitizer on the memtable, the table files, the file system, the row cache and the parallel inserts** | No report. With a planted allocation that is 16 bytes short, the first concurrent test fails |

It does not see an overrun inside a huge page, since those are mapped directly. The same code runs on heap blocks while a memtable is small.
It also does not see a wrong memory ordering, and it omits the system calls in the server and the binary.
