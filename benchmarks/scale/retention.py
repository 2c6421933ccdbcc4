#!/usr/bin/env python3
"""Inserts and expires rows at a steady rate on an empty primary; prints disk use and scan latency.

Rows come in groups of 10 under one prefix. Every scan's result is checked.

  rows          scattered prefixes, one DELETE per row
  queue         increasing prefixes, one DELETE per row
  small-ranges  scattered prefixes, one DELETERANGE per group
  large-ranges  increasing prefixes, one DELETERANGE per quarter of the live rows
  age           scattered prefixes, one TABLE.EXPIRE per hundredth of the live rows
"""

import argparse
import os
import random
import socket
import time

GROUP_ROW_COUNT = 10
COMMIT_GROUP_COUNT = 50
SCATTERED_MODES = ("rows", "small-ranges", "age")


class Connection:
    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)))
        self.replies = self.socket.makefile("rb")

    def run_command(self, *arguments):
        parts = [b"$%d\r\n%s\r\n" % (len(argument), argument) for argument in arguments]
        self.socket.sendall(b"*%d\r\n" % len(parts) + b"".join(parts))
        return self.read_reply()

    def read_reply(self):
        line = self.replies.readline()
        if line[:1] == b"*":
            return [self.read_reply() for _ in range(int(line[1:]))]
        if line[:1] == b"$":
            return self.replies.read(int(line[1:]) + 2)[:-2]
        if line[:1] != b":":
            raise RuntimeError(f"unexpected reply {line!r}")
        return int(line[1:])


class Workload:
    def __init__(self, connection, mode, live_group_count, value_bytes):
        self.connection, self.mode, self.live_group_count = connection, mode, live_group_count
        self.value_bytes = value_bytes
        self.live_groups = range(0)
        self.commit_lsns = []
        connection.run_command(b"TABLE.CREATE", b"rows", b"value", b"BYTES")

    def get_prefix(self, group):
        if self.mode in SCATTERED_MODES:
            group = group * 0x9E3779B97F4A7C15 % 2**64
        return b"%016x/" % group

    def list_keys(self, group):
        prefix = self.get_prefix(group)
        return [b"%s%d" % (prefix, index) for index in range(GROUP_ROW_COUNT)]

    def commit_groups(self):
        start, stop = self.live_groups.start, self.live_groups.stop + COMMIT_GROUP_COUNT
        operations = []
        for group in range(self.live_groups.stop, stop):
            for key in self.list_keys(group):
                operations += b"PUT", b"rows", key, b"1", b"value", os.urandom(self.value_bytes)
        expired = range(start, max(start, stop - self.live_group_count))
        if self.mode == "large-ranges":
            if len(expired) < self.live_group_count // 4:
                expired = range(start, start)
            else:
                bounds = self.get_prefix(expired.start), self.get_prefix(expired.stop)
                operations += b"DELETERANGE", b"rows", *bounds
        elif self.mode == "age":
            if len(expired) < self.live_group_count // 100:
                expired = range(start, start)
            else:
                # The rows of a commit with several frames have versions below its LSN.
                lsn = self.commit_lsns[expired.stop // COMMIT_GROUP_COUNT - 1] + 1
                self.connection.run_command(b"TABLE.EXPIRE", b"-", b"rows", b"BEFORE", b"%d" % lsn)
        elif self.mode == "small-ranges":
            for prefix in map(self.get_prefix, expired):
                operations += b"DELETERANGE", b"rows", prefix, prefix + b"\xff"
        else:
            for group in expired:
                for key in self.list_keys(group):
                    operations += b"DELETE", b"rows", key
        self.commit_lsns.append(self.connection.run_command(b"COMMIT", b"-", *operations))
        self.live_groups = range(expired.stop, stop)

    def measure_scan(self, is_prefix_scan):
        """Returns the milliseconds to scan a live group, or else the first rows of the table."""
        group = random.choice(self.live_groups) if is_prefix_scan else self.live_groups.start
        bounds = (b"PREFIX", self.get_prefix(group)) if is_prefix_scan else ()
        start_time = time.perf_counter()
        reply = self.connection.run_command(b"READ", b"SCAN", b"rows", *bounds, b"LIMIT", b"10")
        duration = time.perf_counter() - start_time
        keys = [row[0] for row in reply[1][0]]
        if not is_prefix_scan and self.mode in SCATTERED_MODES:
            group = int(keys[0][:16], 16) * pow(0x9E3779B97F4A7C15, -1, 2**64) % 2**64
        if group not in self.live_groups or keys != self.list_keys(group):
            raise RuntimeError(f"wrong scan result {keys} with live_groups={self.live_groups}")
        return duration * 1000


def format_latencies(name, latencies):
    latencies.sort()
    p50, p99 = (latencies[len(latencies) * percent // 100] for percent in (50, 99))
    return f"{name}_ms={p50:.2f}/{p99:.2f}"


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("address", help="the primary, as HOST:PORT")
    parser.add_argument("mode", choices=[*SCATTERED_MODES, "queue", "large-ranges"])
    parser.add_argument("--rate", type=int, default=40_000, help="rows per second")
    parser.add_argument("--live-rows", type=int, default=2_000_000)
    parser.add_argument("--value-bytes", type=int, default=180)
    parser.add_argument("--duration", type=int, default=600, help="in seconds")
    parser.add_argument("--interval", type=int, default=60, help="seconds per printed line")
    options = parser.parse_args()
    connection = Connection(options.address)
    live_group_count = options.live_rows // GROUP_ROW_COUNT
    workload = Workload(connection, options.mode, live_group_count, options.value_bytes)
    start_time = time.monotonic()
    for end_s in range(options.interval, options.duration + 1, options.interval):
        head_latencies, prefix_latencies, file_sizes = [], [], []
        while (elapsed_s := time.monotonic() - start_time) < end_s:
            due_s = workload.live_groups.stop * GROUP_ROW_COUNT / options.rate
            time.sleep(max(0, due_s - elapsed_s))
            workload.commit_groups()
            head_latencies.append(workload.measure_scan(is_prefix_scan=False))
            prefix_latencies.append(workload.measure_scan(is_prefix_scan=True))
            info = connection.run_command(b"INFO").decode()
            fields = dict(line.split(":", 1) for line in info.splitlines())
            file_sizes.append(int(fields["store_file_bytes"]) // 10**6)
        flushed_bytes = int(fields["store_flushed_bytes"])
        amplification = 1 + int(fields["store_compacted_bytes"]) / max(1, flushed_bytes)
        print(
            f"{end_s} s rows={workload.live_groups.stop * GROUP_ROW_COUNT}",
            f"file_mb={min(file_sizes)}..{max(file_sizes)} amplification={amplification:.1f}",
            format_latencies("head", head_latencies),
            format_latencies("prefix", prefix_latencies),
            flush=True,
        )


if __name__ == "__main__":
    main()
