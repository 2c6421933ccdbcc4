#!/usr/bin/env python3
"""Prints what a local node and its machine consume, one line per interval, until the node exits."""

import argparse
import collections
import os
import socket
import time
from pathlib import Path


def read_info(address):
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(b"*1\r\n$4\r\nINFO\r\n")
        reply = connection.makefile("rb")
        text = reply.read(int(reply.readline()[1:])).decode()
    return dict(line.split(":", 1) for line in text.splitlines())


def read_counters(info, device):
    """Returns the counters whose rates are printed, in the units of their names."""
    counters = collections.Counter(frames=int(info["applied_lsn"]))
    for name in ("log_written", "store_flushed", "store_compacted"):
        counters[f"{name.removeprefix('store_')}_mb"] = int(info[f"{name}_bytes"]) / 1e6
    disk = [int(field) for field in Path(f"/sys/block/{device}/stat").read_text().split()]
    counters.update(disk_reads=disk[0], read_mb=disk[2] / 1953, written_mb=disk[6] / 1953)
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    counters["cores"] = (sum(ticks) - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK")
    counters["stolen_cores"] = ticks[7] / os.sysconf("SC_CLK_TCK")
    for task in Path(f"/proc/{info['process_id']}/task").iterdir():
        try:
            name = (task / "comm").read_text().strip()
            counters[f"cpu:{name}"] += int((task / "schedstat").read_text().split()[0]) / 1e9
        except OSError:
            continue  # The thread has exited.
    return counters


def read_gauges(info):
    status = Path(f"/proc/{info['process_id']}/status").read_text()
    fields = dict(line.split(":", 1) for line in status.splitlines())
    return {
        "state": info["state"],
        "lag_ms": info["lag_ms"],
        "rss_mib": int(fields["VmRSS"].split()[0]) >> 10,
        "peak_rss_mib": int(fields["VmHWM"].split()[0]) >> 10,
        "file_mb": int(info["store_file_bytes"]) // 10**6,
        "runs": info["store_max_run_count"],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="the node, as HOST:PORT")
    parser.add_argument("device", help="the block device of its data, such as nvme0n1")
    parser.add_argument("--interval", type=float, default=10, help="in seconds")
    options = parser.parse_args()
    previous = None
    while True:
        try:
            info = read_info(options.address)
            counters, fields = read_counters(info, options.device), read_gauges(info)
        except OSError:
            return
        now = time.monotonic()
        if previous:
            for name, increase in (counters - previous[1]).items():
                rate = increase / (now - previous[0])
                if rate >= 0.03:
                    fields[name] = round(rate) if rate >= 10 else round(rate, 2)
            print(time.strftime("%T"), *(f"{k}={v}" for k, v in fields.items()), flush=True)
        previous = now, counters
        time.sleep(options.interval)


if __name__ == "__main__":
    main()
