#!/usr/bin/env python3
"""Upgrades clusters in place from an earlier binary, and checks that no commit is lost.

The format fixtures cannot show this: an extracted directory is a file-level copy. Each case writes
its directories and a backup with OLD_BINARY, kills all nodes, and starts them with NEW_BINARY.
Needs the Python package `redis`.
"""

import argparse
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import redis

TIMEOUT_S = 30
COMMIT_COUNT = 20


class Node:
    def __init__(self, directory: Path, options: list[str]) -> None:
        self.directory, self.options = directory, options
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        self.process: subprocess.Popen[bytes] | None = None

    def start(self, binary: Path) -> None:
        command = [str(binary), "serve", f"--data-dir={self.directory}", f"--listen={self.address}"]
        with self.directory.with_suffix(".log").open("ab") as log:
            self.process = subprocess.Popen([*command, *self.options], stdout=log, stderr=log)

    def stop(self, signal_number: int = signal.SIGKILL) -> None:
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()
            self.process = None

    def execute(self, command: str) -> Any:
        """Returns the reply, or None after an error."""
        url = f"redis://{self.address}?protocol=2"
        with suppress(redis.RedisError), redis.Redis.from_url(url, socket_timeout=1) as connection:
            return connection.execute_command(*command.split())
        return None

    def get_info(self) -> dict[str, Any]:
        return self.execute("INFO") or {}


class Cluster:
    def __init__(self, directory: Path, old_binary: Path, new_binary: Path) -> None:
        self.directory, self.old_binary, self.new_binary = directory, old_binary, new_binary
        self.nodes: list[Node] = []
        self.commit_count = 0

    def wait_until(self, description: str, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while not condition():
            if time.monotonic() > deadline:
                names = ("role", "state", "term", "sync_followers", "voter_count", "progress")
                infos = [[node.get_info().get(name) for name in names] for node in self.nodes]
                raise TimeoutError(f"timeout waiting until {description}: {infos}")
            time.sleep(0.02)

    def run_tool(self, binary: Path, *arguments: object) -> None:
        subprocess.run([str(binary), *map(str, arguments)], check=True, capture_output=True)

    def add_node(self, *options: str, upstream_index: int = 0) -> Node:
        follow = [f"--follow={self.nodes[upstream_index].address}"] if self.nodes else []
        node = Node(self.directory / f"node-{len(self.nodes)}", [*follow, *options])
        if not self.nodes:
            self.run_tool(self.old_binary, "init", "--data-dir", node.directory)
        self.nodes.append(node)
        node.start(self.old_binary)
        self.wait_until("the node serves", lambda: node.get_info().get("state") == "serving")
        return node

    def create(self, node_count: int, sync_follower_count: int) -> None:
        for _ in range(node_count):
            self.add_node()
        primary = self.nodes[0]
        self.wait_until("all vote", lambda: primary.get_info()["voter_count"] == node_count)
        assert primary.execute(f"CLUSTER.SYNC {sync_follower_count}")
        assert primary.execute("TABLE.CREATE t n INT")
        self.commit_rows()
        assert primary.execute("DB.CHECKPOINT")
        self.commit_rows()
        self.back_up(self.old_binary)

    def back_up(self, binary: Path) -> None:
        addresses = ",".join(node.address for node in self.nodes if node.process)
        self.run_tool(binary, "backup", "--address", addresses, "--repository", self.get_backup())

    def get_backup(self) -> Path:
        return self.directory / "backup"

    def commit_rows(self) -> None:
        for _ in range(COMMIT_COUNT):
            self.commit_count += 1
            command = f"COMMIT id-{self.commit_count} INCR t counter n 1"
            self.wait_until(
                "a node commits", lambda text=command: any(n.execute(text) for n in self.nodes)
            )

    def check_counter(self, node: Node) -> None:
        expected = str(self.commit_count).encode()
        self.wait_until(
            f"{node.address} answers", lambda: node.execute("READ LATEST GET t counter")
        )
        reply = node.execute("READ LATEST TIMEOUT 900 GET t counter")
        assert reply[1][0][2][1] == expected, f"{node.address} has {reply}, expected {expected!r}"

    def upgrade(self, expected_sync_follower_count: int) -> None:
        for node in self.nodes:
            node.stop()
        for node in self.nodes:
            node.start(self.new_binary)
        for node in self.nodes:
            self.check_counter(node)
        self.wait_until(
            f"k is {expected_sync_follower_count}",
            lambda: all(
                node.get_info()["sync_followers"] == expected_sync_follower_count
                for node in self.nodes
            ),
        )
        self.commit_rows()
        for node in self.nodes:
            self.check_counter(node)
            assert node.get_info()["reseed_count"] == 0, f"{node.address} has re-seeded"
        self.back_up(self.new_binary)
        restored = Node(self.directory / "restored", [])
        options = ["--repository", self.get_backup(), "--data-dir", restored.directory]
        self.run_tool(self.new_binary, "restore", *options)
        self.nodes.append(restored)
        restored.start(self.new_binary)
        self.check_counter(restored)


def upgrade_plain(node_count: int, old_count: int, new_count: int) -> Callable[[Cluster], None]:
    def run_case(cluster: Cluster) -> None:
        cluster.create(node_count, old_count)
        cluster.upgrade(new_count)

    return run_case


def upgrade_with_opt_out(cluster: Cluster) -> None:
    cluster.create(5, 0)
    cluster.nodes[0].options.append("--sync-followers=0")
    cluster.upgrade(0)


def upgrade_with_leaf_and_observer(cluster: Cluster) -> None:
    cluster.create(2, 0)
    cluster.add_node(upstream_index=1)
    cluster.add_node("--no-vote")
    cluster.commit_rows()
    cluster.upgrade(0)


def upgrade_after_switchover(sync_follower_count: int) -> Callable[[Cluster], None]:
    def run_case(cluster: Cluster) -> None:
        cluster.create(3, sync_follower_count)
        cluster.run_tool(cluster.old_binary, "promote", "--address", cluster.nodes[1].address)
        cluster.commit_rows()
        cluster.upgrade(1)

    return run_case


def upgrade_after_forced_promotion(cluster: Cluster) -> None:
    cluster.create(3, 0)
    lsn = cluster.nodes[0].get_info()["applied_lsn"]
    assert cluster.nodes[1].execute(f"READ MINLSN {lsn} GET t counter")
    cluster.nodes[0].stop()
    address = cluster.nodes[1].address
    cluster.run_tool(cluster.old_binary, "promote", "--accept-data-loss", "--address", address)
    cluster.commit_rows()
    cluster.upgrade(1)


def upgrade_during_change(
    node_count: int, sync_follower_count: int, command: str, expected_count: int
) -> Callable[[Cluster], None]:
    """The followers are paused, so only the primary has the change. `{}` is the last node."""

    def run_case(cluster: Cluster) -> None:
        cluster.create(node_count, sync_follower_count)
        primary, lsn = cluster.nodes[0], cluster.nodes[0].get_info()["durable_lsn"]
        for node in cluster.nodes[1:]:
            assert node.process
            node.process.send_signal(signal.SIGSTOP)
        primary.execute(command.format(cluster.nodes[-1].address))
        assert primary.get_info()["durable_lsn"] > lsn, "the change is not logged"
        cluster.upgrade(expected_count)

    return run_case


def upgrade_after_repair(sync_follower_count: int, index: int) -> Callable[[Cluster], None]:
    def run_case(cluster: Cluster) -> None:
        cluster.create(3, sync_follower_count)
        node, source = cluster.nodes[index], cluster.nodes[1 - index]
        node.stop()
        (node.directory / "wal/witness").unlink()
        options = ["--data-dir", node.directory, "--address", source.address, "--accept-data-loss"]
        cluster.run_tool(cluster.old_binary, "repair", *options)
        node.start(cluster.old_binary)
        cluster.wait_until("the node serves", lambda: node.get_info().get("state") == "serving")
        cluster.commit_rows()
        cluster.upgrade(1)

    return run_case


CASES = {
    "one node": upgrade_plain(1, 0, 0),
    "two nodes, k = 0": upgrade_plain(2, 0, 0),
    "two nodes, k = 1": upgrade_plain(2, 1, 1),
    "three nodes, k = 0": upgrade_plain(3, 0, 1),
    "three nodes, k = 1": upgrade_plain(3, 1, 1),
    "three nodes, k = 2": upgrade_plain(3, 2, 2),
    "five nodes, k = 0": upgrade_plain(5, 0, 1),
    "five nodes, k = 1": upgrade_plain(5, 1, 1),
    "five nodes, k = 2": upgrade_plain(5, 2, 2),
    "five nodes, --sync-followers 0": upgrade_with_opt_out,
    "a leaf and a follower without a vote": upgrade_with_leaf_and_observer,
    "after a switchover, k = 0": upgrade_after_switchover(0),
    "after a switchover, k = 1": upgrade_after_switchover(1),
    "after a forced promotion": upgrade_after_forced_promotion,
    "pending removal, k = 0": upgrade_during_change(4, 0, "CLUSTER.REMOVE {}", 1),
    "pending removal, k = 1": upgrade_during_change(4, 1, "CLUSTER.REMOVE {}", 1),
    "pending rise of k": upgrade_during_change(3, 0, "CLUSTER.SYNC 1", 1),
    "pending change from k = 1 to 2": upgrade_during_change(5, 1, "CLUSTER.SYNC 2", 2),
    "after a repair of a follower, k = 1": upgrade_after_repair(1, 1),
    "after a repair of the primary, k = 0": upgrade_after_repair(0, 0),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path, metavar="OLD_BINARY")
    parser.add_argument("new_binary", type=Path, metavar="NEW_BINARY")
    parser.add_argument("--filter", default="", help="runs the cases whose names contain this")
    options = parser.parse_args()
    failure_count = 0
    for name in filter(lambda name: options.filter in name, CASES):
        with tempfile.TemporaryDirectory() as directory:
            cluster = Cluster(Path(directory), options.old_binary, options.new_binary)
            try:
                CASES[name](cluster)
                print(f"passed: {name}", flush=True)
            except (AssertionError, TimeoutError, subprocess.CalledProcessError) as error:
                failure_count += 1
                print(f"FAILED: {name}: {error} {getattr(error, 'stderr', '')}", flush=True)
            finally:
                for node in cluster.nodes:
                    node.stop()
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
