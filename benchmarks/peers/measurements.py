"""The figures of the comparison. Each measurement yields rows with the fields of `COLUMNS`."""

import json
import mmap
import os
import shutil
import signal
import statistics
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from clusters import parse_cpu_list, pin_command

LEDGERBENCH = Path(__file__).resolve().parent / "ledgerbench/target/release/ledgerbench"

# README.md defines the columns.
COLUMNS = [
    *("variant", "value", "commit_rate", "p50_ms", "p99_ms", "max_ms", "read_p99_ms", "lag_ms"),
    *("primary_cpu_us", "follower_cpu_us", "written_bytes", "steal_percent"),
]
BASE_COMMIT_RATE = 40_000
# Beside more commits, a peer's import does not end within the timeout.
PEER_IMPORT_COMMIT_RATES = {"postgres": 30_000, "valkey": 5_000, "tarantool": 5_000}
READ_RATE = 150_000
WARM_UP_S = 1
# The first change of a page after a checkpoint logs the whole page, so uniform commits change all
# pages once. Skewed commits then create the events that reads find.
POSTGRES_WARM_UPS_S = {"uniform": 10, "skewed-shipments": 20}
READ_FIGURES = {"ledger_load", "peak_reads"}
# A cluster is recreated before a run that starts with less free disk space.
MIN_FREE_BYTES = 10 << 30


class Session:
    """The measurements of one system in one round."""

    def __init__(self, cluster, options):
        self.cluster = cluster
        self.options = options
        self.is_waybill = cluster.system == "waybill"
        # A hot counter stays locked through PostgreSQL's fsync, so it gets uniform keys.
        self.mix = "uniform" if cluster.system == "postgres" else "skewed"
        # Only Valkey's clients must ask for a follower's sync themselves.
        needs_wait = cluster.system == "valkey" and cluster.settings.sync_follower_count > 0
        self.backend = "valkey-sync" if needs_wait else cluster.system
        self.follower_indexes = range(1, len(cluster.addresses))

    def recreate_cluster(self):
        self.cluster.destroy()
        self.cluster.start_nodes()
        # A Waybill primary listens before it serves, and a repeated preload is harmless there.
        self.run_ledgerbench(["preload"], followers=[], is_retried=self.is_waybill)
        self.wait_for_followers()
        self.cluster.truncate_log()
        if self.cluster.system == "postgres":
            self.cluster.assign_primary_cpus(has_reads=False)
            for mix, duration_s in POSTGRES_WARM_UPS_S.items():
                if mix != "uniform" and not READ_FIGURES.intersection(self.options.figures):
                    continue
                arguments = ["run", "--mix", mix, "--duration", duration_s, "--warm-up", 0]
                self.run_ledgerbench(arguments, duration_s=duration_s)

    def prepare_run(self, is_independent=False):
        """An independent run of Waybill starts from the preloaded rows. A peer stays warm."""
        is_disk_low = shutil.disk_usage(self.options.work_directory).free < MIN_FREE_BYTES
        if is_disk_low or (is_independent and self.is_waybill):
            self.recreate_cluster()
        self.wait_for_followers()

    def wait_for_followers(self, followers=None):
        self.run_ledgerbench(["wait-for-replicas"], followers, is_retried=True)

    def build_ledgerbench_command(self, arguments, followers=None, cpu_list=None):
        primary, *all_followers = self.cluster.addresses
        followers = all_followers if followers is None else followers
        command = [LEDGERBENCH, "--backend", self.backend, "--primary", primary]
        command += ["--replicas", ",".join(followers)] if followers else []
        command += ["--shipments", self.options.shipments, *arguments]
        return pin_command(list(map(str, command)), cpu_list or self.options.generator_cpus)

    def build_waybill_command(self, arguments):
        command = [self.options.generator, "bench", "--json"]
        command += ["--address", self.cluster.addresses[0], "--warm-up", WARM_UP_S]
        command += ["--shipments", self.options.shipments, *arguments]
        return pin_command(list(map(str, command)), self.options.generator_cpus)

    def run_generator(self, command, duration_s=0):
        """Returns the JSON lines that `command` prints."""
        timeout_s = duration_s + self.options.timeout
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
        # `waybill bench` exits with status 4 if it missed a limit.
        if result.returncode not in (0, 4):
            raise RuntimeError(result.stderr.strip() or result.stdout.strip())
        return [json.loads(line) for line in result.stdout.splitlines()]

    def run_ledgerbench(self, arguments, followers=None, is_retried=False, duration_s=0):
        deadline = time.monotonic() + self.options.timeout
        command = self.build_ledgerbench_command(arguments, followers)
        while True:
            try:
                return self.run_generator(command, duration_s)[-1]
            except RuntimeError:
                if not is_retried or time.monotonic() > deadline:
                    raise
                time.sleep(0.005)

    def get_read_cpus(self):
        """A closed loop of reads also gets the idle primary's CPUs, or it would be the limit."""
        cpu_lists = [self.options.generator_cpus, *self.cluster.settings.node_cpu_lists[:1]]
        return ",".join(filter(None, cpu_lists))

    def run_checked_load(self, commit_rate, connections, depth, read_rate, has_import, duration_s):
        """Runs `waybill bench`, which checks each answer and each 10 s window."""
        arguments = ["--commit-rate", commit_rate, "--commit-connections", connections]
        arguments += ["--commit-depth", depth, "--read-rate", read_rate, "--duration", duration_s]
        arguments += ["--import-rows", self.options.import_rows]
        arguments += ["--import-interval", 60 if has_import else 0]
        *records, report = self.run_generator(self.build_waybill_command(arguments), duration_s)
        windows = [record for record in records if record["type"] == "window"]
        for kind in ("commits", "reads"):
            latency = report[kind]["latency_ms"]
            latency["p99"] = max(window[kind]["latency_ms"]["p99"] for window in windows)
        return report | {
            "request_count": report["acknowledged_commit_count"],
            "has_passed": report["verdict"] == "pass",
        }

    def run_common_load(self, commit_rate, connections, depth, read_rate, has_import, duration_s):
        arguments = ["run", "--mix", self.mix, "--duration", duration_s, "--warm-up", WARM_UP_S]
        arguments += ["--writers", connections if commit_rate else 0, "--write-depth", depth]
        arguments += ["--readers", 64 if read_rate else 0]
        cpu_list = self.get_read_cpus() if read_rate == "max" else self.options.generator_cpus
        if "max" in (commit_rate, read_rate):
            cpu_count = len(parse_cpu_list(cpu_list)) or max(os.cpu_count() // 4, 1)
            arguments += ["--threads", cpu_count]
        for option, rate in (("--write-rate", commit_rate), ("--read-rate", read_rate)):
            arguments += [option, rate] if rate not in (0, "max") else []
        arguments += ["--import-rows", self.options.import_rows] if has_import else []
        command = self.build_ledgerbench_command(arguments, cpu_list=cpu_list)
        report = self.run_generator(command, duration_s)[-1]
        if read_rate and report["reads"]["inconsistent_count"]:
            raise RuntimeError(f"{report['reads']['inconsistent_count']} inconsistent reads")
        loads = [load for load in (report["commits"], report["reads"]) if load]
        has_passed = (
            all(load["latency_ms"]["p99"] <= 10 and load["error_count"] == 0 for load in loads)
            and loads[0]["latency_ms"]["max"] <= 100
            and report["lag_ms"]["max"] < 1000
        )
        return report | {"request_count": loads[0]["success_count"], "has_passed": has_passed}

    def run_load(
        self, commit_rate, connections=300, depth=16, read_rate=0, has_import=False, duration_s=None
    ):
        """Returns the generator's report and a row without a value. A rate is a number or "max"."""
        self.prepare_run()
        self.cluster.assign_primary_cpus(has_reads=bool(read_rate))
        groups = ([0], self.follower_indexes)
        initial = [self.cluster.get_usage(group) for group in groups]
        is_ledger_load = commit_rate and read_rate and has_import
        run = self.run_checked_load if is_ledger_load else self.run_common_load
        duration_s = duration_s or self.options.duration
        report = run(commit_rate, connections, depth, read_rate, has_import, duration_s)
        # The followers' cost is complete only once they have applied every commit.
        self.wait_for_followers()
        final = [self.cluster.get_usage(group) for group in groups]
        request_count = max(report["request_count"], 1)
        cpu_us, written_bytes = (
            [(final[i][field] - initial[i][field]) * scale / request_count for i in (0, 1)]
            for field, scale in ((0, 1e6), (1, 1))
        )
        # Every follower applies a commit, but only one answers a read.
        follower_count = max(len(self.follower_indexes), 1) if commit_rate else 1
        row = {"primary_cpu_us": cpu_us[0], "follower_cpu_us": cpu_us[1] / follower_count}
        if commit_rate:
            latency = report["commits"]["latency_ms"]
            row |= {f"{name}_ms": latency[name] for name in ("p50", "p99", "max")}
            row |= {"commit_rate": report["commits"]["rate"], "lag_ms": report["lag_ms"]["max"]}
            row |= {"written_bytes": sum(written_bytes)}
        if read_rate:
            row["read_p99_ms"] = report["reads"]["latency_ms"]["p99"]
        return report, row

    @contextmanager
    def run_background_commits(self, *arguments):
        arguments = ["run", "--mix", self.mix, "--write-depth", 16, "--duration", 3600, *arguments]
        command = self.build_ledgerbench_command(arguments, followers=[])
        load = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            yield
        finally:
            load.kill()
            load.wait()

    def create_backlog(self, commit_count):
        """Freezes the last follower until the primary has about `commit_count` more commits."""
        self.prepare_run(is_independent=True)
        initial_sum = self.run_ledgerbench(["sum-counters"])["counter_sum"]
        self.cluster.signal_node(self.follower_indexes[-1], signal.SIGSTOP)
        deadline = time.monotonic() + self.options.timeout
        backlog = 0
        try:
            with self.run_background_commits():
                while backlog < commit_count and time.monotonic() < deadline:
                    time.sleep(0.1)
                    backlog = self.run_ledgerbench(["sum-counters"])["counter_sum"] - initial_sum
            self.wait_for_followers(self.cluster.addresses[1:-1])
            return self.run_ledgerbench(["sum-counters"])["counter_sum"] - initial_sum
        finally:
            self.cluster.signal_node(self.follower_indexes[-1], signal.SIGCONT)

    def measure_idle_latency(self):
        _, row = self.run_load(100, connections=1, depth=1, duration_s=2)
        yield {"value": row["p50_ms"], "p99_ms": row["p99_ms"]}
        if self.is_waybill:
            yield {"variant": "limit", "value": time_durable_writes(self.options.work_directory)}

    def measure_import(self):
        rate = PEER_IMPORT_COMMIT_RATES.get(self.cluster.system, BASE_COMMIT_RATE)
        report, row = self.run_load(rate, has_import=True)
        yield row | {"variant": rate, "value": report["import_duration_s"]}

    def measure_ledger_load(self):
        """The value is 1 if the rate passes. Only Waybill also runs an import."""
        for rate in self.options.rates[self.cluster.system]:
            self.prepare_run(is_independent=True)
            report, row = self.run_load(
                rate,
                depth=16 if self.is_waybill else 1,
                read_rate=READ_RATE,
                has_import=self.is_waybill,
                duration_s=self.options.ledger_duration,
            )
            yield row | {"variant": rate, "value": int(report["has_passed"])}

    def run_closed_loop(self, depth):
        self.prepare_run(is_independent=True)
        _, row = self.run_load("max", depth=depth)
        return row | {"value": row["commit_rate"], "commit_rate": None}

    def measure_peak_depth_1(self):
        yield self.run_closed_loop(depth=1)

    def measure_peak_depth_16(self):
        yield self.run_closed_loop(depth=16)

    def measure_peak_reads(self):
        report, row = self.run_load(0, read_rate="max")
        reads = report["reads"]
        yield row | {"variant": reads["mean_event_count"], "value": reads["rate"]}

    def measure_replay(self):
        commit_count = self.create_backlog(self.options.duration * BASE_COMMIT_RATE)
        start = time.monotonic()
        self.wait_for_followers(self.cluster.addresses[-1:])
        yield {"variant": commit_count, "value": commit_count / (time.monotonic() - start)}

    def measure_restart(self):
        """Kills the primary at peak load and times the first commit after it."""
        self.prepare_run(is_independent=True)
        with self.run_background_commits():
            time.sleep(2 * self.options.duration)
            start = time.monotonic()
            self.cluster.kill_primary()
        self.cluster.start_nodes()
        self.wait_for_followers([])
        yield {"value": time.monotonic() - start}

    def measure_backlog(self):
        """Times the catch-up from 60 s of missed commits while commits keep arriving."""
        commit_count = self.create_backlog(60 * BASE_COMMIT_RATE)
        start = time.monotonic()
        with self.run_background_commits("--write-rate", BASE_COMMIT_RATE):
            # A wait ends at a commit of its own start, so the last one must be short.
            while True:
                wait_start = time.monotonic()
                self.wait_for_followers(self.cluster.addresses[-1:])
                if time.monotonic() - wait_start < 0.2:
                    break
                if time.monotonic() - start > self.options.timeout:
                    raise RuntimeError(f"not caught up after {self.options.timeout} s")
        yield {"variant": commit_count, "value": time.monotonic() - start}

    def measure_wal_verify(self):
        """Times `waybill wal verify` and a plain read of the same files, both from the disk."""
        if not self.is_waybill:
            return
        self.cluster.kill_nodes()
        directory = self.cluster.data_directory / "node0"
        paths = [path for path in (directory / "wal").iterdir() if path.is_file()]
        command = [self.options.waybill, "wal", "verify", "--data-dir", directory]
        duration_s, output = time_uncached_command(command, paths, subprocess.PIPE)
        frame_megabytes = float(output.partition("(")[2].partition(" MB")[0])
        yield {"value": frame_megabytes / duration_s}
        duration_s, _ = time_uncached_command(["cat", *paths], paths, subprocess.DEVNULL)
        file_megabytes = sum(path.stat().st_size for path in paths) / 1e6
        yield {"variant": "limit", "value": file_megabytes / duration_s}
        self.cluster.start_nodes()

    def measure_follower_fault(self):
        """The value is commit p99 at peak, with a follower that fails 1 s into the run."""
        if not self.is_waybill:
            return
        signals = {"none": signal.SIGCONT, "frozen": signal.SIGSTOP, "killed": signal.SIGKILL}
        arguments = ["--no-discovery", "--commit-rate", "max", "--read-rate", 0]
        arguments += ["--import-interval", 0, "--duration", self.options.duration]
        for variant, signal_number in signals.items():
            self.prepare_run(is_independent=True)
            timer_arguments = (self.follower_indexes[-1], signal_number)
            threading.Timer(WARM_UP_S + 1, self.cluster.signal_node, timer_arguments).start()
            report = self.run_generator(self.build_waybill_command(arguments))[-1]["commits"]
            row = {"variant": variant, "value": report["latency_ms"]["p99"]}
            yield row | {"commit_rate": report["rate"], "max_ms": report["latency_ms"]["max"]}
        self.recreate_cluster()


# In order of definition: reads follow the commits that create events.
FIGURES = [name.removeprefix("measure_") for name in vars(Session) if name.startswith("measure_")]


def read_cpu_ticks():
    """Returns the time for which the CPUs waited for a hypervisor, and their whole time."""
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return ticks[7], sum(ticks)


def add_steal_time(rows):
    """Adds to each row the share of CPU time that the host withheld while it was measured."""
    initial = read_cpu_ticks()
    for row in rows:
        final = read_cpu_ticks()
        yield row | {"steal_percent": 100 * (final[0] - initial[0]) / max(final[1] - initial[1], 1)}
        initial = final


def time_uncached_command(command, paths, stdout):
    """Evicts `paths` from the page cache. Returns the seconds and the output of `command`."""
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    start = time.monotonic()
    result = subprocess.run(command, stdout=stdout, text=True, check=True, timeout=120)
    return time.monotonic() - start, result.stdout


def time_durable_writes(directory):
    """Returns the median milliseconds of two consecutive durable 4 KiB overwrites, at 100/s."""
    path = directory / "durable-writes"
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
    block = mmap.mmap(-1, 4096)  # O_DIRECT needs an aligned buffer.
    durations_ms = []
    for _ in range(100):
        time.sleep(0.01)
        start = time.monotonic()
        for offset in (0, len(block)):
            os.pwrite(descriptor, block, offset)
            os.fdatasync(descriptor)
        durations_ms.append((time.monotonic() - start) * 1e3)
    os.close(descriptor)
    path.unlink()
    return statistics.median(durations_ms)
