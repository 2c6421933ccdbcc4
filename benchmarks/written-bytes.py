#!/usr/bin/env python3
"""Runs `waybill bench`, and prints the bytes that each node writes per measured commit, by purpose.

usage: GENERATOR=benchmarks/written-bytes.py benchmarks/ledger-load.sh [BENCH_OPTION ...]
  PRINT_WINDOWS  if set, also prints each window's commit latency and the MB/s of all nodes

A node's bytes are those that its threads pass to the kernel. The device's figures include the file
system's metadata and all other processes, and are absent on tmpfs.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PURPOSE_BY_THREAD = {
    "write": "log",
    "witness": "witness",
    "maintain": "zeros",
    "flush": "flush",
    "compact": "merge",
}
SECTOR_BYTES = 512


@dataclass
class Sample:
    time: float
    node_bytes: list[Counter[str]]
    device_fields: list[int]
    cpu_ticks: list[int]


def read_node_bytes(pid: str) -> Counter[str]:
    written_bytes: Counter[str] = Counter()
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        try:
            purpose = PURPOSE_BY_THREAD.get((thread / "comm").read_text().strip())
            if purpose:
                written_bytes[purpose] += int((thread / "io").read_text().split()[3])
        except (FileNotFoundError, ProcessLookupError):
            continue
    return written_bytes


def take_sample() -> Sample:
    device = os.stat(tempfile.gettempdir()).st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return Sample(
        time.monotonic(),
        [read_node_bytes(pid) for pid in os.environ["NODE_PIDS"].split()],
        [int(field) for field in path.read_text().split()] if path.exists() else [],
        [int(field) for field in Path("/proc/stat").read_text().split()[1:9]],
    )


def subtract_fields(first: list[int], last: list[int]) -> list[int]:
    return [after - before for before, after in zip(first, last, strict=True)]


def print_bytes(first: Sample, last: Sample, commit_rate: int) -> None:
    seconds = last.time - first.time
    commit_count = commit_rate * seconds
    nodes = [after - before for before, after in zip(first.node_bytes, last.node_bytes, strict=True)]
    terms = [
        f"{purpose} " + "/".join(f"{node[purpose] / commit_count:.0f}" for node in nodes)
        for purpose in PURPOSE_BY_THREAD.values()
    ]
    print(f"bytes {sum(node.total() for node in nodes) / commit_count:.0f}:", *terms)
    ticks = subtract_fields(first.cpu_ticks, last.cpu_ticks)
    figures = [f"steal {100 * ticks[7] / sum(ticks):.1f}%"]
    if fields := subtract_fields(first.device_fields, last.device_fields):
        written_bytes = fields[6] * SECTOR_BYTES
        figures += [
            f"device {written_bytes / commit_count:.0f} B/commit",
            f"{written_bytes / seconds / 1e6:.0f} MB/s",
            f"{fields[4] / seconds:.0f} writes/s",
            f"discards {fields[13] * SECTOR_BYTES / seconds / 1e6:.0f} MB/s",
        ]
    print(*figures, sep=", ")


def print_window(first: Sample, last: Sample, window: dict[str, Any]) -> None:
    written_bytes = sum(last.node_bytes, Counter[str]()) - sum(first.node_bytes, Counter[str]())
    megabyte_seconds = 1e6 * (last.time - first.time)
    print(
        "{p50:.0f}/{p99:.0f}/{max:.0f}".format(**window["commits"]["latency_ms"]),
        *(f"{written_bytes[purpose] / megabyte_seconds:.0f}" for purpose in PURPOSE_BY_THREAD.values()),
    )


def main() -> int:
    waybill = os.environ.get("WAYBILL", "target/release/waybill")
    command = [waybill, "bench", "--json", *sys.argv[1:]]
    windows: list[dict[str, Any]] = []
    samples: list[Sample] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        for line in bench.stdout or []:
            record = json.loads(line) if line.startswith("{") else {"type": "message"}
            if line.startswith("measuring") or record["type"] == "window":
                samples.append(take_sample())
            if record["type"] == "window":
                windows.append(record)
                if "PRINT_WINDOWS" in os.environ:
                    print_window(samples[-2], samples[-1], record)
            elif record["type"] == "message":
                print(line, end="", file=sys.stderr)
            elif record["type"] == "summary":
                commits = record["commits"]
                print(
                    f"{record['verdict']}: {commits['rate']} commits/s,",
                    "p50 {p50:.1f} p99 {p99:.1f} max {max:.0f};".format(**commits["latency_ms"]),
                    f"read p99 {record['reads']['latency_ms']['p99']:.1f};",
                    f"lag {record['lag_ms']['max']:.0f}; window p99",
                    *(f"{window['commits']['latency_ms']['p99']:.1f}" for window in windows),
                )
                print_bytes(samples[0], samples[-1], commits["rate"])
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
