#!/usr/bin/env python3
"""Compares a cold `verify`, export and restore with the sequential rates of the disk.

Rates are in MB of table files per second. The export is discarded, so only the node uses the disk.
The repository is in --repository-parent, which stands for a link that is faster than the disk.
"""

import argparse
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from local_nodes import (
    Node,
    evict_page_cache,
    measure_seconds,
    print_result,
    run_ledger_load,
    run_tool,
)


def transfer_files(paths: list[Path], *options: str) -> None:
    """Runs `dd` on four files at a time. `{}` in an option stands for the file's name."""

    def transfer_file(path: Path) -> None:
        arguments = [option.format(path.name) for option in options]
        subprocess.run(["dd", f"if={path}", "bs=4M", "status=none", *arguments], check=True)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(transfer_file, paths))


def measure_rates(node: Node, repository: Path, arguments: argparse.Namespace) -> None:
    store, copy = node.directory / "store", arguments.directory / "copy"
    options = f"--shipments {arguments.shipments} --rows {arguments.rows} --import-interval 0"
    with run_ledger_load([node], *options.split(), "--read-rate", 0, "--duration", 1):
        pass
    node.settle_files()
    run_tool("backup", "--address", node.address, "--repository", repository)
    table_bytes, rates = node.get_number("store_file_bytes"), {}

    def measure_rate(name: str, action: Callable[[], object]) -> None:
        evict_page_cache(store)
        rates[name] = round(table_bytes / 1e6 / measure_seconds(action))
        shutil.rmtree(copy, ignore_errors=True)

    def write_copy() -> None:
        copy.mkdir()
        options = (f"of={copy}/{{}}", "oflag=direct", "conv=fdatasync")
        transfer_files(list(repository.glob("tables/*")), *options)

    paths, address = list(store.glob("*.sst")), ("--address", node.address)
    measure_rate("dd_read", lambda: transfer_files(paths, "iflag=direct", "of=/dev/null"))
    measure_rate("verify", lambda: run_tool("verify", *address))
    for count in arguments.connections:
        export = partial(run_tool, "export", *address, "--connections", count, "shipments")
        measure_rate(f"export_{count}", export)
    measure_rate("dd_write", write_copy)
    measure_rate(
        "restore", lambda: run_tool("restore", "--repository", repository, "--data-dir", copy)
    )
    print_result("cold rates", table_bytes=table_bytes, **rates)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new; removed at the end")
    parser.add_argument("--shipments", type=int, default=10_000_000)
    parser.add_argument("--rows", choices=["fixed", "varied"], default="fixed")
    parser.add_argument("--connections", type=int, nargs="+", default=[8, 16], help="of an export")
    parser.add_argument("--repository-parent", default="/dev/shm")
    parser.add_argument("--port", type=int, default=7400)
    arguments = parser.parse_args()
    arguments.directory.mkdir()
    options = ("--memory-limit", "2GiB", "--log-retention", "64MiB")
    with (
        tempfile.TemporaryDirectory(dir=arguments.repository_parent) as repository,
        Node(arguments.directory / "node", arguments.port, *options) as node,
    ):
        run_tool("init", "--data-dir", node.directory)
        node.start()
        measure_rates(node, Path(repository), arguments)
    shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
