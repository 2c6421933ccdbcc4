"""Runs the examples of stock drivers through a kill, a switchover and a freeze of the primary.

`WAYBILL_EXTRA_DRIVERS` adds commands, separated by `;`, such as builds of the examples for go-redis
and Jedis.
"""

import os
import shlex
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress

import redis
from conftest import BINARY, REPOSITORY, run_cluster

COMMANDS = [
    [sys.executable, "examples/python/sentinel.py"],
    [sys.executable, "examples/python/sentinel_asyncio.py"],
    ["node", "examples/node/sentinel.js"],
    *map(shlex.split, filter(None, os.environ.get("WAYBILL_EXTRA_DRIVERS", "").split(";"))),
]


class Driver:
    """An example that scans one parcel again and again."""

    def __init__(self, command: list[str], key: str) -> None:
        self.key = key
        self.lines: list[str] = []
        self.longest_pause = 0.0
        self.is_stopping = False
        self.process = subprocess.Popen(
            command, cwd=REPOSITORY, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.thread = threading.Thread(target=self._send_scans, daemon=True)
        self.thread.start()

    def _send_scans(self) -> None:
        while not self.is_stopping:
            start_time = time.monotonic()
            print(self.key, file=self.process.stdin, flush=True)
            self.lines.append(self.process.stdout.readline())
            self.longest_pause = max(self.longest_pause, time.monotonic() - start_time)


def wait_until(is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not is_done():
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.01)


def list_serving_nodes(addresses: list[str]) -> list[dict]:
    infos = []
    for address in addresses:
        with suppress(redis.ConnectionError), redis.Redis.from_url(f"redis://{address}") as node:
            infos.append(node.info() | {"address": address})
    return [info for info in infos if info["state"] == "serving"]


def wait_for_primary_and_follower(addresses: list[str]) -> tuple[dict, dict]:
    """Waits until all of `addresses` serve in one term, with no change of voters pending."""
    nodes: list[dict] = []

    def is_stable() -> bool:
        nodes[:] = sorted(list_serving_nodes(addresses), key=lambda info: info["role"] != "primary")
        positions = {(info["log_term"], info["voter_change_pending"]) for info in nodes}
        return (
            len(nodes) == len(addresses)
            and nodes[0]["role"] == "primary"
            and positions == {(nodes[0]["term"], 0)}
        )

    wait_until(is_stable)
    return nodes[0], nodes[1]


def wait_for_progress(drivers: list[Driver], event: str) -> None:
    for driver in drivers:
        line_count = len(driver.lines) + 20
        wait_until(lambda: len(driver.lines) > line_count or not driver.thread.is_alive())  # noqa: B023
        assert driver.process.poll() is None, f"{driver.process.args} has exited after {event}"
    print(f"longest pauses at {event}:", *(f"{driver.longest_pause:.2f} s" for driver in drivers))
    for driver in drivers:
        driver.longest_pause = 0


def test_each_scan_counts_once_across_changes_of_the_primary(tmp_path):
    with run_cluster(tmp_path / "data", follower_count=2) as cluster:
        addresses = cluster.addresses
        wait_for_primary_and_follower(addresses)
        drivers = [
            Driver([*command, *addresses], f"SP{index}") for index, command in enumerate(COMMANDS)
        ]
        try:
            wait_for_progress(drivers, "the start")

            primary, _ = wait_for_primary_and_follower(addresses)
            os.kill(primary["process_id"], signal.SIGKILL)
            wait_for_progress(drivers, "a kill")

            def promote_follower() -> bool:
                _, follower = wait_for_primary_and_follower(addresses)
                command = [BINARY, "promote", "--address", follower["address"]]
                return subprocess.run(command, check=False).returncode == 0

            wait_until(promote_follower)
            wait_for_progress(drivers, "a switchover")

            primary, _ = wait_for_primary_and_follower(addresses)
            os.kill(primary["process_id"], signal.SIGSTOP)
            try:
                wait_for_progress(drivers, "a freeze")
            finally:
                os.kill(primary["process_id"], signal.SIGCONT)
            wait_for_progress(drivers, "its end")

            for driver in drivers:
                driver.is_stopping = True
                driver.thread.join(120)
                driver.process.stdin.close()
                assert driver.process.wait(120) == 0
                counts = range(1, len(driver.lines) + 1)
                assert driver.lines == [f"{driver.key} {count}\n" for count in counts]
        finally:
            for driver in drivers:
                driver.process.kill()
