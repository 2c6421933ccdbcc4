#!/usr/bin/env python3
"""Sends a disk one direct request at a time, and prints the kind of each that stalls.

A device that serves requests in order stalls all writers together, so only a lone writer shows
which request it was waiting for.
"""

import argparse
import mmap
import os
import tempfile
import time
from collections.abc import Callable

BLOCK_BYTES = 4096
BULK_BYTES = 256 << 10
STALL_S = 0.03


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="holds the file, which is removed afterwards")
    parser.add_argument("--rate", type=int, default=300, help="MB per second (default: 300)")
    parser.add_argument("--duration", type=int, default=80, help="seconds (default: 80)")
    options = parser.parse_args()
    buffer = mmap.mmap(-1, BULK_BYTES)  # O_DIRECT needs an aligned buffer.
    buffer.write(os.urandom(BULK_BYTES))
    block = memoryview(buffer)[:BLOCK_BYTES]
    with tempfile.NamedTemporaryFile(dir=options.directory) as file:
        descriptor = os.open(file.name, os.O_RDWR | os.O_DIRECT)
        total_bytes = options.rate * 10**6 * options.duration
        os.posix_fallocate(descriptor, 0, total_bytes)
        requests: dict[str, Callable[[int], object]] = {
            "append": lambda offset: os.pwrite(descriptor, buffer, offset),
            "overwrite": lambda _: os.pwrite(descriptor, block, 0),
            "sync": lambda _: os.fdatasync(descriptor),
        }
        start = time.monotonic()
        for offset in range(0, total_bytes, BULK_BYTES):
            time.sleep(max(0, start + offset / options.rate / 1e6 - time.monotonic()))
            for kind, send_request in requests.items():
                request_start = time.monotonic()
                send_request(offset)
                if (duration_s := time.monotonic() - request_start) > STALL_S:
                    print(f"{request_start - start:.1f} s: {kind} {duration_s * 1e3:.0f} ms")


if __name__ == "__main__":
    main()
