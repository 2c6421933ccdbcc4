"""The client on a healthy cluster."""

import ctypes
import os
import pickle
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from datetime import timedelta

import pytest
from conftest import Shipment

from waybill import (
    AddColumn,
    Client,
    ColumnTypeError,
    ConflictError,
    CreateTable,
    Delete,
    DeleteRange,
    DropTable,
    Expire,
    Get,
    PipelineError,
    Put,
    Row,
    Scan,
    ServerError,
    Table,
    Transaction,
)


def test_row_round_trips_with_its_types(client, shipments):
    full, sparse = Shipment(-(2**63), "Köln", b"\xff\r\n"), Shipment(status="")
    lsn = client.commit(Transaction().put(shipments, b"\xff", full).put(shipments, "é", sparse))
    assert client.get(shipments, b"\xff") == Row(b"\xff", lsn, full)
    assert client.get(shipments, "é").value == sparse
    assert client.get(shipments, "absent") is None


def test_expiry_deletes_only_old_rows(client, shipments):
    client.commit(Transaction().put(shipments, "old", Shipment(1)))
    lsn = client.commit(Transaction().put(shipments, "new", Shipment(2)))
    client.expire_rows_before(shipments, lsn)
    client.expire_rows(shipments, timedelta(days=1))
    assert [row.key for row in client.scan(Scan(shipments, limit=10))] == [b"new"]
    client.expire_rows(shipments, timedelta(0))
    assert client.get(shipments, "new") is None
    assert client.open_feed(lsn).read_page()[0].changes == [Expire(shipments.name, lsn)]


@pytest.mark.parametrize("row", [Shipment(1.5), Shipment(status=b"x"), Shipment(label=3)])
def test_value_of_another_type_is_refused(shipments, row):
    transaction = Transaction()
    with pytest.raises(TypeError, match=r"column \w+ is (INT|TEXT|BYTES), got"):
        transaction.put(shipments, "a", row)
    assert transaction.arguments == []


def test_none_in_a_required_field_is_refused():
    @dataclass
    class Tracked:
        status: str

    with pytest.raises(TypeError, match="column status is TEXT, got None"):
        Transaction().put(Table("tracked", Tracked), "a", Tracked(None))
    with pytest.raises(TypeError, match="column status is TEXT, got None"):
        Transaction().update(Table("tracked", Tracked), "a", status=None)


def test_keyword_only_field_before_a_positional_one_is_decoded():
    @dataclass
    class Route:
        origin: str = field(kw_only=True)
        destination: str

    row = Table("routes", Route).decode_row((b"a", 1, {b"origin": b"x", b"destination": b"y"}))
    assert row.value == Route("y", origin="x")


def test_transaction_can_be_pickled_without_its_dataclass():
    @dataclass
    class Local:
        count: int

    transaction = Transaction().put(Table("counters", Local), "a", Local(1))
    assert pickle.loads(pickle.dumps(transaction)).arguments == transaction.arguments


def test_key_of_another_type_is_refused(shipments):
    with pytest.raises(TypeError, match="a key or commit id is str or bytes, got 5"):
        Transaction().delete(shipments, 5)
    # Like a NumPy integer, it supports the buffer protocol.
    with pytest.raises(TypeError, match="a key or commit id is str or bytes"):
        Transaction().delete(shipments, ctypes.c_int(5))


def test_null_in_a_required_field_is_reported(client, shipments):
    @dataclass
    class Tracked:
        status: str

    client.commit(Transaction().put(shipments, "a", Shipment()))
    with pytest.raises(ColumnTypeError, match="column status of row b'a'"):
        client.get(Table(shipments.name, Tracked), "a")


def test_operations_apply_in_order(client, shipments):
    transaction = Transaction()
    for key in "abcde":
        transaction.insert(shipments, key, Shipment(status="accepted"))
    transaction.delete(shipments, "b").delete_range(shipments, "c", "e")
    transaction.increment(shipments, "a", "scan_count", 5).check_version(shipments, "a", "*")
    for limit, status in [(6, "sorted"), (5, "skipped")]:
        body = Transaction().update(shipments, "a", status=status)
        transaction.apply_if(shipments, "a", ("scan_count", "LT", limit), body)
    client.commit(transaction)
    rows = client.scan(Scan(shipments, limit=10))
    assert {row.key: row.value for row in rows} == {
        b"a": Shipment(5, "sorted"),
        b"e": Shipment(0, "accepted"),
    }


def test_conflict_names_its_operation_and_applies_nothing(client, shipments):
    lsn = client.commit(Transaction().put(shipments, "a", Shipment()))
    transaction = Transaction().check_version(shipments, "a", lsn).delete(shipments, "a")
    with pytest.raises(ConflictError) as raised:
        client.commit(transaction.require(shipments, "b", ("scan_count", "GE", 1)))
    assert raised.value.operation_index == 2
    assert client.get(shipments, "a").version == lsn


def test_commit_id_deduplicates(client, shipments):
    increment = Transaction().increment(shipments, "a", "scan_count")
    lsn = client.commit(increment, shipments.name)
    assert client.commit(increment, shipments.name) == client.resolve_commit(shipments.name) == lsn
    assert client.get(shipments, "a").value.scan_count == 1
    with pytest.raises(ValueError, match="disables deduplication"):
        client.commit(increment, "-")


def test_schema_changes(client, shipments):
    @dataclass
    class Weighed(Shipment):
        weight: int | None = None

    weighed = Table(shipments.name, Weighed)
    client.add_column(weighed, "weight")
    client.commit(Transaction().put(weighed, "a", Weighed(weight=7)))
    assert client.get(weighed, "a").value.weight == 7
    client.drop_table(weighed)
    with pytest.raises(ServerError, match=r"^ERR .*no such table"):
        client.get(weighed, "a")


def test_threads_read_their_writes_through_a_follower_address(cluster, shipments):
    def count_scans(key: str) -> None:
        session = client.start_session()
        for expected in range(1, 51):
            session.commit(Transaction().increment(shipments, key, "scan_count"))
            assert session.get(shipments, key).value.scan_count == expected

    with Client(cluster.addresses[1:], max_lag=60) as client, ThreadPoolExecutor(4) as executor:
        list(executor.map(count_scans, "abcd"))


def test_queries_of_one_read_share_an_lsn(client, shipments):
    lsn = client.commit(Transaction().put(shipments, "a/1", Shipment()))
    get, scan = Get(shipments, "a/1"), Scan(shipments, prefix="a/", limit=5)
    reply = client.read(get, scan)
    assert (reply.lsn, [reply[get]]) == (lsn, reply[scan])


@pytest.mark.parametrize("reverse", [False, True])
@pytest.mark.parametrize("page_size", [2, 4])
def test_paged_scan_ignores_later_commits(client, shipments, reverse, page_size):
    transaction = Transaction()
    for key in "abcdefgh":
        transaction.put(shipments, key, Shipment())
    lsn = client.commit(transaction)
    scan = Scan(shipments, start_at="b", end_before="h", reverse=reverse, limit=page_size)
    with client.open_snapshot() as snapshot:
        client.commit(Transaction().delete_range(shipments, "a", "z"))
        keys = [row.key.decode() for row in snapshot.scan_all(scan)]
    assert (snapshot.lsn, keys) == (lsn, sorted("bcdefg", reverse=reverse))


def test_import_is_invisible_until_its_commit_and_survives_a_conflict(client, shipments):
    with client.begin_import() as manifest:
        for index in range(3000):
            manifest.put(shipments, f"{index:04}", Shipment(index, label=bytes(1000)))
        manifest.delete(shipments, "0000")
        with pytest.raises(ConflictError):
            manifest.commit(Transaction().check_version(shipments, "0001", 0))
        assert client.get(shipments, "0001") is None
        manifest.commit()
    rows = client.scan(Scan(shipments, limit=5000))
    assert [row.value.scan_count for row in rows] == list(range(1, 3000))


def test_import_with_a_rejected_part_cannot_commit(client, shipments):
    with client.begin_import() as manifest:
        manifest.put(shipments, "a", Shipment())
        manifest.flush()
        manifest.put(shipments, "b", Shipment(2**63))
        with pytest.raises(ServerError, match="scan_count"):
            manifest.flush()
        with pytest.raises(RuntimeError):
            manifest.commit()
    assert client.scan(Scan(shipments, limit=1)) == []


def test_optional_field_without_a_column_is_reported(client, shipments):
    @dataclass
    class Misspelled:
        staus: str | None = None

    table = Table(shipments.name, Misspelled)
    client.commit(Transaction().put(shipments, "a", Shipment(status="sorted")))
    with pytest.raises(ColumnTypeError, match="field staus is not a column"):
        client.get(table, "a")
    with client.open_snapshot() as snapshot, pytest.raises(ColumnTypeError, match="field staus"):
        next(snapshot.scan_all(Scan(table, limit=1)))
    client.add_column(table, "staus")
    assert client.get(table, "a").value == Misspelled()


def test_field_without_a_column_is_reported_after_another_client_recreates_the_table(
    cluster, client, shipments
):
    @dataclass
    class Renamed:
        scan_count: int
        state: str

    renamed = Table(shipments.name, Renamed)
    assert client.get(shipments, "a") is None
    with Client(cluster.addresses) as other:
        other.drop_table(shipments)
        other.create_table(renamed)
        client.observe_lsn(other.commit(Transaction().put(renamed, "a", Renamed(1, "sorted"))))
    with pytest.raises(ColumnTypeError, match="field label is not a column"):
        client.get(shipments, "a")


def test_column_that_a_recreated_table_omits_is_reported(cluster, client, shipments):
    @dataclass
    class Reduced:
        scan_count: int

    reduced = Table(shipments.name, Reduced)
    assert client.get(shipments, "a") is None
    with Client(cluster.addresses) as other:
        other.drop_table(shipments)
        other.create_table(reduced)
        client.observe_lsn(other.commit(Transaction().put(reduced, "a", Reduced(1))))
    with pytest.raises(ColumnTypeError, match="is not a column"):
        client.get(shipments, "a")


def test_read_without_queries_has_no_results(client, shipments):
    assert client.read().lsn == client.session_lsn
    with client.open_snapshot() as snapshot:
        assert snapshot.read().lsn == snapshot.lsn


def test_paged_scan_of_large_rows_uses_shorter_pages(client, shipments):
    row = Shipment(label=bytes(3 << 20))
    for index in range(24):
        client.commit(Transaction().put(shipments, f"{index:02}", row))
    with client.open_snapshot() as snapshot:
        keys = [int(row.key) for row in snapshot.scan_all(Scan(shipments, limit=30))]
    client.drop_table(shipments)
    assert keys == list(range(24))


@pytest.mark.parametrize("variant", ["put_in_body", "check_in_body", "text_version", "update"])
def test_every_put_of_a_checked_row_keeps_other_columns(client, shipments, variant):
    @dataclass
    class Older:
        scan_count: int
        status: str | None

    def add_body(transaction: Transaction, body: Transaction) -> Transaction:
        return transaction.apply_if(older, "a", ("scan_count", "EQ", 1), body)

    older, value, expected_label = Table(shipments.name, Older), Older(2, None), b"first"
    initial = Shipment(1, "held", b"first")
    client.commit(Transaction().put(shipments, "a", initial).put(shipments, "b", initial))
    version = client.get(older, "a").version
    version = int(str(version)) if variant == "text_version" else version
    transaction = Transaction().check_version(older, "a", version)
    if variant == "check_in_body":
        transaction = add_body(Transaction(), transaction)
    if variant == "update":
        expected_label = b"second"
        transaction.update(shipments, "a", label=expected_label)
    if variant == "put_in_body":
        body = Transaction().put(older, "b", value).delete(older, "c").put(older, "a", value)
        add_body(transaction, add_body(Transaction(), body.delete(older, "d")))
    else:
        transaction.put(older, "b", value).put(older, "a", value)
    client.commit(transaction)
    assert client.get(shipments, "a").value == Shipment(2, None, expected_label)
    assert client.get(shipments, "b").value == Shipment(2, None, None)


def test_put_after_a_version_check_keeps_columns_that_the_dataclass_lacks(client, shipments):
    @dataclass
    class Older:
        scan_count: int
        status: str | None

    older = Table(shipments.name, Older)
    client.commit(Transaction().put(shipments, "a", Shipment(1, "held", b"new column")))
    row = client.get(older, "a")
    transaction = Transaction().check_version(older, "a", row.version)
    client.commit(transaction.put(older, "a", replace(row.value, status=None)))
    assert client.get(shipments, "a").value == Shipment(1, None, b"new column")


def test_pipeline_applies_in_order_and_reports_each_failure(client, shipments):
    inserts = [
        Transaction().insert(shipments, str(index % 2500), Shipment()) for index in range(2502)
    ]
    with pytest.raises(PipelineError, match="2 of 2502 commits failed; at index 2500") as raised:
        client.commit_many(inserts)
    lsns, errors = raised.value.results[:2500], raised.value.results[2500:]
    assert lsns == sorted(set(lsns))
    assert [type(error) for error in errors] == [ConflictError] * 2
    assert client.get(shipments, "2499").version == lsns[-1]


def test_pipeline_deduplicates_by_the_given_ids(client, shipments):
    increments = [Transaction().increment(shipments, "a", "scan_count")] * 2
    commit_ids = [client.create_commit_id(), shipments.name]
    assert client.commit_many(increments, commit_ids) == client.commit_many(increments, commit_ids)
    with pytest.raises(ValueError, match="got 1 commit_ids for 2"):
        client.commit_many(increments, ["a"])
    assert client.get(shipments, "a").value.scan_count == 2


def test_feed_returns_every_kind_of_change_and_resumes_at_its_cursor(client, shipments):
    @dataclass
    class Counter:
        count: int

    name = f"{shipments.name}_2"
    counters, feed = Table(name, Counter), client.open_feed(client.session_lsn)
    assert feed.read_page(timeout=0) == []
    client.create_table(counters)
    client.add_column(Table(name, Shipment), "status")
    transaction = Transaction().put(counters, "a", Counter(7)).delete(counters, "b")
    lsn = client.commit(transaction.delete_range(counters, "c", "d"), name)
    last_lsn = client.drop_table(counters)

    transactions = []
    while feed.lsn != last_lsn:
        feed = client.open_feed(feed.cursor)
        transactions += feed.read_page()

    changes = [change for transaction in transactions for change in transaction.changes]
    assert changes[:2] == [
        CreateTable(name, {"count": "INT"}, None),
        AddColumn(name, "status", "TEXT"),
    ]
    assert changes[-1] == DropTable(name)
    put = Put(name, b"a", lsn, {b"count": b"7"})
    expected = [put, Delete(name, b"b"), DeleteRange(name, b"c", b"d")]
    assert sorted(changes[2:-1], key=repr) == sorted(expected, key=repr)
    assert put.decode_row(counters) == Row(b"a", lsn, Counter(7))
    assert (transactions[2].lsn, transactions[2].commit_id) == (lsn, name.encode())


def test_feed_from_now_begins_when_it_is_opened(client, shipments):
    feed = client.open_feed()
    assert feed.cursor.startswith(f"{client.session_lsn}@")
    lsn = client.commit(Transaction().delete(shipments, "a"))
    assert [transaction.lsn for transaction in feed.read_page(120)] == [lsn]


def test_feed_refuses_the_cursor_of_another_history(client, shipments):
    feed = client.open_feed(client.session_lsn)
    lsn = client.commit(Transaction().delete(shipments, "a"))
    feed.read_page(120)
    position, epoch = feed.cursor.split("@")
    assert int(position) == feed.lsn >= lsn
    with pytest.raises(ServerError, match="another database or restore") as error:
        client.open_feed(f"{position}@{int(epoch, 16) ^ 1:016x}").read_page(0)
    assert error.value.code == "DIVERGED"


def test_feed_advances_its_session(client, shipments):
    reader = client.start_session()
    [transaction] = reader.open_feed(client.session_lsn - 1).read_page(120)
    assert reader.session_lsn == transaction.lsn


def test_forked_processes_share_no_connection(client, shipments):
    def count_scans(key: str) -> None:
        for expected in range(1, 101):
            client.commit(Transaction().increment(shipments, key, "scan_count"))
            assert client.get(shipments, key).value.scan_count == expected

    if (child_pid := os.fork()) == 0:
        exit_status = 1
        try:
            count_scans("child")
            exit_status = 0
        finally:
            os._exit(exit_status)
    count_scans("parent")
    assert os.waitpid(child_pid, 0)[1] == 0


def test_latest_session_sees_the_commits_of_another_client(cluster, client, shipments):
    with Client(cluster.addresses[1:]) as reader:
        for index in range(50):
            lsn = client.commit(Transaction().put(shipments, str(index), Shipment()))
            session = reader.start_latest_session()
            if index % 2:
                assert session.get(shipments, str(index))
            else:
                with session.open_snapshot() as snapshot:
                    assert snapshot.lsn >= lsn


def test_feed_selects_tables_and_prefixes(client, shipments):
    other = Table(f"{shipments.name}_other", Shipment)
    client.create_table(other)
    feeds = [
        client.open_feed(tables=[other.name]),
        client.open_feed(tables=[(shipments, "b"), other]),
    ]
    client.commit(Transaction().delete(shipments, "a"))
    client.commit(Transaction().delete(shipments, "a").delete(shipments, "b1").delete(other, "c"))
    for feed, expected in zip(feeds, [[b"c"], [b"b1", b"c"]], strict=True):
        [transaction] = feed.read_page(60)
        assert [change.key for change in transaction.changes] == expected
    for tables in [[], "shipments", (shipments, "b")]:
        with pytest.raises(ValueError, match="tables must be"):
            client.open_feed(tables=tables)
