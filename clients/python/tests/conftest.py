"""Fixtures that run the binary at `WAYBILL_BINARY`, by default the repository's debug build."""

import os
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from uuid import uuid4

import pytest
import redis

from waybill import Client, Table

REPOSITORY = Path(__file__).parents[3]
BINARY = Path(os.environ.get("WAYBILL_BINARY", REPOSITORY / "target/debug/waybill")).resolve()


@dataclass
class Shipment:
    scan_count: int = 0
    status: str | None = None
    label: bytes | None = None


@dataclass
class Cluster:
    """The address and the initial pid of each node, the primary's first."""

    addresses: list[str]
    pids: list[int]


def wait_for_voters(addresses: list[str]) -> None:
    """Waits for the membership frames, which a slow machine logs after the cluster is ready."""
    deadline = time.monotonic() + 120
    for address in addresses:
        with redis.Redis.from_url(f"redis://{address}") as node:
            while node.info()["voter_count"] < min(len(addresses), 3):
                assert time.monotonic() < deadline, f"timeout waiting for the voters of {address}"
                time.sleep(0.01)


@contextmanager
def run_cluster(
    data_directory: Path,
    follower_count: int,
    serve_options: Sequence[str | Path] = (),
    waits_for_voters: bool = True,
) -> Iterator[Cluster]:
    """Runs `waybill cluster`, which restarts a node that is killed."""
    command = [BINARY, "cluster", "--data-dir", data_directory, "--followers", str(follower_count)]
    command += ["--base-port", "0", "--memory-limit", "512MiB", "--log-retention", "64MiB"]
    command += ["--", *serve_options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as supervisor:
        try:
            assert supervisor.stdout.readline().startswith("NODE")
            rows = [supervisor.stdout.readline().split() for _ in range(1 + follower_count)]
            assert any(line.startswith("cluster is ready") for line in supervisor.stdout)
            addresses = [row[1] for row in rows]
            if waits_for_voters:
                wait_for_voters(addresses)
            yield Cluster(addresses, [int(row[2]) for row in rows])
        finally:
            supervisor.terminate()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory) -> Iterator[Cluster]:
    """A cluster that tests share, and so must not inject faults into."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), follower_count=2) as cluster:
        yield cluster


@pytest.fixture
def private_cluster(tmp_path) -> Iterator[Cluster]:
    with run_cluster(tmp_path / "data", follower_count=1) as cluster:
        yield cluster


@pytest.fixture
def client(cluster) -> Iterator[Client]:
    with Client(cluster.addresses) as client:
        yield client


@pytest.fixture
def shipments(client) -> Table[Shipment]:
    """A new table in the shared cluster."""
    table = Table(f"shipments_{uuid4().hex}", Shipment)
    client.create_table(table)
    return table
