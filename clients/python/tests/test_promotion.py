"""The client while another node becomes the primary."""

import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
import redis
from conftest import BINARY, Cluster, Shipment, run_cluster

from waybill import Client, Scan, ServerError, Table, Transaction

SHIPMENTS = Table("shipments", Shipment)
NO_ELECTION = ["--election-timeout", "1h"]
TIMEOUT_S = 120
"""Only bounds a hung test."""


def run_subcommand(address: str, *arguments: str) -> str:
    command = [BINARY, *arguments, "--address", address]
    return subprocess.check_output(command, text=True, timeout=TIMEOUT_S)


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition did not hold within {TIMEOUT_S} s"
        time.sleep(0.01)


def set_sync_followers(cluster: Cluster, count: int) -> None:
    run_subcommand(cluster.addresses[0], "member", "sync-followers", str(count))


@contextmanager
def run_load(client: Client) -> Iterator[Callable[[], None]]:
    """Increments a counter on four threads, and checks that each commit counts once.

    Yields a function that waits for further commits.
    """
    lsns: list[int] = []
    is_stopped = threading.Event()

    def increment_counter() -> None:
        while not is_stopped.is_set():
            lsn = client.commit(Transaction().increment(SHIPMENTS, "a", "scan_count"))
            lsns.append(lsn)
            assert client.get(SHIPMENTS, "a").version >= lsn

    def wait_for_commits() -> None:
        expected_count = len(lsns) + 50
        wait_until(lambda: len(lsns) >= expected_count or any(task.done() for task in tasks))

    client.create_table(SHIPMENTS)
    with ThreadPoolExecutor(4) as executor:
        tasks = [executor.submit(increment_counter) for _ in range(4)]
        try:
            wait_for_commits()
            yield wait_for_commits
            wait_for_commits()
        finally:
            is_stopped.set()
    for task in tasks:
        task.result()
    assert client.get(SHIPMENTS, "a").value.scan_count == len(lsns) == len(set(lsns))


@pytest.mark.parametrize("sync_follower_count", [0, 1])
def test_commits_count_once_across_switchovers(tmp_path, sync_follower_count):
    with run_cluster(tmp_path / "data", 2, NO_ELECTION) as cluster:
        set_sync_followers(cluster, sync_follower_count)
        # The client learns the other addresses from `READONLY` replies.
        with Client(cluster.addresses[0]) as client, run_load(client) as wait_for_commits:
            for index in [1, 2, 0]:
                run_subcommand(cluster.addresses[index], "promote")
                wait_for_commits()


def test_commits_count_once_across_an_election_beside_a_frozen_primary(tmp_path):
    with run_cluster(tmp_path / "data", 2, ["--election-timeout", "2s"]) as cluster:
        set_sync_followers(cluster, 1)
        client = Client(cluster.addresses, request_timeout=1, retry_timeout=TIMEOUT_S)
        with client, run_load(client) as wait_for_commits:
            os.kill(cluster.pids[0], signal.SIGSTOP)
            try:
                wait_for_commits()
            finally:
                os.kill(cluster.pids[0], signal.SIGCONT)


def test_commit_leaves_a_frozen_primary_before_its_request_timeout(tmp_path):
    with run_cluster(tmp_path / "data", 2, ["--election-timeout", "2s"]) as cluster:
        set_sync_followers(cluster, 1)
        # An attempt that timed out would leave no time for another.
        with Client(
            cluster.addresses, request_timeout=TIMEOUT_S, retry_timeout=TIMEOUT_S
        ) as client:
            first_lsn = client.create_table(SHIPMENTS)
            os.kill(cluster.pids[0], signal.SIGSTOP)
            try:
                assert client.commit(Transaction().delete(SHIPMENTS, "a")) > first_lsn
            finally:
                os.kill(cluster.pids[0], signal.SIGCONT)


def test_switchover_aborts_an_open_import(tmp_path):
    with run_cluster(tmp_path / "data", 1, NO_ELECTION) as cluster:
        set_sync_followers(cluster, 0)
        with Client(cluster.addresses) as client:
            client.create_table(SHIPMENTS)
            with client.begin_import() as manifest:
                manifest.put(SHIPMENTS, "a", Shipment())
                manifest.flush()
                run_subcommand(cluster.addresses[1], "promote")
                with pytest.raises(ServerError, match="is not open"):
                    manifest.commit()
            assert client.scan(Scan(SHIPMENTS, limit=1)) == []


def test_session_learns_of_a_discarded_commit_after_a_later_one(tmp_path):
    with (
        run_cluster(tmp_path / "data", 1, NO_ELECTION) as cluster,
        Client(cluster.addresses) as client,
    ):
        unaffected, receiver = client.start_session(), client.start_session()
        lsn = unaffected.create_table(SHIPMENTS)
        with redis.Redis.from_url(f"redis://{cluster.addresses[1]}") as follower:
            wait_until(lambda: follower.info()["applied_lsn"] >= lsn)
        # The frozen primary could have acknowledged this LSN without shipping it.
        discarded_lsn = lsn + 1000
        client.observe_lsn(discarded_lsn)
        os.kill(cluster.pids[0], signal.SIGSTOP)
        try:
            run_subcommand(
                cluster.addresses[1], "promote", "--accept-data-loss", "--without-majority"
            )
            for session in (unaffected, client, receiver):
                session.commit(Transaction().increment(SHIPMENTS, "a", "scan_count"))
            receiver.observe_lsn(discarded_lsn)
            for session in (client, receiver):
                with pytest.raises(ServerError, match=f"^DIVERGED LSN {discarded_lsn} "):
                    session.get(SHIPMENTS, "a")
            for session in (unaffected, client, receiver):
                assert session.get(SHIPMENTS, "a").value.scan_count == 3

            reader = client.start_session()
            reader.observe_lsn(discarded_lsn)
            with pytest.raises(ServerError, match=r"^DIVERGED"):
                reader.get(SHIPMENTS, "a")
            assert reader.session_lsn >= lsn
            assert reader.get(SHIPMENTS, "a")
        finally:
            os.kill(cluster.pids[0], signal.SIGCONT)
