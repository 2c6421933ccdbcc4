#!/usr/bin/env python3
"""Condenses the output of `waybill bench --json`, finished or not, to one line per period.

Rates are means. A median is that of the middle window, and each other figure is of the worst one.
"""

import argparse
import json
import statistics
from pathlib import Path
from typing import Any

Record = dict[str, Any]
HEADER = (
    " end_s  commits/s    p50     p99     max   reads/s    p50     p99     lag"
    "  backlog  disk_GB  runs  serving  errors  wrong"
)


def describe_traffic(windows: list[Record], kind: str) -> str:
    rate = statistics.mean(window[kind]["rate"] for window in windows)
    p50 = statistics.median(window[kind]["latency_ms"]["p50"] for window in windows)
    p99 = max(window[kind]["latency_ms"]["p99"] for window in windows)
    return f"{rate:9.0f} {p50:6.1f} {p99:7.1f}"


def describe_period(windows: list[Record]) -> str:
    nodes = [window["nodes"] for window in windows]
    backlogs = (
        window["commits"]["backlog_count"] + window["reads"]["backlog_count"] for window in windows
    )
    failing = max(windows, key=lambda window: (window["wrong_answer_count"], window["error_count"]))
    return (
        f"{windows[-1]['end_s']:6}  {describe_traffic(windows, 'commits')}"
        f" {max(window['commits']['latency_ms']['max'] for window in windows):7.0f}"
        f" {describe_traffic(windows, 'reads')}"
        f" {max(window['lag_ms']['max'] for window in windows):7.0f} {max(backlogs):8}"
        f" {max(node['max_disk_bytes'] for node in nodes) / 1e9:8.1f}"
        f" {max(node['max_run_count'] for node in nodes):5}"
        f" {min(node['serving_count'] for node in nodes):8}"
        f" {sum(window['error_count'] for window in windows):7}"
        f" {sum(window['wrong_answer_count'] for window in windows):6}"
        f"  {(failing.get('first_failure') or '')[:100]}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--window-count", type=int, default=6, help="per line")
    options = parser.parse_args()
    lines = options.path.read_text().splitlines(keepends=True)
    records = [json.loads(line) for line in lines if line.startswith("{") and line.endswith("\n")]
    windows = [record for record in records if record["type"] == "window"]
    if not windows:
        raise SystemExit(f"{options.path} has no window yet")
    print(HEADER)
    for start in range(0, len(windows), options.window_count):
        print(describe_period(windows[start : start + options.window_count]))
    worst = max(windows, key=lambda window: window["commits"]["latency_ms"]["p99"])
    print(f"typical commit at the end: {windows[-1]['nodes']['commit_stages_typical']}")
    print(f"slowest 1% at {worst['end_s']} s: {worst['nodes']['commit_stages_tail']}")
    if (summary := records[-1])["type"] == "summary":
        names = ["verdict", "acknowledged_commit_count", "window_count", "failed_window_count"]
        names += ["import_count", "max_import_duration_s", "errors", "wrong_answers"]
        print(*(f"{name}={summary[name]}" for name in names))


if __name__ == "__main__":
    main()
