#!/usr/bin/env python3
"""Runs the ledger load on billions of rows with a fiftieth of their size in memory, and a crash.

Needs root, and the stopped node that the example `billions` of waybill-bench has filled:

  truncate -s 600G rows.img && mkfs.btrfs rows.img
  mount -o loop,discard=async,compress-force=zstd:1 rows.img /mnt
  waybill init --data-dir /mnt/node && chattr +C /mnt/node/wal
  waybill serve --data-dir /mnt/node --log-retention 256MiB &
  target/release/examples/billions 127.0.0.1:7400 --shipments 120000000
"""

import argparse
import signal
import subprocess
import time
from pathlib import Path

from local_nodes import Node, evict_page_cache, measure_seconds, print_result, run_ledger_load

EVENT_COUNT = 24
# The keys and column values of a shipment and its events.
SHIPMENT_BYTES = 93 + EVENT_COUNT * 50


def measure_load(node: Node, arguments: argparse.Namespace) -> None:
    options = f"--shipments {arguments.shipments} --mix recent --import-interval 0"
    options += f" --commit-rate {arguments.commit_rate} --read-rate {arguments.read_rate}"
    with run_ledger_load([node], *options.split(), "--warm-up", 20, "--duration", 30) as figures:
        pass
    info = node.get_info()
    sizes = {name: int(info[name]) for name in ("store_pinned_bytes", "store_max_run_count")}
    print_result("ledger load", **figures, **sizes, peak_mib=node.get_counters()["VmHWM"] // 1024)

    with run_ledger_load([node], *options.split(), "--duration", 30) as figures:
        time.sleep(10)
        node.stop(signal.SIGKILL)
        start_s = node.start()
    print_result("ledger load with a crash", start_s=start_s, **figures)


def count_rows(node: Node, table: str) -> int:
    _, snapshot_id = node.run_command("SNAPSHOT.OPEN")
    return int(node.run_command("DB.DIGESTRANGE", snapshot_id, table, "", "")[1])


def check_rows(node: Node, arguments: argparse.Namespace) -> None:
    options = f"--shipments {arguments.shipments} --check-count 100000 --connections 16"
    subprocess.run([arguments.generator, node.address, *options.split()], check=True)
    _, (depots,) = node.run_command("READ", "SCAN", "depots", "LIMIT", 1000)
    commit_count = sum(int(columns[1]) for _, _, columns in depots)
    expected = {
        "shipments": arguments.shipments,
        "events": EVENT_COUNT * arguments.shipments + commit_count,
    }
    counts: dict[str, int] = {}
    seconds = measure_seconds(lambda: counts.update((it, count_rows(node, it)) for it in expected))
    assert counts == expected, f"expected {expected}, got {counts}"
    print_result("all rows counted", seconds=seconds, commit_count=commit_count, **counts)


STEPS = {"load": measure_load, "check": check_rows}


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--shipments", type=int, required=True)
    parser.add_argument("--commit-rate", type=int, default=40_000)
    parser.add_argument("--read-rate", type=int, default=37_500)
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=list(STEPS))
    parser.add_argument("--cgroup", default="/sys/fs/cgroup/waybill")
    parser.add_argument("--generator", default="target/release/examples/billions")
    parser.add_argument("--port", type=int, default=7400)
    arguments = parser.parse_args()
    memory_bytes = arguments.shipments * SHIPMENT_BYTES // 50
    script = Path(__file__).with_name("limit-memory.sh")
    wrapper = [str(script), arguments.cgroup, str(memory_bytes)]
    options = ("--log-retention", "256MiB")
    with Node(arguments.directory, arguments.port, *options, wrapper=wrapper) as node:
        evict_page_cache(node.directory)
        start_s = node.start()
        sizes = {name: node.get_number(name) for name in ("store_file_bytes", "memory_limit_bytes")}
        print_result("cold start", seconds=start_s, cgroup_bytes=memory_bytes, **sizes)
        for step in arguments.steps:
            STEPS[step](node, arguments)
        node.stop()


if __name__ == "__main__":
    main()
