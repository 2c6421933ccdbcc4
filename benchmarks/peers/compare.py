#!/usr/bin/env python3
"""Measures Waybill, PostgreSQL, Valkey and Tarantool in turn, on the same CPU lists.

Prints CSV. Needs cargo, and micromamba for the peers.
"""

import argparse
import csv
import os
import signal
import subprocess
import sys
from contextlib import nullcontext
from pathlib import Path

from clusters import PeerCluster, Settings, WaybillCluster, reserve_postgres_huge_pages
from measurements import COLUMNS, FIGURES, Session, add_steal_time

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parent.parent
DEFAULT_RATES = {
    "waybill": [40_000, 80_000, 100_000, 125_000, 150_000],
    "postgres": [10_000, 15_000, 20_000],
    "valkey": [20_000, 30_000],
    "tarantool": [20_000, 30_000],
}


def format_field(value):
    """Keeps three significant digits of a float."""
    return f"{float(f'{value:.3g}'):.10g}" if isinstance(value, float) else value


def measure_system(cluster, options, round_index):
    session = Session(cluster, options)
    writer = csv.writer(sys.stdout, lineterminator="\n")
    needs_new_cluster = True
    for figure in options.figures:
        row_start = [round_index, options.label or cluster.system, figure]
        try:
            if needs_new_cluster:
                session.recreate_cluster()
                needs_new_cluster = False
            for row in add_steal_time(getattr(session, f"measure_{figure}")()):
                writer.writerow(row_start + [format_field(row.get(name)) for name in COLUMNS])
        except (RuntimeError, OSError, subprocess.SubprocessError) as error:
            is_timeout = isinstance(error, subprocess.TimeoutExpired)
            row = {"variant": "timeout" if is_timeout else "error"}
            writer.writerow(row_start + [row.get(name) for name in COLUMNS])
            print(f"{cluster.system}, {figure}: {str(error)[-200:]}", file=sys.stderr)
            needs_new_cluster = True


def parse_options(description):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_option = parser.add_argument
    systems = list(DEFAULT_RATES)
    is_large = len(os.sched_getaffinity(0)) >= 32
    add_option("work_directory", type=Path, help="for the peers' binaries and about 40 GB of data")
    add_option("--systems", nargs="+", choices=systems, default=systems, help="measured in turn")
    add_option("--figures", nargs="+", choices=FIGURES, default=FIGURES, help="measured in order")
    add_option("--rounds", type=int, default=3, help="measurements per system")
    add_option("--first-round", type=int, default=1, help="the header precedes only round 1")
    add_option("--label", help="printed instead of the system's name")
    add_option("--duration", type=int, default=5, help="measured seconds per run")
    add_option("--ledger-duration", type=int, default=20, help="measured seconds per ledger load")
    add_option("--rates", nargs="+", type=int, help="commit rates of the ledger load")
    add_option("--timeout", type=int, default=60, help="seconds that a step may overrun")
    add_option("--followers", type=int, default=4, help="per cluster; the peers need at least 1")
    add_option(
        "--sync-followers", type=int, choices=[0, 1], default=0, help="that sync each commit"
    )
    add_option("--shipments", type=int, default=2_000_000, help="preloaded rows")
    add_option("--import-rows", type=int, default=1_000_000, help="200-byte rows per import")
    add_option("--base-port", type=int, default=24300, help="the primary's port")
    add_option("--waybill", type=Path, help="a server to measure instead of this checkout's")
    node_cpus = "0-9 10-13 14-17 18-21 22-25" if is_large else ""
    add_option("--node-cpus", default=node_cpus, help="one taskset list per node, primary first")
    add_option("--generator-cpus", default="26-31" if is_large else "", help="a taskset list")
    options = parser.parse_args()
    if 0 < len(options.node_cpus.split()) <= options.followers:
        parser.error(f"--node-cpus needs {options.followers + 1} lists or none")
    options.work_directory = options.work_directory.resolve()
    options.rates = dict.fromkeys(systems, options.rates) if options.rates else DEFAULT_RATES
    options.generator = REPOSITORY / "target/release/waybill"
    options.waybill = (options.waybill or options.generator).resolve()
    return options


def create_settings(options):
    (options.work_directory / "data").mkdir(parents=True, exist_ok=True)
    return Settings(
        options.work_directory,
        options.base_port,
        options.followers,
        options.node_cpus.split(),
        options.waybill,
        options.sync_followers,
    )


def build_package(directory, package):
    command = ["cargo", "build", "--quiet", "--release", "--locked", "--package", package]
    subprocess.run([*command, "--target-dir", directory / "target"], cwd=directory, check=True)


def main():
    options = parse_options(__doc__)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    sys.stdout.reconfigure(line_buffering=True)
    build_package(DIRECTORY / "ledgerbench", "ledgerbench")
    if "waybill" in options.systems:
        build_package(REPOSITORY, "waybill-db")
    settings = create_settings(options)
    clusters = []
    for system in options.systems:
        if system == "waybill":
            clusters.append(WaybillCluster(settings))
        else:
            clusters.append(PeerCluster(system, settings))
            clusters[-1].install_binaries()
    if options.first_round == 1:
        print(",".join(["round", "system", "figure", *COLUMNS]))
    has_postgres = "postgres" in options.systems
    with reserve_postgres_huge_pages(options.followers + 1) if has_postgres else nullcontext():
        for round_index in range(options.first_round, options.first_round + options.rounds):
            for cluster in clusters:
                try:
                    measure_system(cluster, options, round_index)
                finally:
                    cluster.destroy()


if __name__ == "__main__":
    main()
