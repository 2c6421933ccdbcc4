#!/usr/bin/env python3
"""Measures Waybill, PostgreSQL and Valkey in turn, each with 4 followers and the same CPU lists.

Prints one JSON line per round, system and figure. Needs cargo, and micromamba for the peers.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from clusters import FOLLOWER_COUNT, PeerCluster, Settings, WaybillCluster, pin_command

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parent.parent
LEDGERBENCH = DIRECTORY / "ledgerbench/target/release/ledgerbench"

BASE_COMMIT_RATE = 40_000
READ_RATE = 150_000
RATE_STEPS = [1, 2, 5, 10, 15, 20, 30, 40, 60, 80, 100, 150, 200, 250, 300, 350, 400, 500, 600, 800]
# The search for the passing rate starts here, in thousands, and moves up or down.
FIRST_RATE_STEP = {"waybill": 150, "postgres": 10, "valkey": 10}
# A cluster is recreated before a run that starts with less free disk space.
MIN_FREE_BYTES = 20 << 30
RUN_TIMEOUT_MARGIN_S = 150


class Session:
    """The measurements of one system in one round."""

    def __init__(self, cluster, options):
        self.cluster = cluster
        self.options = options
        self.is_waybill = cluster.system == "waybill"
        # A hot counter stays locked through PostgreSQL's fsync, so it also gets uniform keys.
        self.best_mix = "uniform" if cluster.system == "postgres" else "skewed"

    def recreate_cluster(self):
        self.cluster.destroy()
        self.cluster.start_nodes()
        # A Waybill primary listens before it serves, and a repeated preload is harmless there.
        self.run_ledgerbench(["preload"], followers=[], is_retried=self.is_waybill)
        self.run_ledgerbench(["wait-for-replicas"], is_retried=True)

    def prepare_run(self):
        self.cluster.truncate_log()
        if shutil.disk_usage(self.options.work_directory).free < MIN_FREE_BYTES:
            self.recreate_cluster()
        self.run_ledgerbench(["wait-for-replicas"], is_retried=True)

    def build_ledgerbench_command(self, arguments, followers=None):
        primary, *all_followers = self.cluster.addresses
        followers = all_followers if followers is None else followers
        command = [LEDGERBENCH, "--backend", self.cluster.system, "--primary", primary]
        command += ["--replicas", ",".join(followers)] if followers else []
        command += ["--shipments", self.options.shipments, *arguments]
        return pin_command(list(map(str, command)), self.options.generator_cpus)

    def run_generator(self, command):
        """Returns the last JSON line of `command`."""
        timeout_s = self.options.duration + RUN_TIMEOUT_MARGIN_S
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
        # `waybill bench` exits with status 4 if it missed a limit.
        if result.returncode not in (0, 4):
            raise RuntimeError(result.stderr.strip() or result.stdout.strip())
        return json.loads(result.stdout.splitlines()[-1])

    def run_ledgerbench(self, arguments, followers=None, is_retried=False):
        deadline = time.monotonic() + RUN_TIMEOUT_MARGIN_S
        while True:
            try:
                return self.run_generator(self.build_ledgerbench_command(arguments, followers))
            except RuntimeError:
                if not is_retried or time.monotonic() > deadline:
                    raise
                time.sleep(0.005)

    def run_load(self, *arguments, followers=None):
        """Runs ledgerbench, and adds the nodes' CPU time and writes per request to its report."""
        self.prepare_run()
        node_groups = {"primary": [0], "followers": range(1, FOLLOWER_COUNT + 1)}
        initial = {name: self.cluster.get_usage(group) for name, group in node_groups.items()}
        arguments = ["run", "--duration", self.options.duration, "--warm-up", 2, *arguments]
        report = self.run_ledgerbench(arguments, followers)
        request_count = max((report["commits"] or report["reads"])["success_count"], 1)
        for name, group in node_groups.items():
            cpu_s, written_bytes = self.cluster.get_usage(group)
            report[f"{name}_cpu_us_per_request"] = (cpu_s - initial[name][0]) * 1e6 / request_count
            report[f"{name}_bytes_per_request"] = (written_bytes - initial[name][1]) / request_count
        return report

    def run_waybill_bench(self, *arguments):
        self.prepare_run()
        command = [self.options.waybill, "bench", "--json", "--address", self.cluster.addresses[0]]
        command += ["--shipments", self.options.shipments, "--duration", self.options.duration]
        command += ["--import-rows", self.options.import_rows, *arguments]
        return self.run_generator(pin_command(list(map(str, command)), self.options.generator_cpus))

    def try_commit_rate(self, rate):
        """Returns whether `rate` passes, and the report. Only Waybill also runs an import."""
        if self.is_waybill:
            report = self.run_waybill_bench("--commit-rate", rate)
            return report["verdict"] == "pass", report
        report = self.run_load(
            *("--mix", self.best_mix, "--write-rate", rate),
            *("--readers", 64, "--read-rate", READ_RATE),
        )
        commits, reads = report["commits"], report["reads"]
        has_passed = (
            max(commits["latency_ms"]["p99"], reads["latency_ms"]["p99"]) <= 10
            and commits["latency_ms"]["max"] <= 100
            and report["lag_ms"]["max"] < 1000
            and commits["error_count"] + reads["error_count"] + reads["inconsistent_count"] == 0
        )
        return has_passed, report

    # Each `measure_` method yields a value, its unit and details, once per variant.

    def measure_idle_latency(self):
        report = self.run_load("--writers", 1, "--write-rate", 100)
        yield report["commits"]["latency_ms"]["p50"], "ms", report

    def measure_passing_rate(self):
        index = RATE_STEPS.index(FIRST_RATE_STEP[self.cluster.system])
        outcomes = {}
        while 0 <= index < len(RATE_STEPS) and RATE_STEPS[index] * 1000 not in outcomes:
            rate = RATE_STEPS[index] * 1000
            outcomes[rate] = self.try_commit_rate(rate)
            index += 1 if outcomes[rate][0] else -1
        passing_rates = [rate for rate, (has_passed, _) in outcomes.items() if has_passed]
        reports = {rate: report for rate, (_, report) in outcomes.items()}
        yield max(passing_rates, default=0), "commits/s", {"runs": reports}

    def run_peak_commits(self, depth):
        for mix in sorted({"skewed", self.best_mix}):
            report = self.run_load("--mix", mix, "--write-depth", depth)
            yield report["commits"]["rate"], "commits/s", report
        if self.is_waybill:
            report = self.run_waybill_bench(
                *("--commit-rate", "max", "--commit-depth", depth),
                *("--read-rate", 0, "--import-interval", 0),
            )
            yield report["commits"]["rate"], "commits/s", report | {"generator": "waybill bench"}

    def measure_peak_commits_depth_16(self):
        return self.run_peak_commits(16)

    def measure_peak_commits_depth_1(self):
        return self.run_peak_commits(1)

    def measure_peak_reads(self):
        report = self.run_load("--writers", 0, "--readers", 64)
        yield report["reads"]["rate"], "reads/s", report
        if self.is_waybill:
            report = self.run_waybill_bench(
                "--commit-rate", 0, "--read-rate", "max", "--import-interval", 0
            )
            yield report["reads"]["rate"], "reads/s", report | {"generator": "waybill bench"}

    def measure_replay(self):
        """Freezes one follower while commits arrive, then times its catch-up without load."""
        self.prepare_run()
        arguments = ["run", "--mix", self.best_mix, "--write-depth", 16, "--warm-up", 0]
        arguments += ["--write-rate", BASE_COMMIT_RATE, "--duration", 2 * self.options.duration]
        self.cluster.signal_node(FOLLOWER_COUNT, signal.SIGSTOP)
        try:
            commit_count = self.run_ledgerbench(arguments, [])["commits"]["success_count"]
        finally:
            self.cluster.signal_node(FOLLOWER_COUNT, signal.SIGCONT)
        start = time.monotonic()
        self.run_ledgerbench(["wait-for-replicas"], self.cluster.addresses[-1:], is_retried=True)
        duration_s = time.monotonic() - start
        details = {"backlog_commit_count": commit_count, "duration_s": duration_s}
        yield commit_count / duration_s, "commits/s", details

    def measure_restart(self):
        """Kills the primary at peak load and times the first commit after it."""
        self.prepare_run()
        arguments = ["run", "--mix", self.best_mix, "--write-depth", 16, "--duration", 3600]
        command = self.build_ledgerbench_command(arguments, [])
        load = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            time.sleep(self.options.duration)
            start = time.monotonic()
            self.cluster.kill_primary()
        finally:
            load.kill()
            load.wait()
        self.cluster.start_nodes()
        self.run_ledgerbench(["wait-for-replicas"], [], is_retried=True)
        yield time.monotonic() - start, "s", {}

    def measure_import(self):
        report = self.run_load(
            *("--mix", self.best_mix, "--write-depth", 16, "--write-rate", BASE_COMMIT_RATE),
            *("--import-rows", self.options.import_rows),
        )
        yield report["import_duration_s"], "s", report

    def measure_wal_verify(self):
        """Times `waybill wal verify` and a plain read of the same files, both from the disk."""
        if not self.is_waybill:
            return
        self.cluster.stop_nodes()
        directory = self.cluster.data_directory / "node0"
        paths = [path for path in (directory / "wal").iterdir() if path.is_file()]
        evict_files(paths)
        start = time.monotonic()
        command = [self.options.waybill, "wal", "verify", "--data-dir", directory]
        output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        duration_s = time.monotonic() - start
        frame_megabytes = float(output.partition("(")[2].partition(" MB")[0])
        evict_files(paths)
        start = time.monotonic()
        subprocess.run(["cat", *paths], stdout=subprocess.DEVNULL, check=True)
        read_rate = sum(path.stat().st_size for path in paths) / 1e6 / (time.monotonic() - start)
        details = {"frame_megabytes": frame_megabytes, "sequential_read_mb_per_s": read_rate}
        self.cluster.start_nodes()
        yield frame_megabytes / duration_s, "MB/s", details


# In order of definition: reads follow the commits that create events.
FIGURES = [name.removeprefix("measure_") for name in vars(Session) if name.startswith("measure_")]


def evict_files(paths):
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_system(cluster, options, round_index):
    session = Session(cluster, options)
    needs_new_cluster = True
    for figure in options.figures:
        record = {"round": round_index, "system": cluster.system, "figure": figure}
        if needs_new_cluster:
            session.recreate_cluster()
            needs_new_cluster = False
        try:
            for value, unit, details in getattr(session, f"measure_{figure}")():
                result = {"value": round(value, 3), "unit": unit, "details": details}
                print(json.dumps(record | result), flush=True)
        except (RuntimeError, subprocess.SubprocessError) as error:
            print(json.dumps(record | {"error": str(error)}), flush=True)
            needs_new_cluster = True


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_option = parser.add_argument
    systems = list(FIRST_RATE_STEP)
    is_large = len(os.sched_getaffinity(0)) >= 32
    add_option("work_directory", type=Path, help="for the peers' binaries and about 40 GB of data")
    add_option("--systems", nargs="+", choices=systems, default=systems, help="measured in turn")
    add_option("--figures", nargs="+", choices=FIGURES, default=FIGURES, help="measured in order")
    add_option("--rounds", type=int, default=3, help="measurements per system")
    add_option("--duration", type=int, default=10, help="measured seconds per run")
    add_option("--shipments", type=int, default=2_000_000, help="preloaded rows")
    add_option("--import-rows", type=int, default=1_000_000, help="200-byte rows per import")
    add_option("--base-port", type=int, default=24300, help="the primary's port")
    add_option("--waybill", type=Path, help="a binary to measure instead of this checkout")
    node_cpus = "0-9 10-13 14-17 18-21 22-25" if is_large else ""
    add_option("--node-cpus", default=node_cpus, help="one taskset list per node, primary first")
    add_option("--generator-cpus", default="26-31" if is_large else "", help="a taskset list")
    options = parser.parse_args()
    if len(options.node_cpus.split()) not in (0, FOLLOWER_COUNT + 1):
        parser.error(f"--node-cpus needs {FOLLOWER_COUNT + 1} lists or none")
    options.work_directory = options.work_directory.resolve()
    return options


def build_package(directory, package):
    command = ["cargo", "build", "--release", "--locked", "--package", package]
    subprocess.run([*command, "--target-dir", directory / "target"], cwd=directory, check=True)


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    build_package(DIRECTORY / "ledgerbench", "ledgerbench")
    if options.waybill is None and "waybill" in options.systems:
        build_package(REPOSITORY, "waybill-db")
        options.waybill = REPOSITORY / "target/release/waybill"
    (options.work_directory / "data").mkdir(parents=True, exist_ok=True)
    settings = Settings(
        options.work_directory, options.base_port, options.node_cpus.split(), options.waybill
    )
    clusters = []
    for system in options.systems:
        if system == "waybill":
            clusters.append(WaybillCluster(settings))
        else:
            clusters.append(PeerCluster(system, settings))
            clusters[-1].install_binaries()
    for round_index in range(options.rounds):
        for cluster in clusters:
            try:
                measure_system(cluster, options, round_index)
            finally:
                cluster.destroy()


if __name__ == "__main__":
    main()
