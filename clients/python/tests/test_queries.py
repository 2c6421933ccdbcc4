"""`Find`, `Count` and indexes against a cluster."""

from dataclasses import dataclass, make_dataclass, replace

import pytest

from waybill import (
    Client,
    ColumnLists,
    ColumnTypeError,
    ConflictError,
    Count,
    Find,
    Index,
    Scan,
    ServerError,
    Table,
    Transaction,
)

EXAMINED_ROW_LIMIT = 100_000


@dataclass
class Parcel:
    grams: int
    depot: str | None = None


@dataclass
class Location:
    depot: str | None


def test_find_and_count_follow_cursors_past_the_examined_row_limit(cluster):
    parcels = Table("found_parcels", Parcel)
    with Client(cluster.addresses) as client:
        client.create_table(parcels)
        with client.begin_import() as manifest:
            for number in range(EXAMINED_ROW_LIMIT + 10):
                manifest.put(parcels, f"{number:06}", Parcel(number % 50_000, "AMS"))
            manifest.commit()

        count = Count(Find(parcels))
        page = client.read(count)[count]
        assert page.count == EXAMINED_ROW_LIMIT
        assert client.count(Find(parcels, cursor=page.cursor)) == 10
        assert client.count(Find(parcels)) == EXAMINED_ROW_LIMIT + 10

        light = [("grams", "LT", 2), ("depot", "EQ", "AMS")]
        rows = client.find(Find(parcels, where=light, limit=5))
        assert [int(row.key) for row in rows] == [0, 1, 50_000, 50_001, 100_000]
        assert len(client.find(Find(parcels, where=light))) == 6
        columns = client.find_columns(Find(parcels, where=light, limit=5))
        assert columns.values["grams"] == [0, 1, 0, 1, 0]

        locations = Table(parcels.name, Location)
        bounds = {"prefix": "0", "start_at": "000001", "end_before": "050001"}
        rows = client.find(Find(locations, where=light, reverse=True, **bounds))
        assert [(row.key, row.value.depot) for row in rows] == [
            (b"050000", "AMS"),
            (b"000001", "AMS"),
        ]


def test_bad_arguments_name_their_cause(cluster):
    @dataclass
    class Misspelled:
        depto: str | None

    parcels = Table("misspelled_parcels", Parcel)
    with Client(cluster.addresses) as client:
        client.create_table(parcels)
        with pytest.raises(ServerError, match='no such column "depto"'):
            client.find(Find(Table(parcels.name, Misspelled)))
        with pytest.raises(TypeError, match=r"got 1\.5"):
            client.count(Find(parcels, where=[("grams", "EQ", 1.5)]))
        client.commit(Transaction().put(parcels, "a", Parcel(1)))
        with pytest.raises(ColumnTypeError, match="column depot of row b'a'"):
            client.find(Find(Table(parcels.name, make_dataclass("Placed", [("depot", str)]))))
        keys = Table(parcels.name, make_dataclass("Empty", []))
        assert [row.key for row in client.find(Find(keys))] == [b"a"]
        with pytest.raises(ValueError, match="limit=5"):
            client.count(Find(parcels, limit=5))


def test_index_is_created_used_listed_and_dropped(cluster):
    parcels = Table("indexed_parcels", Parcel)
    with Client(cluster.addresses) as client:
        client.create_table(parcels)
        rows = {"a": Parcel(10, "AMS"), "b": Parcel(9, "AMS"), "c": Parcel(9, "BER")}
        client.commit_many(Transaction().put(parcels, key, row) for key, row in rows.items())
        client.create_index(parcels, "by_depot", "depot", "grams", unique=True)

        in_amsterdam = Find(parcels, index="by_depot", equal=["AMS"])
        assert [row.key for row in client.find(in_amsterdam)] == [b"b", b"a"]
        assert client.count(replace(in_amsterdam, start_at=10)) == 1
        with pytest.raises(TypeError, match="equal is a list"):
            client.find(replace(in_amsterdam, equal="AMS"))
        with pytest.raises(ConflictError, match='the row "c" has the same values'):
            client.commit(Transaction().update(parcels, "b", depot="BER"))
        with pytest.raises(ServerError, match='has failed: key="c": the row "b"'):
            client.create_index(parcels, "by_grams", "grams", unique=True)

        ready, failed = client.list_indexes(parcels)
        assert ready == Index(parcels.name, "by_depot", ("depot", "grams"), True, "ready", 3, None)
        assert failed.state == "failed"
        client.drop_index(parcels, "by_grams")
        assert client.list_indexes(parcels) == [ready]


@dataclass
class Label:
    text: str | None
    data: bytes | None = None


@pytest.mark.parametrize(
    ("key", "label"),
    [
        (b"plain", Label("", b"")),
        (b"null", Label(None, "\N{EURO SIGN}".encode())),
        (b"escapes", Label("\x01", b"\x01\x02\x00\x01\x03")),
        (b"\x00", Label(None)),
        (b"\xff", Label("\N{EURO SIGN}", b"\xfe")),
    ],
)
def test_found_rows_and_columns_have_any_bytes(cluster, key, label):
    labels = Table(f"labels_{key.hex()}", Label)
    expected = dict(
        sorted({key: label, **{b"k%d" % n: Label("x" * 4000) for n in range(20)}}.items())
    )
    with Client(cluster.addresses) as client:
        client.create_table(labels)
        assert client.find(Find(labels)) == client.find_columns(Find(labels)).keys == []
        transaction = Transaction()
        for row in expected.items():
            transaction.put(labels, *row)
        lsn = client.commit(transaction)

        rows = client.scan(Scan(labels, limit=100))
        assert {row.key: row.value for row in rows} == expected
        assert client.find(Find(labels)) == rows
        values = {
            "text": [value.text for value in expected.values()],
            "data": [value.data for value in expected.values()],
        }
        versions = [row.version for row in rows]
        assert client.find_columns(Find(labels)) == ColumnLists(list(expected), versions, values)
        assert client.purge_table(labels, key) > lsn
