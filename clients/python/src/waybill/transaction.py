"""The builder of a commit's operations."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, Literal

from waybill.table import Key, T, Table, Value, VersionWithColumns, encode_integer, encode_key

Comparison = Literal["EQ", "NE", "LT", "LE", "GT", "GE"]
"""A comparison by the column's type. A null column or an absent row satisfies only `NE`."""
Condition = tuple[str, Comparison, Value]


class Transaction:
    """Operations that apply in order, see each other, and take effect together or not at all.

    Each method returns the transaction, so that calls can be chained.
    """

    def __init__(self) -> None:
        self.arguments: list[bytes] = []
        self.operation_count = 0
        self._preserved_columns: dict[tuple[bytes, bytes], Mapping[bytes, bytes]] = {}

    def put(self, table: Table[T], key: Key, row: T) -> Transaction:
        """Creates or replaces a row.

        After `check_version` with a `Row.version`, it keeps the columns that the dataclass lacks.
        """
        arguments = table.encode_row(row)
        if self._preserved_columns:
            preserved = self._preserved_columns.get((table.encoded_name, encode_key(key)), {})
            for name, value in preserved.items():
                if name not in table.column_names:
                    arguments += (name, value)
            arguments[0] = b"%d" % (len(arguments) // 2)
        return self._add_operation(b"PUT", table, key, arguments)

    def insert(self, table: Table[T], key: Key, row: T) -> Transaction:
        """Creates a row. Conflicts if it exists."""
        return self._add_operation(b"INSERT", table, key, table.encode_row(row))

    def put_if_absent(self, table: Table[T], key: Key, row: T) -> Transaction:
        """Creates a row. Does nothing if it exists."""
        return self._add_operation(b"PUTIFABSENT", table, key, table.encode_row(row))

    def update(self, table: Table[Any], key: Key, /, **columns: Value | None) -> Transaction:
        """Sets some columns of a row; `None` is null. Conflicts if the row is absent."""
        return self._add_operation(b"UPDATE", table, key, _encode_assignments(table, columns))

    def merge(self, table: Table[Any], key: Key, /, **columns: Value | None) -> Transaction:
        """As `update`, but creates an absent row."""
        return self._add_operation(b"MERGE", table, key, _encode_assignments(table, columns))

    def increment(self, table: Table[Any], key: Key, column: str, delta: int = 1) -> Transaction:
        """Adds `delta` to an `INT` column. An absent row or a null column counts as 0."""
        return self._add_operation(b"INCR", table, key, [column.encode(), encode_integer(delta)])

    def delete(self, table: Table[Any], key: Key) -> Transaction:
        """Deletes a row if it exists."""
        return self._add_operation(b"DELETE", table, key, [])

    def delete_range(self, table: Table[Any], start_at: Key, end_before: Key) -> Transaction:
        """Deletes the rows in a range of keys, at a cost independent of their number."""
        return self._add_operation(b"DELETERANGE", table, start_at, [encode_key(end_before)])

    def check_version(
        self, table: Table[Any], key: Key, version: int | Literal["*"]
    ) -> Transaction:
        """Conflicts unless the row has `version`. 0 means absent, and `"*"` means present."""
        encoded = b"*" if version == "*" else encode_integer(version)
        if isinstance(version, VersionWithColumns):
            self._preserved_columns[table.encoded_name, encode_key(key)] = version.columns
        return self._add_operation(b"CHECK", table, key, [encoded])

    def require(self, table: Table[Any], key: Key, condition: Condition) -> Transaction:
        """Conflicts unless `condition`, such as `("balance", "GE", 500)`, holds."""
        return self._add_operation(b"REQUIRE", table, key, _encode_condition(table, condition))

    def apply_if(
        self, table: Table[Any], key: Key, condition: Condition, body: Transaction
    ) -> Transaction:
        """Applies the operations of `body` only if `condition` holds."""
        arguments = [*_encode_condition(table, condition), encode_integer(body.operation_count)]
        self._add_operation(b"IF", table, key, arguments + body.arguments)
        self.operation_count += body.operation_count
        return self

    def _add_operation(
        self, keyword: bytes, table: Table[Any], key: Key, arguments: list[bytes]
    ) -> Transaction:
        self.arguments += (keyword, table.encoded_name, encode_key(key), *arguments)
        self.operation_count += 1
        return self


def _encode_assignments(table: Table[Any], columns: Mapping[str, Value | None]) -> list[bytes]:
    pairs = [(name, value) for name, value in columns.items() if value is not None]
    arguments = table.encode_columns(pairs)
    if null_names := [name.encode() for name, value in columns.items() if value is None]:
        arguments += (b"NULL", encode_integer(len(null_names)), *null_names)
    return arguments


def _encode_condition(table: Table[Any], condition: Condition) -> list[bytes]:
    column, comparison, value = condition
    return [column.encode(), comparison.encode(), table.encode_value(column, value)]
