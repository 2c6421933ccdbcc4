#!/usr/bin/env python3
"""Injects faults of followers under the ledger load, and prints the slowest commit of each.

usage: GENERATOR=benchmarks/follower-faults.py benchmarks/ledger-load.sh [OPTION ...]

A trial lasts from its fault until the follower has caught up and the voters are complete. Targets
alternate between voters and other followers. Further options go to `waybill bench`. The load ends
with the last trial, so the final check of the counters is omitted.

  none    shows what the machine does without a fault
  kill    SIGKILL, and a restart
  freeze  SIGSTOP, and SIGCONT
  reseed  SIGKILL, and a restart with an empty directory
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from node_counters import read_info, read_machine_counters

Record = dict[str, Any]
FAULTS = ["none", "kill", "freeze", "reseed"]
MAX_COMMIT_MS = 100
CAUGHT_UP_LAG_MS = 100
RECOVERY_TIMEOUT_S = 90
# The generator polls the stages once a second.
SETTLE_S = 1.5


class Follower:
    """A node that ledger-load.sh has started, and that can be started again in the same way."""

    def __init__(self, pid: int, address: str) -> None:
        self.pid, self.address = pid, address
        self.command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
        variables = Path(f"/proc/{pid}/environ").read_text().split("\0")[:-1]
        self.environment = dict(variable.split("=", 1) for variable in variables)
        self.cpus = ",".join(map(str, os.sched_getaffinity(pid)))
        self.log_path = Path(f"/proc/{pid}/fd/1").readlink()
        self.process: subprocess.Popen[bytes] | None = None

    def inject_fault(self, fault: str, outage_s: float) -> None:
        if fault != "none":
            os.kill(self.pid, signal.SIGSTOP if fault == "freeze" else signal.SIGKILL)
        time.sleep(outage_s)
        if fault == "freeze":
            os.kill(self.pid, signal.SIGCONT)
        if fault == "reseed":
            shutil.rmtree(self.command[self.command.index("--data-dir") + 1])
        if fault in ("kill", "reseed"):
            with self.log_path.open("a") as log:
                command = ["taskset", "-c", self.cpus, *self.command]
                self.process = subprocess.Popen(
                    command, env=self.environment, stdout=log, stderr=log
                )
            self.pid = self.process.pid

    def has_caught_up(self) -> bool:
        with suppress(OSError):
            info = read_info(self.address)
            return info["state"] == "serving" and int(info["lag_ms"]) < CAUGHT_UP_LAG_MS
        return False


def list_voters(address: str) -> list[str]:
    """Returns the node ids of the voters, or none during a change."""
    info = read_info(address)
    voters = " ".join(value for name, value in info.items() if re.fullmatch(r"voter\d+", name))
    return re.findall(r"node_id=(\w+)", voters) if info["voter_change_pending"] == "0" else []


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected {description} within {RECOVERY_TIMEOUT_S} s")
        time.sleep(0.1)


def describe_stages(windows: list[Record]) -> str:
    """Returns the three longest stages of the slowest sample of the last 10 s."""
    stages = re.findall(r"(\w+)_us=(\d+)", windows[-1]["nodes"]["commit_stages_slowest"])
    stages.sort(key=lambda stage: -int(stage[1]))
    return " ".join(f"{name} {int(micros) // 1000}" for name, micros in stages[:3])


def run_trials(
    options: argparse.Namespace,
    addresses: list[str],
    followers: list[Follower],
    windows: list[Record],
) -> int:
    """Returns the number of trials that have failed."""

    def get_node_id(address: str) -> str:
        return read_info(address)["node_id"]

    def has_recovered() -> bool:
        if not all(follower.has_caught_up() for follower in followers):
            return False
        voters = list_voters(addresses[0])
        return bool(voters) and set(voters) <= set(map(get_node_id, addresses))

    def get_max_ms(window: Record) -> float:
        return float(window["commits"]["latency_ms"]["max"])

    failure_count = 0
    wait_until(lambda: bool(windows) and has_recovered(), "a running load")
    for trial in range(options.trial_count):
        for fault in options.faults:
            if read_info(addresses[0])["role"] != "primary":
                print("the primary has lost its role, which ends the trials")
                return failure_count + 1
            voters = list_voters(addresses[0])
            roles = {follower: get_node_id(follower.address) in voters for follower in followers}
            targets = [node for node in followers if roles[node] == (trial % 2 == 0)] or followers
            target = targets[trial // 2 % len(targets)]
            first_index, start_time = len(windows), time.monotonic()
            target.inject_fault(fault, options.outage)
            wait_until(has_recovered, f"the recovery of {target.address}")
            duration_s = time.monotonic() - start_time
            time.sleep(SETTLE_S)
            worst_index = max(
                range(first_index, len(windows)), key=lambda index: get_max_ms(windows[index])
            )
            max_ms = get_max_ms(windows[worst_index])
            wrong_count = sum(window["wrong_answer_count"] for window in windows[first_index:])
            line = (
                f"{fault} {'voter' if roles[target] else 'other'} {duration_s:.0f}s {max_ms:.0f}ms"
            )
            if max_ms > MAX_COMMIT_MS:
                line += f" at {(worst_index - first_index) / 2}s"
                line += f" ({describe_stages(windows[: worst_index + 4])})"
            print(line + f" {wrong_count} WRONG ANSWERS" * bool(wrong_count), flush=True)
            failure_count += max_ms > MAX_COMMIT_MS or wrong_count > 0
    return failure_count


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--trial-count", type=int, default=10, help="of each fault")
    parser.add_argument("--outage", type=float, default=2, help="in seconds")
    options, bench_options = parser.parse_known_args()
    pids, addresses = os.environ["NODE_PIDS"].split(), os.environ["NODE_ADDRESSES"].split()
    followers = list(map(Follower, map(int, pids[1:]), addresses[1:]))
    command = [os.environ["WAYBILL"], "bench", "--json", "--window-ms=500", "--duration=86400"]
    generator = subprocess.Popen([*command, *bench_options], stdout=subprocess.PIPE, text=True)
    windows: list[Record] = []

    def collect_windows() -> None:
        for line in generator.stdout or []:
            if (record := json.loads(line))["type"] == "window":
                windows.append(record)

    threading.Thread(target=collect_windows, daemon=True).start()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    before = read_machine_counters(os.environ["PRIMARY_DIRECTORY"])
    try:
        failure_count = run_trials(options, addresses, followers, windows)
    finally:
        for process in filter(None, [generator, *(follower.process for follower in followers)]):
            process.kill()
            process.wait()
    after = read_machine_counters(os.environ["PRIMARY_DIRECTORY"])
    steal = (after["steal_ticks"] - before["steal_ticks"]) / (after["ticks"] - before["ticks"])
    rate = sum(window["commits"]["rate"] for window in windows) / len(windows)
    print(f"{failure_count} trials failed; {rate / 1000:.0f}k/s, steal {steal:.1%}")
    return failure_count > 0


if __name__ == "__main__":
    sys.exit(main())
