"""`waybill export` and `waybill import` of Parquet, against DuckDB."""

import re
import subprocess
from collections.abc import Callable
from dataclasses import astuple, dataclass
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from typing import Annotated

import duckdb
import pytest
from conftest import BINARY, REPOSITORY

from waybill import Find, Scale, Table, Transaction

EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
MICROSECOND = timedelta(microseconds=1)


@dataclass
class Invoice:
    customer: str | None = None
    total: Annotated[Decimal | None, Scale(2)] = None
    is_paid: bool | None = None
    due: datetime | None = None
    item_count: int | None = None
    scan: bytes | None = None


INVOICES = {
    "empty": Invoice("", Decimal(0), False, EPOCH, 0, b""),
    "highest": Invoice(
        "=Zo\u00eb\n\0",
        Decimal("92233720368547758.07"),
        False,
        datetime.max.replace(tzinfo=timezone.utc),
        2**63 - 1,
        bytes(range(256)),
    ),
    "lowest": Invoice(
        "\\x00",
        Decimal("-92233720368547758.08"),
        True,
        datetime.min.replace(tzinfo=timezone.utc),
        -(2**63),
        b"\\x00",
    ),
    "null": Invoice(),
}


@pytest.fixture
def invoices(client, shipments) -> Table[Invoice]:
    table = Table(f"{shipments.name}_invoices", Invoice)
    client.create_table(table)
    return table


@pytest.fixture
def run_waybill(cluster, invoices, tmp_path, monkeypatch) -> Callable[..., str]:
    """Runs `SUBCOMMAND TABLE ARGUMENT...` in the test's directory, and returns its messages."""
    monkeypatch.chdir(tmp_path)

    def run(arguments: str, expected_status: int = 0, stdin: bytes = b"") -> str:
        name, *others = arguments.split()
        command = [BINARY, name, invoices.name, *others, "--address", cluster.addresses[0]]
        result = subprocess.run(command, input=stdin, capture_output=True, check=False)
        assert result.returncode == expected_status, result
        return (result.stdout + result.stderr).decode()

    return run


def read_rows(client, table) -> dict[str, Invoice]:
    client.list_indexes()
    return {row.key.decode(): row.value for row in client.find(Find(table))}


def test_duckdb_reads_equal_values_and_both_files_import_back(
    client, invoices, run_waybill, tmp_path
):
    run_waybill("export empty.parquet")
    assert duckdb.sql("FROM 'empty.parquet'").fetchall() == []
    assert "imported 0 rows" in run_waybill("import empty.parquet")
    transaction = Transaction()
    for key, invoice in INVOICES.items():
        transaction.put(invoices, key, invoice)
    client.commit(transaction)
    lsn = int(run_waybill("export invoices.parquet").split()[-1])

    types = [str(column_type) for column_type in duckdb.sql("FROM 'invoices.parquet'").types]
    assert types[2:] == ["DECIMAL(19,2)", "BOOLEAN", "TIMESTAMP WITH TIME ZONE", "BIGINT", "BLOB"]
    rows = duckdb.sql("SELECT * REPLACE (epoch_us(due) AS due) FROM 'invoices.parquet'").fetchall()
    for (key, *values), expected in zip(rows, INVOICES.items(), strict=True):
        values[3] = None if values[3] is None else EPOCH + values[3] * MICROSECOND
        assert (key, tuple(values)) == (expected[0], astuple(expected[1]))

    manual = (REPOSITORY / "docs/import-export.md").read_text()
    [example] = re.findall(r"```sql\n(.*?)```", manual, re.DOTALL)
    assert [duckdb.sql(query).fetchall() for query in example.splitlines()] == [
        [(INVOICES[key].customer, INVOICES[key].total) for key in ("empty", "highest")],
        [(lsn,)],
    ]

    codecs = ["snappy", "gzip", "lz4", "uncompressed"]
    for codec in codecs:
        duckdb.sql(f"COPY (FROM 'invoices.parquet') TO '{codec}.parquet' (COMPRESSION {codec})")
    for name in ["invoices", *codecs]:
        client.commit(Transaction().delete_range(invoices, "a", "z"))
        run_waybill("import -", stdin=(tmp_path / f"{name}.parquet").read_bytes())
        assert read_rows(client, invoices) == INVOICES
    assert "already imported" in run_waybill("import invoices.parquet")


def test_many_row_groups_keep_their_order(invoices, run_waybill):
    query = (
        "SELECT format('{:06}', i) AS key, repeat(md5(i::TEXT), 20) AS customer, i AS item_count"
    )
    duckdb.sql(f"COPY ({query} FROM range(60000) t(i)) TO 'in.parquet' (ROW_GROUP_SIZE 25000)")
    assert "imported 60000 rows" in run_waybill("import in.parquet --if-exists merge")
    run_waybill("export out.parquet --row-versions")
    [(group_count,)] = duckdb.sql(
        "SELECT num_row_groups FROM parquet_file_metadata('out.parquet')"
    ).fetchall()
    assert group_count > 2
    exported = duckdb.sql("SELECT key, customer, item_count FROM 'out.parquet'").fetchall()
    assert exported == duckdb.sql("FROM 'in.parquet'").fetchall()


@pytest.mark.parametrize(
    ("column", "expression", "expected"),
    [
        ("item_count", "4294967295::UINTEGER", 2**32 - 1),
        ("item_count", "-7::TINYINT", -7),
        ("item_count", "7::DOUBLE", 7),
        ("item_count", "1200.000::DECIMAL(9,3)", 1200),
        ("item_count", "'12'", 12),
        ("item_count", "NULL", None),
        ("total", "-0.0500::DECIMAL(38,4)", Decimal("-0.05")),
        ("total", "0.1::FLOAT", Decimal("0.1")),
        ("customer", "DATE '1969-12-31'", "1969-12-31"),
        ("customer", "1.50::DECIMAL(4,2)", "1.50"),
        (
            "customer",
            "'1969-12-31 23:59:59.000000001'::TIMESTAMP_NS",
            "1969-12-31T23:59:59.000000001",
        ),
        (
            "customer",
            "'0f1e2d3c-0000-4000-8000-0000000000ab'::UUID",
            "0f1e2d3c-0000-4000-8000-0000000000ab",
        ),
        ("item_count", "18446744073709551615::UBIGINT", ValueError("line 1, column 2")),
        ("item_count", "9007199254740993::DOUBLE", ValueError("not exact")),
        ("item_count", "'nan'::DOUBLE", ValueError("not exact")),
        ("total", "0.1::DOUBLE + 0.2::DOUBLE", ValueError("line 1, column 2")),
        ("total", "0.125::DECIMAL(9,3)", ValueError("line 1, column 2")),
        ("due", "TIMESTAMP '2027-03-01 12:00:00'", ValueError("no time zone")),
        ("customer", r"'\xff'::BLOB", ValueError("import it into a BYTES column")),
        ("customer", "[1, 2]", ValueError("a list")),
        ("customer", "INTERVAL 1 DAY", ValueError("fits no column")),
        ("unknown", "1", ValueError("has no column")),
    ],
)
def test_import_converts_a_value_exactly_or_refuses_it(
    client, invoices, run_waybill, column, expression, expected
):
    duckdb.sql(f"COPY (SELECT 1 AS key, {expression} AS {column}) TO 'in.parquet'")
    if isinstance(expected, ValueError):
        assert str(expected) in run_waybill("import in.parquet --if-exists merge", 1)
        assert read_rows(client, invoices) == {}
    else:
        run_waybill("import in.parquet --if-exists merge")
        assert read_rows(client, invoices) == {"1": Invoice(**{column: expected})}


def test_incomplete_files_are_refused(run_waybill, tmp_path):
    duckdb.sql("COPY (SELECT 'a' AS key, {'a': 1, 'b': [2]} AS other, 5 AS total) TO 'in.parquet'")
    contents = (tmp_path / "in.parquet").read_bytes()
    for length in (5, len(contents) // 2, len(contents) - 1):
        assert "truncated" in run_waybill("import -", 1, contents[:length])
    assert "erase" in run_waybill("import in.parquet --ignore-unknown-fields", 1)
    run_waybill("import in.parquet --ignore-unknown-fields --erase-missing-columns")
    assert "compressed already" in run_waybill("export out.parquet.gz", 1)


def test_unsupported_codec_is_named(run_waybill):
    duckdb.sql("COPY (SELECT 'a' AS key) TO 'in.parquet' (COMPRESSION brotli)")
    message = run_waybill("import in.parquet --if-exists merge", 1)
    assert 'field "key" is compressed with BROTLI' in message
    assert "Zstandard" in message


def test_invalid_string_gets_no_advice_on_encodings(run_waybill):
    duckdb.sql("COPY (SELECT 'a' AS key, 'Roth' AS customer) TO 'in.parquet' (CODEC uncompressed)")
    with open("in.parquet", "rb") as file:
        contents = file.read().replace(b"Roth", b"R\xf6th")
    message = run_waybill("import - --if-exists merge", 1, contents)
    assert "the string is not UTF-8" in message
    assert "--encoding" not in message


def test_damage_that_panics_the_decoder_gets_an_error(client, invoices, run_waybill, tmp_path):
    query = "SELECT i AS key, ['a', 'b'][i % 2 + 1] AS customer FROM range(20) t(i)"
    duckdb.sql(f"COPY ({query}) TO 'in.parquet' (CODEC uncompressed)")
    contents = (tmp_path / "in.parquet").read_bytes()
    # The header of the dictionary page then states 3 values instead of 2.
    assert contents.count(b"\x4c\x15\x04") == 1
    (tmp_path / "in.parquet").write_bytes(contents.replace(b"\x4c\x15\x04", b"\x4c\x15\x06"))
    message = run_waybill("import in.parquet --if-exists merge", 1)
    assert "the file is damaged" in message
    assert "panicked" not in message
    assert read_rows(client, invoices) == {}
