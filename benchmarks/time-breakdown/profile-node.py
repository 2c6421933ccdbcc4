#!/usr/bin/env python3
"""Divides the time of a process's threads into computing, network, disk and waiting.

It needs `perf` and root. Each figure is in threads: 0.50 is one thread for half of the time.
"""

import argparse
import collections
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

PROFILE_HERTZ = 99
STATE_SAMPLE_INTERVAL_SECONDS = 0.047
# The first pattern that matches a function of the kernel stack classifies a sample.
KERNEL_PATTERNS = {
    "network": re.compile(r"sock_|__sys_(send|recv)|tcp_|net_rx_action|do_epoll"),
    "disk_cpu": re.compile(r"ext4_|xfs_|iomap_|blk_|filemap_|vfs_fsync|io_uring"),
}

Counters = dict[str, float]


def create_table() -> dict[str, Counters]:
    return collections.defaultdict(lambda: collections.defaultdict(float))


def read_threads(process_id: int) -> dict[str, tuple[str, str, int, int]]:
    """Returns the name, state, CPU time and run queue time in ns of each thread, by its id."""
    threads = {}
    for task in Path(f"/proc/{process_id}/task").iterdir():
        try:
            name, state = re.findall(r"\((.*)\) (\w)", (task / "stat").read_text())[0]
            cpu_nanos, queue_nanos, _ = map(int, (task / "schedstat").read_text().split())
        except OSError:
            continue  # The thread has exited.
        threads[task.name] = name, state, cpu_nanos, queue_nanos
    return threads


def read_machine(device: str) -> Counters:
    """Returns counters of the whole machine, whose rates are cores, MB/s or requests/s."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    disk = [int(field) for field in Path(f"/sys/block/{device}/stat").read_text().split()]
    tick_hertz = os.sysconf("SC_CLK_TCK")
    return dict(
        busy_cores=(sum(ticks[:7]) - ticks[3] - ticks[4]) / tick_hertz,
        stolen_cores=ticks[7] / tick_hertz,
        disk_reads=disk[0],
        disk_read_mb=disk[2] * 512 / 1e6,
        disk_writes=disk[4],
        disk_written_mb=disk[6] * 512 / 1e6,
    )


def classify_samples(profile_path: Path) -> dict[str, Counters]:
    """Counts the samples of a profile by thread name and class."""
    command = ["perf", "script", "--input", str(profile_path), "--fields", "comm,ip,sym"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    counts = create_table()
    for sample in filter(str.strip, output.split("\n\n")):
        name, _, stack = sample.strip().partition("\n")
        classes = (key for key, pattern in KERNEL_PATTERNS.items() if pattern.search(stack))
        counts[name.strip()][next(classes, "other_kernel" if stack else "computing")] += 1
    return counts


def measure_threads(process_id: int, duration: float, profile_path: Path) -> dict[str, Counters]:
    """Returns the seconds that the threads of each name have spent in each class."""
    command = ["perf", "record", "--quiet", "--event", "cpu-clock", "--freq", str(PROFILE_HERTZ)]
    command += ["-g", "--kernel-callchains", "--no-buildid", "--pid", str(process_id)]
    profiler = subprocess.Popen([*command, "--output", profile_path, "sleep", str(duration)])
    seconds = create_table()
    previous_threads, previous_time = read_threads(process_id), time.monotonic()
    deadline = previous_time + duration
    while previous_time < deadline:
        time.sleep(STATE_SAMPLE_INTERVAL_SECONDS)
        threads, now = read_threads(process_id), time.monotonic()
        for thread_id, (name, state, cpu_nanos, queue_nanos) in threads.items():
            previous = previous_threads.get(thread_id, (name, state, 0, 0))
            seconds[name]["total"] += now - previous_time
            seconds[name]["cpu"] += (cpu_nanos - previous[2]) / 1e9
            seconds[name]["waiting_for_cpu"] += (queue_nanos - previous[3]) / 1e9
            seconds[name]["waiting_for_disk"] += (now - previous_time) * (state == "D")
        previous_threads, previous_time = threads, now
    profiler.wait()
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("process_id", type=int)
    parser.add_argument("device", help="the block device of the node's data, such as nvme0n1")
    parser.add_argument("--duration", type=float, default=60, help="in seconds")
    options = parser.parse_args()

    def to_rates(counters: Counters) -> dict[str, float]:
        return {key: round(value / options.duration, 2) for key, value in counters.items()}

    with tempfile.TemporaryDirectory() as directory:
        profile_path = Path(directory) / "perf.data"
        machine = read_machine(options.device)
        seconds = measure_threads(options.process_id, options.duration, profile_path)
        machine = {key: value - machine[key] for key, value in read_machine(options.device).items()}
        for name, counts in classify_samples(profile_path).items():
            for key, count in counts.items():
                seconds[name][key] = seconds[name]["cpu"] * count / sum(counts.values())
    for row in seconds.values():
        row["waiting_for_input"] = row.pop("total", 0) - sum(
            row[key] for key in ("cpu", "waiting_for_cpu", "waiting_for_disk")
        )
    keys = {key for row in seconds.values() for key in row}
    report = {
        "machine": to_rates(machine),
        "process": to_rates(
            {key: sum(row[key] for row in seconds.values()) for key in sorted(keys)}
        ),
        "threads": {name: to_rates(row) for name, row in seconds.items() if row["cpu"] > 0.5},
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
