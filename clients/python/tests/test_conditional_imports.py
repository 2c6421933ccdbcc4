"""`insert` and `fill` in an import."""

import pytest
from conftest import Shipment

from waybill import ConflictError, Fill, Transaction


def test_insert_conflicts_with_a_row_that_is_written_before_the_commit(client, shipments):
    with client.begin_import() as batch:
        batch.insert(shipments, "a", Shipment())
        batch.insert(shipments, "b", Shipment())
        batch.flush()
        client.commit(Transaction().put(shipments, "b", Shipment(7)))
        with pytest.raises(ConflictError, match='key="b": the row exists'):
            batch.commit()
    assert client.get(shipments, "a") is None


def test_fill_keeps_a_concurrent_update(client, shipments):
    with client.begin_import() as batch:
        batch.fill(shipments, "a", scan_count=1, status="filled")
        batch.flush()
        feed = client.open_feed(client.commit(Transaction().merge(shipments, "a", scan_count=7)))
        lsn = batch.commit()
    assert client.get(shipments, "a").value == Shipment(7, "filled")
    changes = []
    while feed.lsn < lsn:
        changes += [change for item in feed.read_page() for change in item.changes]
    [change] = changes
    assert isinstance(change, Fill)
    assert change.decode_columns(shipments) == {"scan_count": 1, "status": "filled"}
