"""Renames and drops of columns, as other clients see them."""

from dataclasses import dataclass

import pytest
from conftest import Shipment

from waybill import (
    Client,
    ColumnTypeError,
    DropColumn,
    Get,
    Put,
    RenameColumn,
    ServerError,
    Table,
    Transaction,
)


@dataclass
class Renamed:
    state: str | None = None


def test_cached_columns_follow_a_rename_and_a_drop(client, cluster, shipments):
    renamed = Table(shipments.name, Renamed)
    lsn = client.commit(Transaction().put(shipments, "a", Shipment(status="sorted")))
    with Client(cluster.addresses) as reader:
        reader.observe_lsn(lsn)
        with reader.open_snapshot() as snapshot:
            assert reader.get(shipments, "a").value.status == "sorted"
            reader.observe_lsn(client.rename_column(shipments, "status", "state"))
            with pytest.raises(ColumnTypeError, match="field status is not a column"):
                reader.get(shipments, "a")
            assert reader.get(renamed, "a").value == Renamed("sorted")
            with pytest.raises(ServerError, match="it was renamed to state"):
                reader.commit(Transaction().update(shipments, "a", status="lost"))

            reader.observe_lsn(client.drop_column(shipments, "state"))
            with pytest.raises(ColumnTypeError, match="field state is not a column"):
                reader.get(renamed, "a")
            query = Get(shipments, "a")
            assert snapshot.read(query)[query].value.status == "sorted"
            with pytest.raises(ColumnTypeError, match="field state is not a column"):
                snapshot.read(Get(renamed, "a"))


def test_feed_has_the_names_of_each_commit(client, shipments):
    feed = client.open_feed(client.session_lsn)
    version = client.commit(Transaction().merge(shipments, "a", status="sorted"))
    client.rename_column(shipments, "status", "state")
    lsn = client.drop_column(shipments, "state")
    changes = []
    while feed.lsn < lsn:
        changes += [change for item in feed.read_page() for change in item.changes]
    assert changes == [
        Put(shipments.name, b"a", version, {b"status": b"sorted"}),
        RenameColumn(shipments.name, "status", "state"),
        DropColumn(shipments.name, "state"),
    ]
