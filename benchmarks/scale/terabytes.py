#!/usr/bin/env python3
"""Measures a node that has terabytes of sparse table files, and checks its answers.

Build the generator first: cargo build --release -p waybill-store --example terabytes
"""

import argparse
import os
import random
import signal
import subprocess
from pathlib import Path

from local_nodes import (
    Node,
    evict_page_cache,
    measure_seconds,
    print_result,
    run_ledger_load,
    run_tool,
    summarize_ms,
)

RUN_COUNT = 20
LOAD_OPTIONS = "--shipments 200000 --commit-rate 40000 --read-rate 80000 --import-interval 0"


def create_database(node: Node, generator: str, file_count: int) -> None:
    run_tool("init", "--data-dir", node.directory)
    node.start()
    node.run_command("TABLE.CREATE", "blobs", "data", "BYTES")
    node.run_command("TABLE.CREATE", "marks", "data", "BYTES")
    for _ in range(RUN_COUNT):
        commit_row(node)
    node.run_command("DB.CHECKPOINT")
    node.stop()
    options = ["--file-count", str(file_count), "--run-count", str(RUN_COUNT)]
    subprocess.run([generator, node.directory / "store", *options], check=True)
    subprocess.run(["sync", "--file-system", node.directory], check=True)


def commit_row(node: Node) -> None:
    node.run_command("COMMIT", "-", "PUT", "marks", "key", 1, "data", "value")


def check_row(node: Node, file_count: int, expiry_lsn: int = 0, row_index: int = 0) -> None:
    version = random.randint(1, RUN_COUNT)
    key = b"%03d-%06d/%d" % (version, random.randrange(file_count // RUN_COUNT), row_index)
    _, (row,) = node.run_command("READ", "GET", "blobs", key)
    value = bytes(16_666_667) if row_index else key
    assert row == (None if version < expiry_lsn else [key, version, [b"data", value]]), key


def measure_checkpoint(node: Node) -> float:
    commit_row(node)
    return measure_seconds(lambda: node.run_command("DB.CHECKPOINT"))


def measure_node(node: Node, file_count: int) -> None:
    start_s = node.start() + measure_seconds(lambda: check_row(node, file_count))
    print_result("cold start", seconds=start_s, file_bytes=node.get_number("store_file_bytes"))
    durations_s = [measure_seconds(lambda: check_row(node, file_count)) for _ in range(2000)]
    print_result("first reads of rows", ms=summarize_ms(durations_s))
    for row_index in range(1, 7):
        check_row(node, file_count, row_index=row_index)
    first_s, *later_s = (measure_checkpoint(node) for _ in range(21))
    print_result("checkpoints", first_ms=first_s * 1000, later_ms=summarize_ms(later_s))

    with run_ledger_load([node], *LOAD_OPTIONS.split(), "--duration", 10) as figures:
        pass
    print_result("ledger load", **figures, resident_mib=node.get_counters()["VmRSS"] // 1024)
    node.stop(signal.SIGKILL)
    print_result("start after a crash", seconds=node.start())

    expiry_lsn, store = RUN_COUNT // 2 + 1, node.directory / "store"
    with run_ledger_load([node], *LOAD_OPTIONS.split(), "--duration", 15) as figures:
        command = ("TABLE.EXPIRE", "-", "blobs", "BEFORE", expiry_lsn)
        expiry_s = measure_seconds(lambda: node.run_command(*command))
        node.run_command("DB.CHECKPOINT")
    removed_count = file_count - len(os.listdir(store))
    print_result("expiry of half", ms=expiry_s * 1000, removed_count=removed_count, **figures)
    durations_s = [
        measure_seconds(lambda: check_row(node, file_count, expiry_lsn)) for _ in range(2000)
    ]
    info = node.get_info()
    assert info["damaged_file_count"] == "0"
    print_result("reads after the expiry", ms=summarize_ms(durations_s), health=info["health"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new; needs 45 kB per file")
    parser.add_argument("--file-count", type=int, default=200_000, help="of 100 MB each")
    parser.add_argument("--generator", default="target/release/examples/terabytes")
    parser.add_argument("--drop-caches", action="store_true", help="also all inodes; needs root")
    parser.add_argument("--port", type=int, default=7400)
    arguments = parser.parse_args()
    with Node(arguments.directory, arguments.port, "--memory-limit", "8GiB") as node:
        create_database(node, arguments.generator, arguments.file_count)
        evict_page_cache(node.directory)
        if arguments.drop_caches:
            Path("/proc/sys/vm/drop_caches").write_text("3")
        measure_node(node, arguments.file_count)


if __name__ == "__main__":
    main()
