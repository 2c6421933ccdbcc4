#!/usr/bin/env python3
"""Runs `waybill bench`, and prints what each node spent per operation in the measured period.

usage: GENERATOR=benchmarks/measure-costs.py benchmarks/ledger-load.sh [BENCH_OPTION ...]
  BENCH_BINARY  the generator, which may be newer than the nodes (default: target/release/waybill)

A node's operations are the reads that it serves or, if it serves none, the commits.
"""

import json
import os
import socket
import subprocess
import sys
from collections import Counter
from contextlib import suppress
from pathlib import Path

Counters = dict[str, float]
BYTE_COUNTERS: dict[str, str] = {
    "log": "log_written_bytes",
    "flushed": "store_flushed_bytes",
    "compacted": "store_compacted_bytes",
}


def read_counters(pid: str, address: str) -> Counters:
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(b"*1\r\n$4\r\nINFO\r\n")
        stream = connection.makefile("rb")
        lines = stream.read(int(stream.readline()[1:])).decode().splitlines()
    lines += Path(f"/proc/{pid}/io").read_text().splitlines()
    fields = dict(line.split(":", 1) for line in lines if ":" in line)
    names = BYTE_COUNTERS | {"device": "write_bytes", "read": "read_bytes"}
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    cpu_micros = sum(map(int, ticks)) * 1e6 / os.sysconf("SC_CLK_TCK")
    counters = {name: int(fields[field]) for name, field in names.items()} | {"cpu": cpu_micros}
    return Counter(counters | read_thread_counters(pid))


def read_thread_counters(pid: str) -> Counters:
    """Returns the CPU microseconds and the context switches of the threads, summed by name."""
    counters: Counters = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            name = (task / "comm").read_text().strip()
            cpu_nanos, _, switch_count = map(int, (task / "schedstat").read_text().split())
            counters[f"cpu:{name}"] += cpu_nanos / 1000
            counters[f"switches:{name}"] += switch_count
    return counters


def describe_threads(spent: Counters, operation_count: float) -> str:
    costs = {name: total / operation_count for name, total in sorted(spent.items())}
    names = [name[4:] for name, cost in costs.items() if name.startswith("cpu:") and cost >= 0.05]
    parts = (
        f"{name} {costs[f'cpu:{name}']:.2f} ({costs[f'switches:{name}']:.3f})" for name in names
    )
    return f"  us (context switches) by thread: {', '.join(parts)}"


def describe_period(record: dict) -> str:
    template = "{rate} {kind}/s, p50 {p50:.2f} p99 {p99:.2f} max {max:.1f} ms"
    parts = [
        template.format(kind=kind, rate=record[kind]["rate"], **record[kind]["latency_ms"])
        for kind in ("commits", "reads")
    ]
    return "; ".join([*parts, f"lag {record['lag_ms']['max']:.0f} ms"])


def print_costs(summary: dict, first: list[Counters], last: list[Counters]) -> None:
    commit_count = summary["commits"]["rate"] * summary["end_s"]
    reads_per_node = summary["reads"]["rate"] * summary["end_s"] / max(1, len(first) - 1)
    total_bytes = 0.0
    for index, (before, after) in enumerate(zip(first, last, strict=True)):
        spent = {name: after[name] - before[name] for name in after}
        is_reader = reads_per_node > 0 and (index > 0 or len(first) == 1)
        unit, count = ("read", reads_per_node) if is_reader else ("commit", commit_count)
        if count == 0:
            continue
        line = f"node {index}: per {unit} {spent['cpu'] / count:.1f} us of CPU"
        line += f", {spent['read'] / count:.0f} bytes from disk"
        if commit_count:
            sizes = (
                f"{name} {spent[name] / commit_count:.0f}" for name in [*BYTE_COUNTERS, "device"]
            )
            line += f"; bytes written per commit: {', '.join(sizes)}"
            total_bytes += sum(spent[name] for name in BYTE_COUNTERS) / commit_count
        print(line, describe_threads(spent, count), sep="\n")
    print(f"{summary['verdict']}: {describe_period(summary)}; {total_bytes:.0f} bytes per commit")


def main() -> int:
    pids, addresses = os.environ["NODE_PIDS"].split(), os.environ["NODE_ADDRESSES"].split()
    binary = os.environ.get("BENCH_BINARY", "target/release/waybill")
    command = [binary, "bench", "--json", *sys.argv[1:]]
    generator = subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    samples: list[list[Counters]] = []
    for line in generator.stdout:
        record = json.loads(line) if line.startswith("{") else {"type": "message"}
        if record["type"] == "window" or line.startswith("measuring"):
            samples.append(list(map(read_counters, pids, addresses)))
        if record["type"] == "window":
            print(
                f"{record['end_s']} s: {describe_period(record)}",
                *record["violations"],
                sep="; ",
                flush=True,
            )
        elif record["type"] == "summary":
            for kind in ("errors", "wrong_answers"):
                if record[kind]["count"]:
                    print(f"{kind}: {record[kind]}")
            print_costs(record, samples[-1 - record["window_count"]], samples[-1])
        else:
            print(line, end="", flush=True)
    return generator.wait()


if __name__ == "__main__":
    sys.exit(main())
