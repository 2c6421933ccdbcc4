#!/usr/bin/env python3
"""Sends a disk the requests of a loaded cluster, and prints the latency of its syncs as CSV.

Three processes append groups to a log, sync it, and then overwrite and sync a witness block.
Five others write table files in large requests. All use direct I/O, at a fixed total rate.
A disk that stalls these writers delays the commits of any database by as much.
"""

import argparse
import itertools
import mmap
import os
import statistics
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

BLOCK_BYTES = 4096
FILE_BYTES = 64 << 20
GROUP_BYTES = 48 << 10
BULK_BYTES = 256 << 10
REQUEST_BYTES = [GROUP_BYTES] * 3 + [BULK_BYTES] * 5
GROUPS_PER_S = 600


def open_direct(path: Path) -> int:
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)


def list_extents(
    prefix: Path, request_bytes: int, file_count: int, is_removing: bool
) -> Iterator[tuple[int, int]]:
    """Yields the descriptor and offset of each request, cycling through `file_count` files."""
    for index in itertools.cycle(range(file_count)):
        path = prefix.with_suffix(f".{index}")
        if is_removing:
            path.unlink(missing_ok=True)
        descriptor = open_direct(path)
        os.posix_fallocate(descriptor, 0, FILE_BYTES)
        for offset in range(0, FILE_BYTES - request_bytes + 1, request_bytes):
            yield descriptor, offset
        os.fdatasync(descriptor)
        os.close(descriptor)


def run_writer(
    prefix: Path, request_bytes: int, start: float, options: argparse.Namespace
) -> list[tuple[float, float]]:
    """Returns the start and the duration in seconds of each request, with its syncs."""
    is_log = request_bytes == GROUP_BYTES
    log_rate = GROUP_BYTES * GROUPS_PER_S
    bulk_rate = (options.rate * 1e6 - log_rate * 3) / 5
    rate = log_rate if is_log else bulk_rate
    file_count = max(1, round(options.size * 1e9 * rate / (options.rate * 1e6) / FILE_BYTES))
    buffer = mmap.mmap(-1, request_bytes)  # O_DIRECT needs an aligned buffer.
    buffer.write(os.urandom(request_bytes))
    witness = open_direct(prefix)
    samples, due = [], start
    for descriptor, offset in list_extents(prefix, request_bytes, file_count, options.remove):
        time.sleep(max(0, due - time.monotonic()))
        request_start = time.monotonic()
        if request_start > start + options.duration:
            break
        os.pwrite(descriptor, buffer, offset)
        if is_log:
            os.fdatasync(descriptor)
            os.pwrite(witness, memoryview(buffer)[:BLOCK_BYTES], 0)
            os.fdatasync(witness)
        samples.append((request_start - start, time.monotonic() - request_start))
        due = max(due + request_bytes / rate, request_start - 0.1)
    return samples


def print_windows(results: list[list[tuple[float, float]]], options: argparse.Namespace) -> None:
    print("start_s,mb_per_s,group_p50_ms,group_p99_ms,group_max_ms")
    for start in range(0, options.duration, options.window):
        byte_count, durations_s = 0, []
        for request_bytes, samples in zip(REQUEST_BYTES, results, strict=True):
            window = [duration for at, duration in samples if start <= at < start + options.window]
            byte_count += request_bytes * len(window)
            durations_s += window if request_bytes == GROUP_BYTES else []
        percentiles = statistics.quantiles(durations_s, n=100)
        figures = (f"{s * 1e3:.1f}" for s in (percentiles[49], percentiles[98], max(durations_s)))
        print(start, round(byte_count / options.window / 1e6), *figures, sep=",")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="holds the files, which are removed afterwards")
    parser.add_argument("--rate", type=int, default=400, help="MB per second (default: 400)")
    parser.add_argument("--duration", type=int, default=60, help="seconds (default: 60)")
    parser.add_argument("--window", type=int, default=5, help="seconds per line (default: 5)")
    parser.add_argument(
        "--size", type=float, default=30, help="GB after which files are reused (default: 30)"
    )
    parser.add_argument(
        "--remove", action="store_true", help="replace old files instead of overwriting them"
    )
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        ProcessPoolExecutor(len(REQUEST_BYTES)) as executor,
    ):
        start = time.monotonic() + 0.5
        futures = [
            executor.submit(run_writer, Path(directory, str(index)), request_bytes, start, options)
            for index, request_bytes in enumerate(REQUEST_BYTES)
        ]
        print_windows([future.result() for future in futures], options)


if __name__ == "__main__":
    main()
