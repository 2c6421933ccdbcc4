"""The client leaves nodes that are foreign, deposed, isolated, slow or hard to resolve."""

import re
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import pytest
import redis
from conftest import Shipment
from proxy import Proxy

from waybill import (
    Client,
    ConnectError,
    IneligibleNodeError,
    ServerError,
    Transaction,
    WaybillError,
    session,
)
from waybill.topology import Status, Topology

NO_TIMEOUT = {"connect_timeout": 3600, "request_timeout": 3600}


class ObservedNode(Proxy):
    """Records the commands for a node, replaces fields of its `INFO`, and can ignore requests."""

    def __init__(self, target_address: str, **fields: object) -> None:
        super().__init__(target_address)
        self.fields = fields
        self.commands: list[bytes] = []
        self.ignored_pattern = b"(?!)"
        self.error_replies: dict[bytes, bytes] = {}
        self.intercept_request = self._intercept_request

    def _intercept_request(self, chunk: bytes) -> bytes | None:
        name = chunk.split(b"\r\n")[2]
        if re.match(self.ignored_pattern, name):
            return b""
        if name not in (b"HELLO", b"CLIENT", b"INFO"):
            self.commands.append(name)
        if name in self.error_replies:
            return b"-%s\r\n" % self.error_replies[name]
        if name != b"INFO" or not self.fields:
            return None
        with redis.Redis.from_url(f"redis://{self.target_address}") as node:
            node.set_response_callback("INFO", bytes)
            info = node.execute_command("INFO")
        for field, value in self.fields.items():
            info = re.sub(rf"(?m)^{field}:[^\r]*".encode(), f"{field}:{value}".encode(), info)
        return b"$%d\r\n%s\r\n" % (len(info), info)


@pytest.fixture
def nodes(cluster) -> Iterator[list[ObservedNode]]:
    with ExitStack() as stack:
        yield [stack.enter_context(ObservedNode(address)) for address in cluster.addresses]


def list_addresses(nodes: list[ObservedNode]) -> list[str]:
    return [node.address for node in nodes]


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"database_id": "other"}, "belongs to database other"),
        ({"database_id": ""}, "has no database yet"),
        ({"term": 0}, "is in term 0, but this client has seen term 1"),
    ],
)
def test_no_request_reaches_another_database_or_an_earlier_term(nodes, shipments, fields, expected):
    node = nodes[0]
    with Client(node.address, retry_timeout=0.2) as client:
        node.fields = fields
        node.close_connections()
        for request in [
            lambda: client.get(shipments, "a"),
            lambda: client.commit(Transaction().delete(shipments, "a")),
            client.begin_import,
            client.open_snapshot,
            lambda: client.open_feed(0).read_page(0),
        ]:
            with pytest.raises(IneligibleNodeError, match=expected):
                request()
    assert node.commands == []


def test_majority_decides_the_database_and_a_tie_is_an_error(nodes, shipments):
    nodes[1].fields = {"database_id": "other", "term": 9, "log_term": 9, "role": "primary"}
    with pytest.raises(IneligibleNodeError, match="different databases"):
        Client(list_addresses(nodes[:2]))
    with Client(list_addresses(nodes)) as client:
        for _ in range(5):
            client.commit(Transaction().delete(shipments, "a"))
            client.start_session().get(shipments, "a")
    assert nodes[1].commands == []


def test_client_does_not_return_to_a_deposed_primary(cluster, nodes, shipments):
    successor = nodes[0]
    with ObservedNode(cluster.addresses[0], term=0) as deposed:
        addresses = list_addresses([deposed, successor])
        with Client(addresses, retry_timeout=0.5) as client:
            client.commit(Transaction().delete(shipments, "a"))
            successor.intercept_request = lambda chunk: b"-LOADING test\r\n"
            with pytest.raises(WaybillError, match=r"LOADING|term 0"):
                client.commit(Transaction().delete(shipments, "a"))
            with pytest.raises(WaybillError, match=r"LOADING|term 0"):
                client.get(shipments, "a")
    assert deposed.commands == []


@pytest.mark.parametrize("is_in_flight", [False, True])
def test_connection_keeps_its_term_after_its_address_moves(cluster, shipments, is_in_flight):
    def move_address() -> None:
        service.target_address = successor.address
        # An import holds a connection, so that one of them needs a new one.
        while not successor.commands:
            imports.enter_context(client.begin_import())

    def intercept_request(chunk: bytes) -> None:
        if is_in_flight and b"COMMIT" in chunk and not successor.commands:
            move_address()

    with (
        ObservedNode(cluster.addresses[0], run_id=1) as deposed,
        ObservedNode(cluster.addresses[0], run_id=2, term=2, log_term=2) as successor,
        Proxy(deposed.address) as service,
        Client(service.address) as client,
        ExitStack() as imports,
    ):
        service.intercept_request = intercept_request
        if not is_in_flight:
            imports.enter_context(client.begin_import())
            move_address()
            imports.close()
        client.commit(Transaction().delete(shipments, "a"))
    assert b"COMMIT" in successor.commands
    assert deposed.commands.count(b"COMMIT") == is_in_flight


def test_reads_use_the_primary_only_just_after_a_commit(nodes, shipments, monkeypatch):
    monkeypatch.setattr("waybill.monitor.SURVEY_GRACE_PERIOD_S", 3600)
    monkeypatch.setattr(session, "FOLLOWER_DELAY_S", 3600)
    monkeypatch.setattr("waybill.topology.LATENESS_MARGIN_S", 3600)
    with Client(list_addresses(nodes)) as client:
        client.commit(Transaction().delete(shipments, "a"))
        for reader in [client] * 3 + [client.start_session()] * 10:
            reader.get(shipments, "a")
    assert [node.commands.count(b"READ") for node in nodes] == [3, 5, 5]


@pytest.mark.parametrize("ignored_pattern", [b"", b"READ"])
def test_reads_leave_followers_that_do_not_answer(client, nodes, shipments, ignored_pattern):
    with Client(list_addresses(nodes), **NO_TIMEOUT) as reader:
        reader.observe_lsn(client.session_lsn)
        nodes[1].ignored_pattern = nodes[2].ignored_pattern = ignored_pattern
        for _ in range(10):
            assert reader.get(shipments, "a") is None


@pytest.mark.parametrize(
    "error_reply",
    [
        b"CORRUPT table file",
        b"TRUNCATED cursor 1",
        b"NOPERM read",
        b"TRYAGAIN LSN 9 was not reached within 1000 ms",
    ],
)
@pytest.mark.parametrize("is_primary_listed", [False, True])
def test_primary_answers_what_no_follower_can(
    client, nodes, shipments, monkeypatch, error_reply, is_primary_listed
):
    monkeypatch.setattr("waybill.router.SUSPENSION_S", 0)
    monkeypatch.setattr("waybill.topology.LATENESS_MARGIN_S", 3600)
    lsn = client.commit(Transaction().put(shipments, "a", Shipment()))
    for follower in nodes[1:]:
        follower.error_replies = dict.fromkeys([b"READ", b"FEED.READ"], error_reply)
    with Client(list_addresses(nodes if is_primary_listed else nodes[1:])) as reader:
        reader.observe_lsn(lsn)
        assert reader.get(shipments, "a").version == lsn
        assert reader.open_feed(lsn - 1).read_page()[0].lsn == lsn


def test_read_that_overloaded_followers_refuse_does_not_move_to_the_primary(
    nodes, shipments, monkeypatch
):
    monkeypatch.setattr("waybill.monitor.SURVEY_GRACE_PERIOD_S", 3600)
    monkeypatch.setattr("waybill.topology.LATENESS_MARGIN_S", 3600)
    for follower in nodes[1:]:
        follower.error_replies = {b"READ": b"TRYAGAIN the disk is overloaded: 16 reads are waiting"}
    with Client(list_addresses(nodes), retry_timeout=0.3) as reader:
        for _ in range(3):
            with pytest.raises(ServerError, match="is overloaded"):
                reader.get(shipments, "a")
    assert nodes[0].commands == []


def test_halted_follower_leaves_the_session_as_it_is(client, nodes, shipments):
    nodes[1].error_replies = {b"READ": b"DIVERGED the upstream has another database"}
    with Client(nodes[1].address, retry_timeout=0) as reader:
        reader.observe_lsn(client.session_lsn)
        with pytest.raises(IneligibleNodeError, match="it has halted"):
            reader.get(shipments, "a")
        assert reader.session_lsn == client.session_lsn


def test_error_of_every_node_is_reported(nodes, shipments, monkeypatch):
    monkeypatch.setattr("waybill.monitor.SURVEY_GRACE_PERIOD_S", 3600)
    for node in nodes:
        node.error_replies = {b"READ": b"CORRUPT table file"}
    with (
        Client(list_addresses(nodes), retry_timeout=3600) as reader,
        pytest.raises(ServerError, match=r"^CORRUPT table file \(node 127"),
    ):
        reader.get(shipments, "a")
    assert [node.commands for node in nodes] == [[b"READ"]] * 3


def test_columns_are_checked_within_the_read(client, nodes, shipments):
    with Client(list_addresses(nodes)) as reader:
        reader.observe_lsn(client.session_lsn)
        assert reader.get(shipments, "a") is None
    assert [command for node in nodes for command in node.commands] == [b"READ"]


def test_requests_wait_for_a_majority_of_the_listed_nodes(cluster, nodes, shipments):
    deletion = Transaction().delete(shipments, "a")
    for node in nodes:
        node.error_replies = {b"INFO": b"LOADING test"}
    with ObservedNode(cluster.addresses[0], database_id="other", term=9, log_term=9) as foreign:
        addresses = list_addresses([foreign, *nodes[:2]])
        with Client(addresses, retry_timeout=0.2) as client:
            for request in [lambda: client.commit(deletion), lambda: client.get(shipments, "a")]:
                with pytest.raises(IneligibleNodeError, match="only 1 of 3 listed nodes"):
                    request()
        with Client(addresses) as client:
            for node in nodes:
                node.error_replies = {}
            client.commit(deletion)
    assert foreign.commands == []


def test_one_node_with_the_cluster_name_outweighs_a_majority(nodes, shipments):
    nodes[0].fields = {"cluster_name": "ledger"}
    nodes[1].fields = nodes[2].fields = {"database_id": "other"}
    with Client(list_addresses(nodes), cluster_name="ledger") as client:
        client.commit(Transaction().delete(shipments, "a"))
        client.start_session().get(shipments, "a")
    assert nodes[1].commands == nodes[2].commands == []
    with pytest.raises(IneligibleNodeError, match="cluster name 'staging'"):
        Client(list_addresses(nodes), cluster_name="staging")


def test_term_without_a_primary_deposes_no_node(nodes, shipments):
    nodes[1].fields = {"term": 2}
    with Client(list_addresses(nodes[:2]), retry_timeout=0) as client:
        assert client.commit(Transaction().delete(shipments, "a")) > 0


def test_reads_continue_on_the_primary_that_a_lost_follower_has_named(nodes, shipments):
    with Client(nodes[1].address) as reader:
        nodes[1].is_reply_lost = lambda chunk: True
        assert reader.get(shipments, "a") is None


def test_read_outlasts_the_request_timeout_while_its_reply_arrives(client, nodes, shipments):
    client.commit(Transaction().put(shipments, "a", Shipment(label=bytes(40 << 16))))
    with Client(nodes[0].address, request_timeout=3, retry_timeout=0) as reader:
        nodes[0].is_reply_lost = lambda chunk: time.sleep(0.1 * len(chunk) / (1 << 16))
        assert reader.get(shipments, "a")


def test_hedges_of_late_reads_are_bounded():
    topology = Topology(["a:1", "b:1", "c:1"], None)
    for node in topology.nodes:
        topology.record_status(node, Status("own", is_serving=True), now=0)
    topology.finish_survey()
    hedges = [topology.choose_hedge([topology.choose_reader(False, 0)], 0) for _ in range(10_000)]
    assert 1000 <= len(list(filter(None, hedges))) <= 1100


def test_feed_and_snapshot_do_not_stay_on_an_isolated_follower(client, nodes, shipments):
    isolated = nodes[1]
    isolated.fields = {"lag_ms": 60_000, "applied_lsn": 1}
    with Client(isolated.address, retry_timeout=0.2) as reader:
        for request in [reader.open_snapshot, lambda: reader.open_feed().read_page(0)]:
            with pytest.raises(IneligibleNodeError, match="lag of 60000 ms"):
                request()
    with Client(isolated.address, max_lag=3600) as reader:
        reader.open_snapshot().close()
    isolated.commands.clear()
    with Client(list_addresses(nodes[:2])) as reader:
        reader.open_snapshot().close()
        assert reader.open_feed(client.session_lsn).read_page(0) == []
    assert b"SNAPSHOT.OPEN" not in isolated.commands


@contextmanager
def listen_silently(host: str, port: int) -> Iterator[None]:
    """Fills the queue of a listener, so that the kernel ignores further handshakes."""
    with ExitStack() as stack:
        stack.enter_context(socket.create_server((host, port), backlog=0))
        stack.enter_context(closing(socket.create_connection((host, port))))
        yield


def test_name_with_a_silent_server_and_a_dead_address_connects(nodes, shipments, monkeypatch):
    port, look_up = nodes[0].server_address[1], socket.getaddrinfo
    answers = threading.Semaphore(0)

    def look_up_mock_name(host, *arguments, **options):
        if host != "db.invalid":
            return look_up(host, *arguments, **options)
        answers.acquire()
        return [look_up(f"127.0.0.{index}", *arguments, **options)[0] for index in (2, 1)]

    monkeypatch.setattr(socket, "getaddrinfo", look_up_mock_name)
    with pytest.raises(ConnectError, match=r"name resolution timed out after 0\.1 s"):
        Client(f"db.invalid:{port}", request_timeout=0.1)
    answers.release(2)
    with listen_silently("127.0.0.2", port), Client(f"db.invalid:{port}", **NO_TIMEOUT) as client:
        nodes[0].close_connections()
        assert client.commit(Transaction().put(shipments, "a", Shipment())) > 0
    answers.release()


def test_snapshot_avoids_a_damaged_follower(nodes):
    for follower in nodes[1:]:
        follower.fields = {"health": "failing\r\nproblem0:stored data is damaged: a.sst"}
    with Client(list_addresses(nodes)) as client:
        client.open_snapshot().close()
    assert b"SNAPSHOT.OPEN" in nodes[0].commands


def test_snapshot_avoids_a_warming_follower(nodes):
    for follower in nodes[1:]:
        follower.fields = {"warming": "1"}
    with Client(list_addresses(nodes)) as client:
        client.open_snapshot().close()
    assert b"SNAPSHOT.OPEN" in nodes[0].commands


def test_reads_prefer_a_damaged_follower_to_an_isolated_one():
    topology = Topology(["damaged:1", "isolated:1"], None)
    damaged, isolated = topology.nodes
    damaged.status = Status("own", is_serving=True, is_damaged=True)
    isolated.status = Status("own", is_serving=True, lag_ms=60_000)
    topology._database_id = "own"
    assert topology._get_read_rank(damaged, 0) < topology._get_read_rank(isolated, 0)


@pytest.mark.parametrize("max_lsn_age", [0, 3600], ids=["by_probe", "by_commit"])
def test_commits_reach_the_primary_to_which_their_only_address_has_moved(
    cluster, shipments, monkeypatch, max_lsn_age
):
    deletion = Transaction().delete(shipments, "a")
    with (
        ObservedNode(cluster.addresses[0], run_id=1) as former,
        Proxy(former.address) as service,
        Client(service.address, retry_timeout=10) as client,
    ):
        # Each import holds a connection, so the pool then has enough for all probes and retries.
        with ExitStack() as imports:
            for _ in range(4):
                imports.enter_context(client.begin_import())
        client.commit(deletion)
        monkeypatch.setattr("waybill.router.MAX_PRIMARY_LSN_AGE_S", max_lsn_age)
        former.fields = {"run_id": 1, "role": "follower", "primary_address": ""}
        former.error_replies = {b"COMMIT": b"READONLY this node is a follower"}
        service.target_address = cluster.addresses[0]
        client.commit(deletion)


def test_reads_prefer_the_followers_of_the_own_zone():
    topology = Topology(["primary:1", "distant:1", "local:1"], None, zone="east")
    _, distant, local = topology.nodes
    for node, zone in zip(topology.nodes, ["east", "west", "east"], strict=True):
        is_primary = node.address == "primary:1"
        status = Status(database_id="own", zone=zone, is_primary=is_primary, is_serving=True)
        topology.record_status(node, status, 0)
    topology.finish_survey()
    assert {topology.choose_reader(False, 0) for _ in range(4)} == {local}
    local.suspension_end = 1
    assert {topology.choose_reader(False, 0) for _ in range(4)} == {distant}


def test_client_reads_the_zone_of_each_node(nodes):
    nodes[2].fields = {"zone": "east"}
    with Client(list_addresses(nodes), zone="east") as client:
        topology = client._session.router.monitor.topology
        deadline = time.monotonic() + 120
        while {topology.choose_reader(False, 0).address for _ in range(4)} != {nodes[2].address}:
            assert time.monotonic() < deadline


def test_write_in_flight_moves_to_a_new_process_at_the_same_address(nodes, shipments):
    primary = nodes[0]
    intercept_request = primary.intercept_request

    def replace_process(chunk: bytes) -> bytes | None:
        if b"COMMIT" not in chunk or primary.fields:
            return intercept_request(chunk)
        primary.fields = {"run_id": 1}
        return b""

    primary.intercept_request = replace_process
    with Client(primary.address, **NO_TIMEOUT) as client, ThreadPoolExecutor() as executor:
        commit = executor.submit(client.commit, Transaction().delete(shipments, "a"))
        try:
            assert commit.result(timeout=120) > 0
        finally:
            primary.close_connections()
