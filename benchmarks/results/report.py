#!/usr/bin/env python3
"""Regenerates the plots and the ledger table of docs/performance.md. Needs matplotlib."""

import csv
import re
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt

DIRECTORY = Path(__file__).resolve().parent
DOCS = DIRECTORY.parent.parent / "docs"
# A run is disturbed if the host withheld more than this share of the CPU time.
MAX_STEAL_PERCENT = 1
SYSTEMS = {
    "waybill": ("Waybill", "#0072b2"),
    "baseline": ("Baseline", "#888888"),
    "valkey": ("Valkey", "#d55e00"),
    "postgres": ("PostgreSQL", "#009e73"),
}
PEAK_TITLES = {
    "peak_depth_16": "Commits, 16 in flight",
    "peak_depth_1": "Commits, 1 in flight",
    "peak_reads": "Tracking reads",
    "replay": "Replayed commits",
}
LEDGER_COLUMNS = {"p99_ms": "Commit p99", "max_ms": "Slowest commit", "lag_ms": "Max lag"}


def select_rows(rows, system, figure):
    return [r for r in rows if (r["system"], r["figure"]) == (system, figure) and r["value"]]


def is_disturbed(row):
    return float(row["steal_percent"]) > MAX_STEAL_PERCENT


def plot_run(axes, row, x, y):
    color = SYSTEMS[row["system"]][1]
    axes.plot(x, y, "o", color=color, markerfacecolor="none" if is_disturbed(row) else color)


def save_plot(figure, name):
    figure.savefig(DOCS / "plots" / name, metadata={"Date": None})


def plot_peak_rates(rows):
    figure, panels = plt.subplots(1, 4, figsize=(9, 2.2), sharey=True, layout="constrained")
    for axes, (name, title) in zip(panels, PEAK_TITLES.items(), strict=True):
        for index, system in enumerate(SYSTEMS):
            for row in select_rows(rows, system, name):
                plot_run(axes, row, float(row["value"]) / 1000, index)
        axes.set(title=title, xlabel="thousands per second", ylim=(len(SYSTEMS) - 0.5, -0.5))
        axes.set_xlim(0, axes.get_xlim()[1] * 1.05)
        axes.set_yticks(range(len(SYSTEMS)), [label for label, _ in SYSTEMS.values()])
    save_plot(figure, "peak-rates.svg")


def plot_ledger_latency(rows):
    figure, axes = plt.subplots(figsize=(7, 3), layout="constrained")
    for system, (label, color) in SYSTEMS.items():
        axes.plot([], [], "o", color=color, label=label)
        for row in select_rows(rows, system, "ledger_load"):
            plot_run(axes, row, int(row["variant"]) / 1000, float(row["p99_ms"]))
    axes.axhline(10, color="black", linestyle="--", linewidth=1, label="Limit")
    axes.set(xlabel="offered commits, thousands per second", ylabel="commit p99, ms", yscale="log")
    axes.set_xlim(left=0)
    axes.yaxis.set_major_formatter("{x:,.0f}")
    figure.legend(loc="outside right center", frameon=False)
    save_plot(figure, "ledger-latency.svg")


def format_ledger_table(rows):
    header = ["System", "Offered commits/s", "Runs passed", *LEDGER_COLUMNS.values()]
    lines = [header, ["---"] * len(header)]
    for system, (label, _) in SYSTEMS.items():
        groups = defaultdict(list)
        for row in select_rows(rows, system, "ledger_load"):
            groups[row["commit"], int(row["variant"])].append(row)
        for (commit, rate), runs in groups.items():
            pass_count = sum(run["value"] == "1" for run in runs)
            cells = [f"{label} `{commit}`" if commit else label, f"{rate:,}"]
            cells.append(f"{pass_count} of {len(runs)}")
            for column in LEDGER_COLUMNS:
                cells.append(", ".join(run[column] + "†" * is_disturbed(run) for run in runs))
            lines.append(cells)
    return "".join(f"| {' | '.join(cells)} |\n" for cells in lines)


def main():
    with (DIRECTORY / "comparison.csv").open() as file:
        rows = list(csv.DictReader(file))
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "waybill", "font.size": 9})
    plot_peak_rates(rows)
    plot_ledger_latency(rows)
    page = DOCS / "performance.md"
    table_pattern = r"(?m)^\| System \| Offered commits/s .*\n(\|.*\n)*"
    page.write_text(re.sub(table_pattern, format_ledger_table(rows), page.read_text()))


if __name__ == "__main__":
    main()
