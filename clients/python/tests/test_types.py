"""Booleans, timestamps, decimals and required columns."""

from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from typing import Annotated

import pytest

from waybill import ConflictError, Find, Merge, Put, Scale, ServerError, Table, Transaction

TIME = datetime(2027, 3, 1, 12, 0, 0, 500, timezone(timedelta(hours=5, minutes=30, seconds=7)))


@dataclass
class Invoice:
    customer: str
    total: Annotated[Decimal, Scale(2)]
    is_paid: bool = False
    due: datetime | None = None
    rate: Annotated[Decimal | None, "per kilogram", Scale(8)] = None


@pytest.fixture
def invoices(client, shipments):
    table = Table(f"{shipments.name}_invoices", Invoice, required_columns=["customer"])
    client.create_table(table)
    return table


def test_values_round_trip_through_reads_queries_and_the_feed(client, invoices):
    feed = client.open_feed(client.session_lsn)
    first = Invoice("x" * 500, Decimal("9.5"), True, TIME, Decimal("1E-8"))
    second = Invoice("b", Decimal("1E+1"), due=datetime.min.replace(tzinfo=timezone.utc))
    client.commit(Transaction().put(invoices, "a", first).put(invoices, "b", second))
    assert [client.get(invoices, key).value for key in "ab"] == [first, second]
    for condition, expected in [
        (("total", "GE", Decimal(10)), second),
        (("is_paid", "EQ", True), first),
        (("due", "GT", TIME - timedelta(microseconds=1)), first),
    ]:
        assert [row.value for row in client.find(Find(invoices, where=[condition]))] == [expected]
    with pytest.raises(ConflictError):
        client.commit(Transaction().require(invoices, "a", ("total", "GE", Decimal("10.00"))))
    with client.begin_import() as batch:
        batch.merge(invoices, "a", customer="c", total=Decimal("0.1"), due=None)
        batch.commit()
    lsn = client.commit(Transaction().increment(invoices, "a", "total", Decimal("0.2")))
    assert str(client.get(invoices, "a").value.total) == "0.30"

    changes = []
    while feed.lsn < lsn:
        changes += [change for item in feed.read_page() for change in item.changes]
    put = next(change for change in changes if isinstance(change, Put))
    merge = next(change for change in changes if isinstance(change, Merge))
    assert put.decode_row(invoices).value == first
    assert merge.decode_columns(invoices) == {"customer": "c", "total": Decimal("0.1"), "due": None}


@pytest.mark.parametrize(
    "columns", [{"total": 0.1}, {"due": TIME.replace(tzinfo=None)}, {"is_paid": "false"}]
)
def test_inexact_value_is_refused_before_it_is_sent(invoices, columns):
    with pytest.raises(TypeError, match=f"column {min(columns)} is"):
        Transaction().merge(invoices, "a", **columns)


@pytest.mark.parametrize("total", ["0.001", "NaN", "1E+999999", "1E+17"])
def test_decimal_that_does_not_fit_is_refused(client, invoices, total):
    with pytest.raises(ServerError, match="column total has type DECIMAL"):
        client.commit(Transaction().put(invoices, "a", Invoice("c", Decimal(total))))


def test_increment_of_a_mistyped_key_creates_no_row(client, invoices):
    with pytest.raises(ServerError, match="column customer is required"):
        client.commit(Transaction().increment(invoices, "a", "total", 1))


def test_decimal_needs_a_scale_only_for_a_definition(client, invoices):
    @dataclass
    class Total:
        total: Decimal

    client.commit(Transaction().put(invoices, "a", Invoice("c", Decimal(7))))
    assert client.get(Table(invoices.name, Total), "a").value == Total(Decimal(7))
    with pytest.raises(TypeError, match="field total needs a scale"):
        client.create_table(Table("totals", Total))


def test_commit_returns_typed_values_also_for_a_repeated_id(client, invoices):
    client.commit(Transaction().put(invoices, "a", Invoice("c", Decimal("0.1"), due=TIME)))
    skipped = Transaction().return_columns(invoices, "a", "customer")
    transaction = Transaction().increment(invoices, "a", "total", Decimal("0.2"))
    transaction.apply_if(invoices, "a", ("is_paid", "EQ", True), skipped)
    transaction.return_columns(invoices, "a", "total", "due", "rate", "is_paid")
    result = client.commit_returning(transaction, invoices.name)
    assert result == (client.session_lsn, (None, Decimal("0.3"), TIME, None, False))
    assert client.commit_many([transaction])[0] > result.lsn
    assert client.commit_returning(transaction, invoices.name) == result


def test_expiry_by_column_counts_the_deleted_rows(client, invoices):
    transaction = Transaction().put(invoices, "undated", Invoice("a", Decimal(0)))
    for day in range(600):
        transaction.put(invoices, f"{day}", Invoice("a", Decimal(0), due=TIME + timedelta(day)))
    client.commit(transaction)
    assert client.expire_rows_by_column(invoices, "due", TIME + timedelta(500)) == 500
    assert client.count(Find(invoices)) == 101
