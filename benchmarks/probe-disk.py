#!/usr/bin/env python3
"""Appends to one file at a fixed rate with direct I/O, and prints the disk's stalls as CSV.

After each append, it also overwrites one block of another file and syncs it, as a log does.
A disk that stalls this one writer delays the syncs of any database by as much.
"""

import argparse
import mmap
import os
import statistics
import tempfile
import time

WRITE_BYTES = 1 << 20
BLOCK_BYTES = 4096
WINDOW_S = 5
STALL_S = 0.005


def time_writes(
    descriptors: list[int], write_count: int, interval_s: float
) -> list[tuple[float, float]]:
    """Returns the durations of `write_count` appends, `interval_s` apart, and of the syncs."""
    block = mmap.mmap(-1, WRITE_BYTES)  # O_DIRECT needs an aligned buffer.
    block.write(os.urandom(WRITE_BYTES))
    durations_s, window_start = [], time.monotonic()
    for index in range(write_count):
        time.sleep(max(0, window_start + index * interval_s - time.monotonic()))
        start = time.monotonic()
        os.write(descriptors[0], block)
        sync_start = time.monotonic()
        os.pwrite(descriptors[1], memoryview(block)[:BLOCK_BYTES], 0)
        os.fdatasync(descriptors[1])
        durations_s.append((sync_start - start, time.monotonic() - sync_start))
    return durations_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="holds the files, which are removed afterwards")
    parser.add_argument("--rate", type=int, default=250, help="MiB per second (default: 250)")
    parser.add_argument("--size", type=int, default=20, help="GiB in total (default: 20)")
    options = parser.parse_args()
    print("start_gib,stalls_per_s,append_median_ms,append_max_ms,sync_median_ms,sync_max_ms")
    with (
        tempfile.NamedTemporaryFile(dir=options.directory) as file,
        tempfile.NamedTemporaryFile(dir=options.directory) as synced_file,
    ):
        paths = (file.name, synced_file.name)
        descriptors = [os.open(path, os.O_WRONLY | os.O_DIRECT) for path in paths]
        while (written_gib := os.fstat(descriptors[0]).st_size / 2**30) < options.size:
            pairs = time_writes(descriptors, options.rate * WINDOW_S, 1 / options.rate)
            stall_rate = sum(max(pair) > STALL_S for pair in pairs) / WINDOW_S
            figures = (
                f"{summarize(durations_s) * 1e3:.2f}"
                for durations_s in zip(*pairs, strict=True)
                for summarize in (statistics.median, max)
            )
            print(f"{written_gib:.1f}", stall_rate, *figures, sep=",", flush=True)


if __name__ == "__main__":
    main()
