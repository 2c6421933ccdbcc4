#!/usr/bin/env python3
"""Prints what a local node and its machine consume, one line per interval, until the node exits."""

import argparse
import os
import shutil
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from node_counters import (
    BYTE_COUNTERS,
    Counters,
    read_info,
    read_machine_counters,
    read_thread_counters,
)


def read_counters(info: dict[str, str], directory: str) -> Counters:
    """Returns the counters whose rates are printed, in the units of their names."""
    machine, hertz = read_machine_counters(directory), os.sysconf("SC_CLK_TCK")
    threads = read_thread_counters(info["process_id"])
    return Counter(
        frames=int(info["applied_lsn"]),
        row_misses=int(info["row_cache_miss_count"]),
        **{f"{name}_mb": int(info[field]) / 1e6 for name, field in BYTE_COUNTERS.items()},
        disk_reads=machine["reads"],
        read_mb=machine["read"] / 1e6,
        written_mb=machine["written"] / 1e6,
        disk_queue=machine["request_seconds"],
        cores=(machine["ticks"] - machine["idle_ticks"]) / hertz,
        stolen_cores=machine["steal_ticks"] / hertz,
        **{name: micros / 1e6 for name, micros in threads.items() if name.startswith("cpu:")},
    )


def read_gauges(info: dict[str, str], directory: str) -> dict[str, object]:
    status = Path(f"/proc/{info['process_id']}/status").read_text()
    fields = dict(line.split(":", 1) for line in status.splitlines())
    return {
        "role": info["role"],
        "state": info["state"],
        "lag_ms": info["lag_ms"],
        "rss_mib": int(fields["VmRSS"].split()[0]) >> 10,
        "peak_rss_mib": int(fields["VmHWM"].split()[0]) >> 10,
        "row_cache_mib": int(info["row_cache_bytes"]) >> 20,
        "pinned_mib": int(info["store_pinned_bytes"]) >> 20,
        "memtable_mib": int(info["store_memtable_bytes"]) >> 20,
        "id_mib": int(info["commit_id_index_bytes"]) >> 20,
        "file_mb": int(info["store_file_bytes"]) // 10**6,
        "free_mb": shutil.disk_usage(directory).free // 10**6,
        "queued": info.get("queued_connection_count"),
        "runs": info["store_max_run_count"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="the node, as HOST:PORT")
    parser.add_argument("directory", help="its data directory")
    parser.add_argument("--interval", type=float, default=10, help="in seconds")
    options = parser.parse_args()
    previous = None
    while True:
        try:
            info = read_info(options.address)
            counters = read_counters(info, options.directory)
            fields = read_gauges(info, options.directory)
        except TimeoutError:
            print(time.strftime("%T"), "INFO timed out", flush=True)
            continue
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
