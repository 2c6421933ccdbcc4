"""The client while connections and nodes fail."""

import itertools
import os
import signal
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import Shipment, run_cluster
from proxy import Proxy

from waybill import (
    Client,
    ConflictError,
    OutcomeUnknownError,
    PipelineError,
    Scan,
    ServerError,
    Table,
    Transaction,
    WaybillError,
)


@pytest.fixture
def proxy(cluster):
    """A proxy in front of the primary."""
    with Proxy(cluster.addresses[0]) as proxy:
        yield proxy


def lose_replies(proxy: Proxy, prefix: bytes, indexes: set[int]) -> None:
    """Loses the replies that have `indexes` among those that start with `prefix`."""
    counter = itertools.count()
    proxy.is_reply_lost = lambda chunk: chunk.startswith(prefix) and next(counter) in indexes


def reply_to_command(proxy: Proxy, name: bytes, reply: bytes) -> None:
    proxy.intercept_request = lambda chunk: reply if b"\r\n%s\r\n" % name in chunk else None


def test_commit_with_lost_replies_applies_once(proxy, shipments):
    with Client(proxy.address) as client:
        lose_replies(proxy, b":", {0, 1})
        client.commit(Transaction().increment(shipments, "a", "scan_count"))
        assert client.get(shipments, "a").value.scan_count == 1


def test_commit_is_resent_although_no_thread_can_start(proxy, shipments, monkeypatch):
    def start_other_thread(thread: threading.Thread) -> None:
        if thread.name == "waybill":
            raise RuntimeError("can't start new thread")
        start_thread(thread)

    start_thread = threading.Thread.start
    with Client(proxy.address) as client:
        monkeypatch.setattr(threading.Thread, "start", start_other_thread)
        lose_replies(proxy, b":", {0})
        client.commit(Transaction().increment(shipments, "a", "scan_count"))
    with Client(proxy.address) as client:
        assert client.get(shipments, "a").value.scan_count == 1


def test_rejection_after_a_lost_reply_is_final(proxy, shipments):
    update = Transaction().update(shipments, "a", status="sorted")
    with Client(proxy.address) as client:
        lose_replies(proxy, b"-CONFLICT", {0})
        with pytest.raises(ConflictError):
            client.commit(update, shipments.name)
        # The first attempt could arrive only now, when its condition holds.
        client.commit(Transaction().put(shipments, "a", Shipment()))
        with pytest.raises(ServerError, match=r"^ERR"):
            client.commit(update, shipments.name)


def test_reads_return_to_a_failed_follower_only_once_it_answers_a_probe(cluster, shipments):
    requests = []

    def count_requests(name: bytes) -> int:
        return sum(b"\r\n%s\r\n" % name in chunk for chunk in requests)

    def intercept_request(chunk: bytes) -> bytes | None:
        requests.append(chunk)
        is_down = count_requests(b"READ") == 1 and count_requests(b"INFO") < 4
        is_setup = b"HELLO" in chunk or b"CLIENT" in chunk
        return b"-LOADING test\r\n" if is_down and not is_setup else None

    with Proxy(cluster.addresses[1]) as proxy:
        proxy.intercept_request = intercept_request
        with Client([cluster.addresses[0], proxy.address]) as client:
            while count_requests(b"READ") < 2:
                assert client.get(shipments, "a") is None
                time.sleep(0.01)
    # The first probe, two failed ones and a successful one.
    assert count_requests(b"INFO") >= 4


def test_snapshot_survives_a_lost_reply(proxy, shipments):
    with Client(proxy.address) as client:
        client.commit(Transaction().put(shipments, "a", Shipment()))
        with client.open_snapshot() as snapshot:
            lose_replies(proxy, b"*", {0})
            assert [row.key for row in snapshot.scan_all(Scan(shipments, limit=2))] == [b"a"]


def test_unknown_outcome_can_be_resolved(proxy, client, shipments):
    proxy.is_reply_lost = lambda chunk: chunk.startswith(b":")
    with (
        Client(proxy.address, retry_timeout=0) as sender,
        pytest.raises(OutcomeUnknownError) as raised,
    ):
        sender.commit(Transaction().put(shipments, "a", Shipment()))
    assert client.resolve_commit(raised.value.commit_id) == client.get(shipments, "a").version


@pytest.mark.parametrize("code", ["LOADING", "TRYAGAIN"])
def test_refused_commit_is_not_reported_as_unknown(proxy, shipments, code):
    reply_to_command(proxy, b"COMMIT", b"-%s reason\r\n" % code.encode())
    with Client(proxy.address, retry_timeout=0) as client, pytest.raises(ServerError) as raised:
        client.commit(Transaction().delete(shipments, "a"))
    assert (raised.value.code, str(raised.value)) == (code, f"{code} reason")


@pytest.mark.parametrize("name", [b"COMMIT", b"INFO"])
@pytest.mark.parametrize("code", [b"LOADING", b"NOPERM"])
def test_refused_repetition_of_a_commit_is_unknown(
    proxy, client, shipments, monkeypatch, name, code
):
    monkeypatch.setattr("waybill.router.MAX_PRIMARY_LSN_AGE_S", 0)
    monkeypatch.setattr("waybill.client.PIPELINE_DEPTH", 1)
    transactions = [Transaction().increment(shipments, "a", "scan_count")] * 2
    commit_ids = [shipments.name, client.create_commit_id()]
    client.commit_many(transactions, commit_ids)
    with Client(proxy.address, retry_timeout=0) as sender:
        reply_to_command(proxy, name, b"-%s reason\r\n" % code)
        with pytest.raises(PipelineError) as raised:
            sender.commit_many(transactions, commit_ids)
    assert [type(error) for error in raised.value.results] == [OutcomeUnknownError] * 2


@pytest.mark.parametrize("id_source", ["caller", "generated", "created", "other_client", "creator"])
def test_rejection_after_an_unknown_outcome_is_final(proxy, client, shipments, id_source):
    update = Transaction().update(shipments, "a", status="sorted")
    with Client(proxy.address, retry_timeout=0) as sender:
        commit_id = {"caller": shipments.name, "created": sender.create_commit_id()}.get(id_source)
        if id_source == "creator":
            commit_id = client.create_commit_id()
        lose_replies(proxy, b"-CONFLICT", {0})
        with pytest.raises(OutcomeUnknownError) as raised:
            sender.commit(update, commit_id)
        with pytest.raises(ConflictError):
            (client if id_source in ("other_client", "creator") else sender).commit(
                update, raised.value.commit_id
            )
    # The first attempt could arrive only now, when its condition holds.
    client.commit(Transaction().put(shipments, "a", Shipment()))
    with pytest.raises(ServerError, match="cannot commit"):
        client.commit(update, raised.value.commit_id)


def test_id_can_be_used_again_after_a_first_call_is_rejected(client, shipments):
    for _ in range(2):
        with pytest.raises(ConflictError):
            client.commit(Transaction().update(shipments, "a", status="sorted"), shipments.name)
    assert client.commit(Transaction().delete(shipments, "a"), shipments.name) > 0


def test_import_commits_again_under_the_id_of_its_unknown_outcome(proxy, client, shipments):
    with Client(proxy.address, retry_timeout=0) as sender, sender.begin_import() as manifest:
        manifest.put(shipments, "a", Shipment())
        lose_replies(proxy, b":", {0})
        with pytest.raises(OutcomeUnknownError) as raised:
            manifest.commit()
        assert manifest.commit() == client.resolve_commit(raised.value.commit_id)


@pytest.mark.parametrize("passes_id", [False, True])
def test_import_commits_again_with_the_operations_of_its_unknown_outcome(
    proxy, client, shipments, passes_id
):
    commit_id = client.create_commit_id()
    with Client(proxy.address, retry_timeout=0) as sender, sender.begin_import() as manifest:
        manifest.put(shipments, "a", Shipment())
        lose_replies(proxy, b":", {0})
        with pytest.raises(OutcomeUnknownError) as raised:
            manifest.commit(Transaction().increment(shipments, "b", "scan_count"), commit_id)
        lsn = manifest.commit(commit_id=raised.value.commit_id if passes_id else None)
        assert lsn == client.resolve_commit(commit_id)
    assert client.get(shipments, "b").value.scan_count == 1


def test_slow_import_resends_a_lost_part_before_its_window_is_full(proxy, shipments):
    part_counts = []
    with Client(proxy.address) as client, client.begin_import() as manifest:
        time.sleep(1)
        proxy.intercept_request = lambda chunk: part_counts.append(chunk.count(b"IMPORT.PART"))
        lose_replies(proxy, b"+OK", {0})
        manifest.put(shipments, "a", Shipment(label=bytes(300_000)))
        assert sum(part_counts) == 2


def test_rejections_of_a_pipeline_are_resolved_in_one_attempt(proxy, shipments):
    updates = [Transaction().update(shipments, "a", status="sorted")] * 20
    resolve_counts = []

    def intercept_request(chunk: bytes) -> None:
        if resolve_count := chunk.count(b"COMMIT.RESOLVE"):
            resolve_counts.append(resolve_count)

    proxy.intercept_request = intercept_request
    lose_replies(proxy, b"-CONFLICT", {0})
    with Client(proxy.address) as client, pytest.raises(PipelineError) as raised:
        client.commit_many(updates)
    assert [type(error) for error in raised.value.results] == [ConflictError] * 20
    assert resolve_counts == [20]


def test_divergence_is_reported_once(proxy, shipments):
    with Client(proxy.address) as client:
        client.observe_lsn(2**50)
        reason = b"LSN %d was discarded: the history continues from LSN 0 at LSN 1" % 2**50
        reply_to_command(proxy, b"%d" % 2**50, b"-DIVERGED %s\r\n" % reason)
        with pytest.raises(ServerError, match=r"^DIVERGED"):
            client.get(shipments, "a")
        assert client.get(shipments, "a") is None


def test_paged_scan_requests_fewer_rows_while_memory_is_short(proxy, shipments):
    with Client(proxy.address) as client:
        client.commit(Transaction().put(shipments, "a", Shipment()))
        refusal = b"-TRYAGAIN the node has no memory for another large reply\r\n"
        reply_to_command(proxy, b"2000", refusal)
        with client.open_snapshot() as snapshot:
            assert len(list(snapshot.scan_all(Scan(shipments, limit=2000)))) == 1


def test_import_survives_lost_connections(proxy, shipments):
    with Client(proxy.address) as client, client.begin_import() as manifest:
        lose_replies(proxy, b"+OK", {1, 5, 6})
        for index in range(8000):
            manifest.put(shipments, f"{index:04}", Shipment(index, label=bytes(1000)))
        manifest.commit()
        rows = client.scan(Scan(shipments, limit=10_000))
    assert [row.value.scan_count for row in rows] == list(range(8000))


def test_pipelined_commits_with_lost_replies_apply_once(proxy, shipments):
    increments = [Transaction().increment(shipments, "a", "scan_count")] * 3000
    with Client(proxy.address) as client:
        lose_replies(proxy, b":", {0, 2, 3})
        assert len(set(client.commit_many(increments))) == 3000
        assert client.get(shipments, "a").value.scan_count == 3000


def test_expired_id_is_neither_absent_nor_applied_again(tmp_path):
    shipments = Table("shipments", Shipment)
    increment = Transaction().increment(shipments, "a", "scan_count")
    with (
        run_cluster(tmp_path / "data", 0, ["--commit-id-retention", "3s"]) as cluster,
        Proxy(cluster.addresses[0]) as proxy,
        Client(proxy.address, retry_timeout=0) as sender,
        Client(cluster.addresses) as other,
    ):
        other.create_table(shipments)
        proxy.is_reply_lost = lambda chunk: chunk.startswith(b":")
        with pytest.raises(OutcomeUnknownError):
            sender.commit(increment, "chosen")
        with pytest.raises(OutcomeUnknownError) as raised:
            sender.commit(increment)
        proxy.is_reply_lost = lambda chunk: False
        generated = raised.value.commit_id
        with pytest.raises(OutcomeUnknownError, match="EXPIRED"):  # noqa: PT012
            while other.resolve_commit(generated):
                other.commit(Transaction().delete(shipments, "b"))

        for client, commit_id in [(sender, "chosen"), (other, generated)]:
            with pytest.raises(OutcomeUnknownError, match="EXPIRED"):
                client.commit(increment, commit_id)
        with pytest.raises(OutcomeUnknownError, match="EXPIRED"):
            other.resolve_commit("chosen")
        assert other.resolve_commit(other.create_commit_id()) is None
        assert other.get(shipments, "a").value.scan_count == 2


def test_commits_count_once_across_a_crash_of_the_primary(private_cluster):
    def count_scans(thread_index: int) -> None:
        for index in range(100):
            if (thread_index, index) == (0, 50):
                os.kill(private_cluster.pids[0], signal.SIGKILL)
            client.commit(Transaction().increment(shipments, "a", "scan_count"))

    shipments = Table("shipments", Shipment)
    with Client(private_cluster.addresses) as client, ThreadPoolExecutor(4) as executor:
        client.create_table(shipments)
        list(executor.map(count_scans, range(4)))
        assert client.get(shipments, "a").value.scan_count == 400


def test_read_avoids_a_frozen_follower(private_cluster):
    shipments = Table("shipments", Shipment)
    with Client(private_cluster.addresses, request_timeout=3600) as client:
        client.create_table(shipments)
        os.kill(private_cluster.pids[1], signal.SIGSTOP)
        try:
            lsn = client.commit(Transaction().put(shipments, "a", Shipment()))
            session = client.start_session()
            session.observe_lsn(lsn)
            assert session.get(shipments, "a").version == lsn
        finally:
            os.kill(private_cluster.pids[1], signal.SIGCONT)


def delay_first_request(proxy: Proxy, name: bytes) -> Callable[[], bytes]:
    """Fails the first command `name`. Returns a function that delivers it and returns its reply."""
    delayed_requests = []

    def intercept_request(chunk: bytes) -> bytes | None:
        if delayed_requests or b"\r\n%s\r\n" % name not in chunk:
            return None
        delayed_requests.append(chunk)
        proxy.close_connections()
        return b""

    def deliver_request() -> bytes:
        host, port = proxy.target_address.split(":")
        with socket.create_connection((host, int(port))) as node:
            node.sendall(delayed_requests[0])
            return node.recv(1024)

    proxy.intercept_request = intercept_request
    return deliver_request


def test_delayed_attempt_does_not_revert_the_log_mode(proxy, shipments):
    deliver_request = delay_first_request(proxy, b"TABLE.SETLOG")
    with Client(proxy.address) as client:
        lsn = client.set_log_mode(shipments, "CHANGES")
        client.set_log_mode(shipments, "ROWS")
    assert int(deliver_request()[1:]) == lsn


@pytest.mark.parametrize("create_error", [b"-TRYAGAIN low disk\r\n", b"-ERR limit\r\n"])
def test_schema_change_with_an_unfenced_attempt_is_ambiguous(proxy, shipments, create_error):
    delay_first_request(proxy, b"TABLE.CREATE")
    delay_request = proxy.intercept_request

    def refuse_request(chunk):
        if b"COMMIT.RESOLVE" in chunk:
            return b"-TRYAGAIN low disk\r\n"
        reply = delay_request(chunk)
        return create_error if reply is None and b"TABLE.CREATE" in chunk else reply

    with Client(proxy.address, retry_timeout=2) as client:
        proxy.intercept_request = refuse_request
        with pytest.raises(WaybillError) as caught:
            client.create_table(shipments)
    assert caught.value.is_ambiguous


def test_rejection_of_a_schema_change_is_definite_and_fences_its_lost_attempt(proxy, shipments):
    table = Table(f"{shipments.name}_2", Shipment)
    deliver_request = delay_first_request(proxy, b"TABLE.CREATE")
    delay_request = proxy.intercept_request

    def refuse_request(chunk):
        reply = delay_request(chunk)
        return b"-ERR limit\r\n" if reply is None and b"TABLE.CREATE" in chunk else reply

    with Client(proxy.address) as client:
        proxy.intercept_request = refuse_request
        with pytest.raises(ServerError, match="ERR limit") as caught:
            client.create_table(table)
        assert not caught.value.is_ambiguous
        assert deliver_request().startswith(b"-")
        with pytest.raises(ServerError, match=table.name):
            client.start_latest_session().get(table, "a")


def test_delayed_attempt_does_not_recreate_a_dropped_table(proxy, shipments):
    deliver_request = delay_first_request(proxy, b"TABLE.CREATE")
    with Client(proxy.address) as client:
        client.create_table(shipments)
        drop_lsn = client.drop_table(shipments)
    reply = deliver_request()
    assert reply.startswith(b"-") or int(reply[1:]) < drop_lsn


def abandon_schema_change(
    proxy: Proxy, name: bytes, change: Callable[[Client], int]
) -> Callable[[], bytes]:
    """Fails `change` at its first attempt. Returns a function that delivers it."""
    deliver_request = delay_first_request(proxy, name)
    with Client(proxy.address, retry_timeout=0) as sender, pytest.raises(WaybillError) as caught:
        change(sender)
    assert caught.value.is_ambiguous
    return deliver_request


def test_abandoned_schema_change_applies_without_a_later_one(proxy, client, shipments):
    deliver_request = abandon_schema_change(
        proxy, b"TABLE.DROP", lambda sender: sender.drop_table(shipments)
    )
    assert deliver_request().startswith(b":")


@pytest.mark.parametrize("is_created", [False, True])
def test_abandoned_create_does_not_undo_a_drop(proxy, client, shipments, is_created):
    client.drop_table(shipments)
    deliver_request = abandon_schema_change(
        proxy, b"TABLE.CREATE", lambda sender: sender.create_table(shipments)
    )
    if is_created:
        client.create_table(shipments)
        client.drop_table(shipments)
    else:
        with pytest.raises(ServerError):
            client.drop_table(shipments)
    assert deliver_request().startswith(b"-CONFLICT")


def test_abandoned_column_commands_do_not_undo_later_ones(proxy, client, shipments):
    deliver_rename = abandon_schema_change(
        proxy, b"TABLE.RENAMECOLUMN", lambda sender: sender.rename_column(shipments, "status", "x")
    )
    deliver_drop = abandon_schema_change(
        proxy, b"TABLE.DROPCOLUMN", lambda sender: sender.drop_column(shipments, "status")
    )
    client.rename_column(shipments, "status", "old_status")
    client.add_column(shipments, "status")
    assert deliver_rename().startswith(b"-CONFLICT")
    assert deliver_drop().startswith(b"-CONFLICT")


def test_abandoned_log_mode_does_not_undo_a_later_one(proxy, client, shipments):
    deliver_request = abandon_schema_change(
        proxy, b"TABLE.SETLOG", lambda sender: sender.set_log_mode(shipments, "ROWS")
    )
    client.set_log_mode(shipments, "CHANGES")
    assert deliver_request().startswith(b"-CONFLICT")


@pytest.mark.parametrize("is_dropped", [False, True])
def test_abandoned_drop_does_not_undo_a_create(proxy, client, shipments, is_dropped):
    deliver_request = abandon_schema_change(
        proxy, b"TABLE.DROP", lambda sender: sender.drop_table(shipments)
    )
    if is_dropped:
        client.drop_table(shipments)
    client.create_table(shipments)
    assert deliver_request().startswith(b"-CONFLICT")


def test_conflict_stops_the_delayed_attempt_of_another_client(proxy, client, shipments):
    update = Transaction().update(shipments, "a", status="sorted")
    deliver_request = delay_first_request(proxy, b"COMMIT")
    with Client(proxy.address, retry_timeout=0) as sender, pytest.raises(OutcomeUnknownError):
        sender.commit(update, shipments.name)
    with pytest.raises(ConflictError):
        client.commit(update, shipments.name)
    client.commit(Transaction().put(shipments, "a", Shipment()))
    assert deliver_request().startswith(b"-CONFLICT operation=0 ")
    lsn = client.commit(Transaction().update(shipments, "a", status="loaded"), shipments.name)
    with pytest.raises(ServerError, match=r"^COMMITTED") as raised:
        client.commit(update, shipments.name)
    assert raised.value.commit_lsn == lsn
