#!/usr/bin/env python3
"""Appends to one file at a fixed rate with direct I/O, and prints the disk's stalls as CSV.

A disk that stalls this one writer delays the syncs of any database by as much.
"""

import argparse
import mmap
import os
import tempfile
import time

WRITE_BYTES = 1 << 20
WINDOW_S = 5
STALL_S = 0.005


def time_writes(descriptor: int, write_count: int, interval_s: float) -> list[float]:
    """Returns the duration of each of `write_count` appends that start `interval_s` apart."""
    block = mmap.mmap(-1, WRITE_BYTES)  # O_DIRECT needs an aligned buffer.
    block.write(os.urandom(WRITE_BYTES))
    durations_s, window_start = [], time.monotonic()
    for index in range(write_count):
        time.sleep(max(0, window_start + index * interval_s - time.monotonic()))
        start = time.monotonic()
        os.write(descriptor, block)
        durations_s.append(time.monotonic() - start)
    return durations_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="holds the file, which is removed afterwards")
    parser.add_argument("--rate", type=int, default=250, help="MiB per second (default: 250)")
    parser.add_argument("--size", type=int, default=20, help="GiB in total (default: 20)")
    options = parser.parse_args()
    print("start_gib,stalls_per_s,max_ms")
    with tempfile.NamedTemporaryFile(dir=options.directory) as file:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT)
        while (written_gib := os.fstat(descriptor).st_size / 2**30) < options.size:
            durations_s = time_writes(descriptor, options.rate * WINDOW_S, 1 / options.rate)
            stall_rate = sum(duration > STALL_S for duration in durations_s) / WINDOW_S
            print(f"{written_gib:.1f},{stall_rate},{max(durations_s) * 1e3:.1f}", flush=True)


if __name__ == "__main__":
    main()
