# `restore --time` panicked after the year 9999

An independent tester (a model) found it. `--time 9999-12-31T23:59:59-05:00` aborted the process.

## Cause

The refusal formats the time in UTC, which fails for the year 10000.

## Fix

The formatted time is clamped. That also covers times from object names.

## Test

`backup::restore_to_time_stops_before_first_later_commit`.
