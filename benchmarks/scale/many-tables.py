#!/usr/bin/env python3
"""Commits rows of 1 kB to random tables of an empty primary; prints the rate and worst stall."""

import argparse
import os
import random
import time

from retention import Connection

COMMIT_ROW_COUNT = 200
VALUE_BYTES = 1000


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="the primary, as HOST:PORT")
    parser.add_argument("--tables", type=int, default=4000)
    parser.add_argument("--duration", type=float, default=20, help="in seconds")
    options = parser.parse_args()
    connection = Connection(options.address)
    tables = [b"table_%d" % index for index in range(options.tables)]
    for table in tables:
        connection.run_command(b"TABLE.CREATE", table, b"value", b"BYTES")
    latencies, start_time = [], time.monotonic()
    while (elapsed := time.monotonic() - start_time) < options.duration:
        operations = []
        for table in random.choices(tables, k=COMMIT_ROW_COUNT):
            operations += [b"PUT", table, os.urandom(16), b"1", b"value", os.urandom(VALUE_BYTES)]
        commit_time = time.monotonic()
        connection.run_command(b"COMMIT", b"-", *operations)
        latencies.append(time.monotonic() - commit_time)
    rate = len(latencies) * COMMIT_ROW_COUNT * VALUE_BYTES / elapsed
    print(f"{rate / 1e6:.0f} MB/s; the slowest commit took {max(latencies):.2f} s")


if __name__ == "__main__":
    main()
