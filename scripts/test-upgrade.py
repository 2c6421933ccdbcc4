#!/usr/bin/env python3
"""Upgrades clusters in place from an earlier binary, and checks that no commit is lost.

The format fixtures cannot show this: an extracted directory is a file-level copy. Each case writes
its directories and a backup with OLD_BINARY, kills all nodes, and starts them with NEW_BINARY.
The cases under load also compare every row with what OLD_BINARY reads from a copy of the files.
Needs the Python package `redis`, and `hiredis` to be fast.
"""

import argparse
import hashlib
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event
from typing import Any

import redis

TIMEOUT_S = 30
COMMIT_COUNT = 20
LOAD_OPTIONS = [
    "--commit-rate=4000",
    "--commit-connections=16",
    "--read-rate=0",
    "--shipments=20000",
    "--rows=varied",
    "--import-interval=1",
    "--import-rows=20000",
    "--warm-up=0",
    "--duration=3600",
]
LOAD_LSN = 30_000
"""The load ends once the backup has reached this LSN."""
SMALL_NODE_OPTIONS = ("--memory-limit=512MiB", "--checkpoint-interval=16MiB", "--io-threads=2")

TableHashes = dict[bytes, tuple[int, str]]
"""The row count and the hash of each table."""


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

    def connect(self, timeout_s: float = TIMEOUT_S) -> redis.Redis:
        return redis.Redis.from_url(f"redis://{self.address}?protocol=2", socket_timeout=timeout_s)

    def execute(self, command: str) -> Any:
        """Returns the reply, or None after an error."""
        with suppress(redis.RedisError), self.connect(timeout_s=1) as connection:
            return connection.execute_command(*command.split())
        return None

    def get_info(self) -> dict[str, Any]:
        return self.execute("INFO") or {}

    def hash_tables(self) -> TableHashes:
        """Hashes the columns of each table, and the key, version and values of each row."""
        hashes = {}
        with self.connect() as connection:
            for table, columns in connection.execute_command("TABLE.LIST")[1]:
                row_count, digest, bound = 0, hashlib.sha256(repr(columns).encode()), []
                query = ["READ", "SCAN", table]
                while rows := connection.execute_command(*query, *bound, "LIMIT", 1000)[1][0]:
                    digest.update("".join(map(repr, rows)).encode())
                    row_count, bound = row_count + len(rows), ["AFTER", rows[-1][0]]
                hashes[table] = (row_count, digest.hexdigest())
        return hashes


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

    def create(self, node_count: int, sync_follower_count: int, *options: str) -> None:
        for _ in range(node_count):
            self.add_node(*options)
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
        self.check_upgraded(expected_sync_follower_count)

    def check_upgraded(self, expected_sync_follower_count: int) -> None:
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


@contextmanager
def run_in_background(*command: object) -> Iterator[subprocess.Popen[bytes]]:
    output = subprocess.DEVNULL
    with subprocess.Popen(list(map(str, command)), stdout=output, stderr=output) as process:
        try:
            yield process
        finally:
            process.kill()


def commit_until_stopped(node: Node, stop_event: Event) -> dict[str, int]:
    """Commits until `stop_event` or an error. Returns the LSN of each acknowledged command."""
    lsns = {}
    with suppress(redis.RedisError), node.connect() as connection:
        while not stop_event.is_set():
            index = len(lsns)
            command = f"COMMIT load-{index} INSERT t row-{index} 1 n {index}"
            lsns[command] = connection.execute_command(*command.split())
    return lsns


def run_load(cluster: Cluster, is_killed: bool) -> dict[str, int]:
    """Runs the ledger load and a continuous backup, and stops all nodes with an import open."""
    binary, primary = cluster.old_binary, cluster.nodes[0]
    address, repository = f"--address={primary.address}", f"--repository={cluster.get_backup()}"
    spool = f"--spool-dir={cluster.directory}"
    stop_event = Event()

    def wait_for_field(name: str, minimum: int) -> None:
        cluster.wait_until(f"{name} >= {minimum}", lambda: primary.get_info()[name] >= minimum)

    with (
        ThreadPoolExecutor() as executor,
        run_in_background(binary, "bench", address, *LOAD_OPTIONS) as bench,
        run_in_background(
            binary, "backup", address, repository, spool, "--continuous", "--checkpoint-interval=3s"
        ),
    ):
        try:
            lsns = executor.submit(commit_until_stopped, primary, stop_event)
            wait_for_field("applied_lsn", LOAD_LSN // 2)
            with primary.connect() as connection:
                connection.execute_command("TABLE.ADDCOLUMN", "t", "note", "TEXT")
                connection.execute_command("COMMIT", "-", "DELETERANGE", "t", "row-1", "row-2")
                import_id = connection.execute_command("IMPORT.BEGIN")
                connection.execute_command("IMPORT.PART", import_id, 0, "DELETE", "t", "counter")
                wait_for_field("checkpoint_lsn", LOAD_LSN // 2)
                wait_for_field("backup_lsn", LOAD_LSN)
                assert bench.poll() is None, f"bench has exited with {bench.returncode}"
                if not is_killed:
                    bench.kill()
                    stop_event.set()
                    lsns.result()
                    cluster.wait_until(
                        "all nodes have one LSN",
                        lambda: len({n.get_info()["applied_lsn"] for n in cluster.nodes}) == 1,
                    )
                    for node in cluster.nodes:
                        node.stop(signal.SIGTERM)
        finally:
            for node in filter(lambda node: node.process, cluster.nodes):
                node.process.kill()
            for node in cluster.nodes:
                node.stop()
    return lsns.result()


def hash_directory(cluster: Cluster, binary: Path, directory: Path) -> TableHashes:
    """Serves `directory` without contact to other nodes, hashes its tables and deletes it."""
    node = Node(directory, [*SMALL_NODE_OPTIONS])
    node.start(binary)
    try:
        cluster.wait_until(f"{directory} is read", lambda: node.execute("READ GET t counter"))
        return node.hash_tables()
    finally:
        node.stop()
        shutil.rmtree(directory)


def hash_backup(cluster: Cluster, binary: Path) -> TableHashes:
    directory = cluster.directory / "trial"
    cluster.run_tool(
        binary, "restore", "--repository", cluster.get_backup(), "--data-dir", directory
    )
    return hash_directory(cluster, binary, directory)


def hash_copied_cluster(cluster: Cluster) -> TableHashes:
    """Runs OLD_BINARY on copies of the stopped nodes' directories, at the nodes' addresses."""
    copies = []
    try:
        for node in cluster.nodes:
            directory = node.directory.with_name(f"copy-of-{node.directory.name}")
            shutil.copytree(node.directory, directory)
            copies.append(Node(directory, [*node.options, "--trust-copied-directory"]))
            copies[-1].address = node.address
            copies[-1].start(cluster.old_binary)

        def find_primary() -> Node | None:
            return next((copy for copy in copies if copy.execute("COMMIT.RESOLVE id-1")), None)

        cluster.wait_until("a copy is the primary", find_primary)
        return find_primary().hash_tables()
    finally:
        for copy in copies:
            copy.stop()
            shutil.rmtree(copy.directory)


def upgrade_under_load(
    node_count: int, old_count: int, new_count: int, is_killed: bool
) -> Callable[[Cluster], None]:
    def run_case(cluster: Cluster) -> None:
        cluster.create(node_count, old_count, *SMALL_NODE_OPTIONS)
        acknowledged_lsns = run_load(cluster, is_killed)
        assert acknowledged_lsns, "no commit of the load was acknowledged"
        expected = hash_backup(cluster, cluster.old_binary)
        actual = hash_backup(cluster, cluster.new_binary)
        assert actual == expected, f"the backup has {actual}, expected {expected}"

        expected = hash_copied_cluster(cluster)
        if new_count == 0:
            cluster.nodes[0].options.append("--sync-followers=0")
        for node in cluster.nodes:
            node.start(cluster.new_binary)
        for node in cluster.nodes:
            cluster.check_counter(node)
            actual = node.hash_tables()
            assert actual == expected, f"{node.address} has {actual}, expected {expected}"
            assert node.get_info()["reseed_count"] == 0, f"{node.address} has re-seeded"
        primary = next(node for node in cluster.nodes if node.get_info()["role"] == "primary")
        with primary.connect() as connection:
            for command, expected_lsn in acknowledged_lsns.items():
                lsn = connection.execute_command(*command.split())
                assert lsn == expected_lsn, f"{command} returned {lsn}, expected {expected_lsn}"

        cluster.back_up(cluster.new_binary)
        actual = hash_backup(cluster, cluster.new_binary)
        assert actual == expected, f"the continued backup has {actual}, expected {expected}"
        row_count = sum(count for count, _ in expected.values())
        print(f"compared {row_count} rows and {len(acknowledged_lsns)} commit ids", flush=True)
        cluster.check_upgraded(new_count)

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
    **{
        f"{ending} under load, {counts[0]} nodes, k = {counts[1]} to {counts[2]}": (
            upgrade_under_load(*counts, is_killed=ending == "killed")
        )
        for ending in ("killed", "stopped")
        for counts in ((3, 0, 0), (3, 0, 1), (3, 1, 1), (5, 2, 2))
    },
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
            except (
                AssertionError,
                TimeoutError,
                redis.RedisError,
                subprocess.CalledProcessError,
            ) as error:
                failure_count += 1
                print(f"FAILED: {name}: {error} {getattr(error, 'stderr', '')}", flush=True)
            finally:
                for node in cluster.nodes:
                    node.stop()
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
