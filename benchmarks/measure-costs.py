#!/usr/bin/env python3
"""Runs `waybill bench`, and prints what each node spent per operation in the measured period.

usage: GENERATOR=benchmarks/measure-costs.py benchmarks/ledger-load.sh [BENCH_OPTION ...]
  BENCH_BINARY  the generator, which may be newer than the nodes (default: $WAYBILL)
  VERDICT       if set, only the verdict is printed, after this label
  STAGES        if set, the stages of typical commits follow the verdict. So do those of the slowest
                1% and of the slowest sample, each from the window in which that was worst
  BYTES         if set, the bytes that each node writes per commit follow, by purpose. With
                "windows", so do each window's p50/p99/max and the MB/s of all nodes by purpose

A node's operations are the reads that it serves or, if it serves none, the commits.
The verdict has the times in ms, and these figures:
  p99       of the worst window
  disk      what the device of the primary's directory has written, for all processes
  B/commit  what all nodes have written to disks, then their logs and tables alone (also on tmpfs)
  us/commit CPU time of the primary, then of each follower without the threads that serve reads
  us/read   the CPU time of those threads
"""

import json
import os
import re
import subprocess
import sys
from collections import Counter
from contextlib import suppress
from typing import Any

from node_counters import (
    BYTE_COUNTERS,
    Counters,
    read_info,
    read_machine_counters,
    read_node_counters,
)

Record = dict[str, Any]
READ_THREAD_COUNTERS = ("cpu:io", "cpu:disk-read", "cpu:read-ring")
COUNTER_BY_PURPOSE = {
    "log": "log",
    "witness": "written:witness",
    "zeros": "written:maintain",
    "flush": "written:flush",
    "merge": "written:compact",
}


def describe_threads(spent: Counters, operation_count: float) -> str:
    costs = {name: total / operation_count for name, total in sorted(spent.items())}
    names = [name[4:] for name, cost in costs.items() if name.startswith("cpu:") and cost >= 0.05]
    parts = (
        f"{name} {costs[f'cpu:{name}']:.2f} ({costs[f'switches:{name}']:.3f})" for name in names
    )
    return f"  us (context switches) by thread: {', '.join(parts)}"


def describe_period(record: Record) -> str:
    template = "{rate} {kind}/s, p50 {p50:.2f} p99 {p99:.2f} max {max:.1f} ms"
    parts = [
        template.format(kind=kind, rate=record[kind]["rate"], **record[kind]["latency_ms"])
        for kind in ("commits", "reads")
    ]
    return "; ".join([*parts, f"lag {record['lag_ms']['max']:.0f} ms"])


def print_costs(summary: Record, nodes: list[Counters]) -> None:
    commit_count = summary["commits"]["rate"] * summary["end_s"]
    reads_per_node = summary["reads"]["rate"] * summary["end_s"] / max(1, len(nodes) - 1)
    for index, spent in enumerate(nodes):
        is_reader = reads_per_node > 0 and (index > 0 or len(nodes) == 1)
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
        print(line, describe_threads(spent, count), sep="\n")


def describe_outcome(summary: Record, windows: list[Record]) -> str:
    commit_p99, read_p99 = (
        max(window[kind]["latency_ms"]["p99"] for window in windows)
        for kind in ("commits", "reads")
    )
    latency = summary["commits"]["latency_ms"]
    verdict = {"pass": "PASS", "missed_limits": "FAIL", "wrong_answers": "WRONG ANSWERS"}
    passed_count = summary["window_count"] - summary["failed_window_count"]
    text = (
        f"{verdict[summary['verdict']]} {summary['commits']['rate'] / 1000:.0f}k/s"
        f" windows {passed_count}/{summary['window_count']}"
        f" p50 {latency['p50']:.2f} p99 {commit_p99:.1f} max {latency['max']:.0f}"
        f" read-p99 {read_p99:.1f} lag {summary['lag_ms']['max']:.0f}"
    )
    for kind in ("errors", "wrong_answers"):
        if summary[kind]["count"]:
            text += f" {kind} {summary[kind]['count']} ({summary[kind]['first'][:100]})"
    return text


def describe_costs(summary: Record, machine: Counters, nodes: list[Counters]) -> str:
    seconds = machine["seconds"]
    parts = [
        f"steal {100 * machine['steal_ticks'] / machine['ticks']:.1f}%",
        f"disk {machine['written'] / seconds / 1e6:.0f}MB/s {machine['writes'] / seconds:.0f}w/s",
    ]
    read_micros = [sum(spent[name] for name in READ_THREAD_COUNTERS) for spent in nodes]
    if commit_count := summary["commits"]["rate"] * seconds:
        device_bytes = sum(spent["device"] for spent in nodes)
        payload_bytes = sum(spent[name] for spent in nodes for name in BYTE_COUNTERS)
        parts.append(
            f"B/commit {device_bytes / commit_count:.0f} ({payload_bytes / commit_count:.0f})"
        )
        follower_costs = (
            f"{(spent['cpu'] - micros) / commit_count:.1f}"
            for spent, micros in zip(nodes[1:], read_micros[1:], strict=True)
        )
        parts.append(f"us/commit {nodes[0]['cpu'] / commit_count:.1f} {','.join(follower_costs)}")
    if (read_count := summary["reads"]["rate"] * seconds) and len(nodes) > 1:
        parts.append(f"us/read {sum(read_micros[1:]) / read_count:.1f}")
    return " ".join(parts)


def read_stages() -> dict[str, str]:
    """Returns the `INFO` of the first node that has sampled commits."""
    for address in os.environ["NODE_ADDRESSES"].split():
        with suppress(OSError):
            if (info := read_info(address)).get("commit_stages_typical"):
                return info
    return {}


def print_stages(windows: list[Record]) -> None:
    def sort_windows(figure: str) -> list[Record]:
        return sorted(windows, key=lambda window: window["commits"]["latency_ms"][figure])

    for name, window, digit_count in (
        ("typical", sort_windows("p50")[len(windows) // 2], 2),
        ("tail", sort_windows("p99")[-1], 1),
        ("slowest", sort_windows("max")[-1], 0),
    ):
        figures = re.findall(r"(\w+)_(\w+)=(\d+)", window["info"].get(f"commit_stages_{name}", ""))
        times = {stage: int(value) / 1000 for stage, unit, value in figures if unit == "us"}
        words = [
            f"{stage} {millis:.{digit_count}f}"
            for stage, millis in times.items()
            if round(millis, digit_count) and millis > sum(times.values()) / 50
        ]
        shares = [
            f"{work} {value}%"
            for work, unit, value in figures
            if unit == "percent" and int(value) >= 20
        ]
        print(f" {name} {sum(times.values()):.{digit_count}f}:", *words, "|", *shares)


def print_bytes(commit_count: float, nodes: list[Counters]) -> None:
    terms = (
        f"{purpose} " + "/".join(f"{spent[name] / commit_count:.0f}" for spent in nodes)
        for purpose, name in COUNTER_BY_PURPOSE.items()
    )
    print(" bytes:", *terms)


def print_window_rates(windows: list[Record], samples: list[list[Counters]]) -> None:
    for window, before, after in zip(windows, samples, samples[1:], strict=False):
        machine, *nodes = map(subtract_counters, after, before)
        totals = (sum(spent[name] for spent in nodes) for name in COUNTER_BY_PURPOSE.values())
        print(
            " {p50:.0f}/{p99:.1f}/{max:.0f}".format(**window["commits"]["latency_ms"]),
            *(f"{total / machine['seconds'] / 1e6:.0f}" for total in totals),
        )


def subtract_counters(after: Counters, before: Counters) -> Counters:
    return Counter({name: after[name] - before[name] for name in after})


def update_counters(nodes: list[Counters]) -> None:
    """Reads the counters of each node. One that has exited or is frozen keeps its last ones."""
    pids, addresses = os.environ["NODE_PIDS"].split(), os.environ["NODE_ADDRESSES"].split()
    for index, (pid, address) in enumerate(zip(pids, addresses, strict=True)):
        with suppress(OSError):
            nodes[index] = read_node_counters(pid, address)


def main() -> int:
    label, directory = os.environ.get("VERDICT"), os.environ["PRIMARY_DIRECTORY"]
    binary = os.environ.get("BENCH_BINARY", os.environ["WAYBILL"])
    command = [binary, "bench", "--json", *sys.argv[1:]]
    generator = subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    assert generator.stdout
    windows: list[Record] = []
    nodes: list[Counters] = [Counter() for _ in os.environ["NODE_PIDS"].split()]
    samples: list[list[Counters]] = []
    for line in generator.stdout:
        record = json.loads(line) if line.startswith("{") else {"type": "message"}
        if record["type"] == "window" or line.startswith("measuring"):
            update_counters(nodes)
            samples.append([read_machine_counters(directory), *nodes])
        if record["type"] == "window":
            windows.append(record | {"info": read_stages()})
            if label is None:
                period = f"{record['end_s']} s: {describe_period(record)}"
                print(period, *record["violations"], sep="; ", flush=True)
        elif record["type"] == "summary":
            machine, *spent = map(subtract_counters, samples[-1], samples[0])
            if label is None:
                print_costs(record, spent)
            verdict = describe_outcome(record, windows), describe_costs(record, machine, spent)
            print(*filter(None, [label]), *verdict)
            if os.environ.get("STAGES"):
                print_stages(windows)
            if os.environ.get("BYTES"):
                print_bytes(record["commits"]["rate"] * machine["seconds"], spent)
            if os.environ.get("BYTES") == "windows":
                print_window_rates(windows, samples)
        elif record["type"] == "message":
            print(line, end="", file=sys.stderr, flush=True)
        elif label is None:
            print(line, end="", flush=True)
    return generator.wait()


if __name__ == "__main__":
    sys.exit(main())
