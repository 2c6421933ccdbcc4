#!/usr/bin/env python3
"""Measures what each recovery costs on three local nodes, under the ledger load.

Run it with two values of --shipments, a factor of ten apart. A shipment takes 210 bytes, and the
directory needs room for six copies, plus the log. Every answer of the load is checked.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

from local_nodes import (
    WAYBILL,
    Node,
    Record,
    print_result,
    run_ledger_load,
    run_tool,
    sum_file_bytes,
    wait_until,
)

RETENTION_BYTES = 4 << 20
SERVE_OPTIONS = (
    f"--memory-limit 1GiB --log-retention {RETENTION_BYTES}B --checkpoint-interval 64MiB"
    " --scrub-interval 1s --scrub-period 5s"
).split()


class Cluster:
    def __init__(self, arguments: argparse.Namespace, stack: ExitStack) -> None:
        self.arguments, self.directory = arguments, arguments.directory
        self.repository = self.directory / "repository"
        self.nodes: list[Node] = []
        for index in range(4):
            follow = ["--follow", self.nodes[0].address] if index else []
            path, port = self.directory / f"node{index}", arguments.port + index
            self.nodes.append(stack.enter_context(Node(path, port, *SERVE_OPTIONS, *follow)))
        self.primary, self.follower, _, self.extra_follower = self.nodes
        run_tool("init", "--data-dir", self.primary.directory)
        for node in self.nodes[:3]:
            node.start()
        with self.run_load(1):
            pass

    def run_load(
        self, duration_s: int, damaged_path: Path | None = None
    ) -> AbstractContextManager[Record]:
        rate = self.arguments.commit_rate
        options = f"--shipments {self.arguments.shipments} --duration {duration_s} --no-discovery"
        options += f" --commit-rate {rate} --read-rate {2 * rate} --import-interval 0 --warm-up 0"
        return run_ledger_load(self.nodes[:3], *options.split(), damaged_path=damaged_path)

    def verify_nodes(self) -> None:
        run_tool("verify", "--address", self.primary.address)

    def get_backup_command(self) -> list[str]:
        source = ["--address", self.follower.address, "--no-discovery"]
        return ["backup", *source, "--repository", str(self.repository)]

    @contextmanager
    def archive_log(self) -> Iterator[None]:
        with (self.directory / "backup.log").open("w+") as log:
            command = [WAYBILL, *self.get_backup_command(), "--continuous"]
            with subprocess.Popen(command, stdout=log, stderr=log) as process:
                try:
                    wait_until(lambda: "stored a checkpoint" in Path(log.name).read_text())
                    yield
                finally:
                    process.terminate()


def count_table_bytes(directory: Path) -> int:
    return sum_file_bytes(directory, "store*/*.sst*")


def flip_bit(path: Path) -> None:
    with path.open("r+b") as file:
        offset = path.stat().st_size // 3
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        os.fsync(file.fileno())


def measure_repair(cluster: Cluster, node: Node) -> None:
    node.settle_files()
    path = max(node.directory.glob("store/*.sst"), key=lambda path: path.stat().st_size)
    file_bytes, initial = path.stat().st_size, node.get_info()

    def get_increase(field: str) -> int:
        return node.get_number(field) - int(initial[field])

    with cluster.run_load(12, path) as figures:
        flip_bit(path)
        detection_s = wait_until(
            lambda: get_increase("damaged_file_count") or get_increase("repaired_file_count")
        )
        repair_s = wait_until(lambda: get_increase("repaired_file_count"))
    assert node.get_info()["run_id"] == initial["run_id"]
    assert not get_increase("reseed_count")
    print_result(
        f"flipped bit on a {initial['role']}",
        table_bytes=int(initial["store_file_bytes"]),
        file_bytes=file_bytes,
        detection_s=detection_s,
        repair_s=repair_s,
        received_bytes=get_increase("repair_received_bytes"),
        **figures,
    )
    cluster.verify_nodes()


def measure_repairs(cluster: Cluster) -> None:
    for node in (cluster.follower, cluster.primary):
        measure_repair(cluster, node)


def interrupt_copy(process: subprocess.Popen[bytes], directory: Path, total_bytes: int) -> int:
    """Kills `process` at 80%, and returns the bytes of table files that it has written."""
    while count_table_bytes(directory) < 0.8 * total_bytes:
        assert process.poll() is None, "the copy has ended early"
        process.send_signal(signal.SIGCONT)
        time.sleep(0.002)
        process.send_signal(signal.SIGSTOP)
    process.kill()
    process.wait()
    return count_table_bytes(directory)


def read_missing_bytes(log: str) -> tuple[int, int]:
    """Returns the total and the missing bytes of the last copy in `log`."""
    total, kind, part = re.findall(r"total_bytes=(\d+) (missing|reused)_bytes=(\d+)", log)[-1]
    return int(total), int(part) if kind == "missing" else int(total) - int(part)


def print_resumption(step: str, first_bytes: int, log: str, **figures: object) -> None:
    total_bytes, missing_bytes = read_missing_bytes(log)
    print_result(
        step,
        total_bytes=total_bytes,
        killed_at_percent=100 * first_bytes / total_bytes,
        copied_twice_percent=100 * (first_bytes + missing_bytes - total_bytes) / total_bytes,
        **figures,
    )


def measure_seed(cluster: Cluster) -> None:
    node = cluster.extra_follower
    with cluster.run_load(8) as figures:
        node.spawn("--no-vote")
        assert node.process
        wait_until(lambda: "total_bytes" in node.read_log())
        total_bytes, _ = read_missing_bytes(node.read_log())
        first_bytes = interrupt_copy(node.process, node.directory, total_bytes)
        node.start("--no-vote")
    print_resumption("seed killed", first_bytes, node.read_log(), **figures)
    cluster.verify_nodes()
    node.stop()


def measure_outage(cluster: Cluster) -> None:
    node, primary = cluster.extra_follower, cluster.primary
    options = ("--no-vote", "--repository", cluster.repository)
    shutil.rmtree(cluster.repository, ignore_errors=True)
    with cluster.archive_log():
        node.start(*options)
        node.stop(signal.SIGKILL)
        initial_bytes = primary.get_number("log_written_bytes")
        first_missed_lsn = primary.get_number("durable_lsn") + 1
        while primary.get_number("log_written_bytes") < initial_bytes + 100 * RETENTION_BYTES:
            with cluster.run_load(10):
                pass
        for other in cluster.nodes[:3]:
            other.run_command("DB.CHECKPOINT")
        wait_until(lambda: primary.get_number("first_retained_lsn") > first_missed_lsn)
        log_length = len(node.read_log())
        with cluster.run_load(5) as figures:
            missed_bytes = primary.get_number("log_written_bytes") - initial_bytes
            catch_up_s = node.start(*options)
    log = node.read_log()[log_length:]
    assert "catching up from the repository" in log, log
    assert not re.search("(copying|downloading) a checkpoint", log), log
    print_result(
        "outage of 100 times the retention",
        missed_log_bytes=missed_bytes,
        table_bytes=node.get_number("store_file_bytes"),
        catch_up_s=catch_up_s,
        **figures,
    )
    cluster.verify_nodes()
    node.stop()
    shutil.rmtree(node.directory)


def measure_backups(cluster: Cluster) -> None:
    """The database must be unchanged, so there is no load."""
    node = cluster.follower
    node.settle_files()
    shutil.rmtree(cluster.repository, ignore_errors=True)
    first, second = (run_tool(*cluster.get_backup_command()) for _ in range(2))
    table_bytes = node.get_number("store_file_bytes")
    print_result(
        "second backup",
        table_bytes=table_bytes,
        first_s=first.duration_s,
        second_s=second.duration_s,
        read_percent=100 * second.read_bytes / table_bytes,
    )


def measure_restore(cluster: Cluster) -> None:
    run_tool(*cluster.get_backup_command(), "--allow-gaps")
    directory = cluster.directory / "restored"
    command = [WAYBILL, "restore", "--repository", cluster.repository, "--data-dir", directory]
    with cluster.run_load(5) as figures:
        with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
            assert process.stderr
            line = next(line for line in process.stderr if b"total_bytes" in line).decode()
            first_bytes = interrupt_copy(process, directory, read_missing_bytes(line)[0])
        log = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    print_resumption("restore killed", first_bytes, log, **figures)
    shutil.rmtree(directory)


CASES = {
    "backup": measure_backups,
    "restore": measure_restore,
    "repair": measure_repairs,
    "seed": measure_seed,
    "outage": measure_outage,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new; removed after a success")
    parser.add_argument("--shipments", type=int, default=1_000_000)
    parser.add_argument("--commit-rate", type=int, default=40_000, help="with twice the reads")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--port", type=int, default=7400, help="the first of four")
    arguments = parser.parse_args()
    arguments.directory.mkdir()
    with ExitStack() as stack:
        cluster = Cluster(arguments, stack)
        for case in arguments.cases:
            CASES[case](cluster)
    shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
