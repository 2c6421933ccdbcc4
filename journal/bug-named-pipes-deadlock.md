# Export and import deadlocked over named pipes

An independent tester (a model) found it. With two tables and two pipes, both commands waited without output.

## Cause

The import opened all inputs first, and the export opens its second pipe only after it has filled the first. The export also
kept each pipe open until its end, so opening them lazily was not enough.

## Fix

The import opens each named pipe on its own thread, and the export closes each output when it is complete.

## Test

`transfer::outputs::several_tables_are_copied_through_named_pipes`.

## Mistakes in the first fix

An independent tester (a model) found that opening a pipe at its first read deadlocks with a writer that first opens all
pipes (`import_accepts_a_writer_that_first_opens_all_named_pipes`).
