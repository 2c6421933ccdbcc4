"""The builder of a commit's operations."""

from __future__ import annotations

from collections.abc import Mapping
from decimal import Decimal
from typing import Any, Literal, NamedTuple

from waybill.columns import Value, encode_integer, encode_number
from waybill.table import Key, T, Table, encode_key

Comparison = Literal["EQ", "NE", "LT", "LE", "GT", "GE"]
"""A comparison by the column's type. A null column or an absent row satisfies only `NE`."""
Condition = tuple[str, Comparison, Value]


class CommitResult(NamedTuple):
    """The LSN of a commit, and the value of each column of its `Transaction.return_columns`."""

    lsn: int
    values: tuple[Any, ...]


class Transaction:
    """Operations that apply in order, see each other, and take effect together or not at all.

    Each method returns the transaction, so that calls can be chained.
    """

    def __init__(self) -> None:
        self.arguments: list[bytes] = []
        self.operation_count = 0
        # The table name and key of each row whose exact version has been checked.
        self._checked_rows: set[tuple[bytes, bytes]] = set()
        # The dataclass's column names for each `PUT`, by its index in `arguments`.
        self._put_columns: dict[int, set[bytes]] = {}
        # The table and the field of each returned value.
        self.returned_columns: list[tuple[Table[Any], str]] = []

    def put(self, table: Table[T], key: Key, row: T) -> Transaction:
        """Creates or replaces a row.

        After `check_version` with a `Row.version`, it keeps the columns that the dataclass lacks.
        """
        return self._add_put(
            [table.encoded_name, encode_key(key), *table.encode_row(row)], table.column_names
        )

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

    def fill(self, table: Table[Any], key: Key, /, **columns: Value) -> Transaction:
        """Sets those of `columns` that are null. A row that is absent or has none is unchanged."""
        return self._add_operation(b"FILL", table, key, table.encode_columns(columns.items()))

    def increment(
        self, table: Table[Any], key: Key, column: str, delta: int | Decimal = 1
    ) -> Transaction:
        """Adds `delta` to an `INT` or `DECIMAL` column. An absent row or a null counts as 0."""
        return self._add_operation(b"INCR", table, key, [column.encode(), encode_number(delta)])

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
        if encoded not in (b"0", b"*"):
            self._checked_rows.add((table.encoded_name, encode_key(key)))
        return self._add_operation(b"CHECK", table, key, [encoded])

    def require(self, table: Table[Any], key: Key, condition: Condition) -> Transaction:
        """Conflicts unless `condition`, such as `("balance", "GE", 500)`, holds."""
        return self._add_operation(b"REQUIRE", table, key, _encode_condition(table, condition))

    def apply_if(
        self, table: Table[Any], key: Key, condition: Condition, body: Transaction
    ) -> Transaction:
        """Applies the operations of `body` only if `condition` holds."""
        arguments = [*_encode_condition(table, condition), encode_integer(body.operation_count)]
        # Copies, because `body` may be this transaction.
        body_arguments, put_columns = list(body.arguments), dict(body._put_columns)
        self.operation_count += body.operation_count - len(put_columns)
        self._add_operation(b"IF", table, key, arguments)
        # Each `PUT` is added anew, because it may follow a `check_version` of this transaction.
        end_index = 0
        for start_index, column_names in put_columns.items():
            self.arguments += body_arguments[end_index:start_index]
            end_index = start_index + 4 + 2 * int(body_arguments[start_index + 3])
            self._add_put(body_arguments[start_index + 1 : end_index], column_names)
        self.arguments += body_arguments[end_index:]
        self._checked_rows |= body._checked_rows
        self.returned_columns += body.returned_columns
        return self

    def return_columns(self, table: Table[Any], key: Key, *columns: str) -> Transaction:
        """Adds fields of a row, as the earlier operations have left it, to `commit_returning`.

        An absent row gives `None` for each, and so does a skipped `apply_if`.
        """
        names = [table.get_column(column).encoded_name for column in columns]
        self._add_operation(b"RETURN", table, key, [b"%d" % len(names), *names])
        self.returned_columns += [(table, column) for column in columns]
        return self

    def _add_put(self, arguments: list[bytes], column_names: set[bytes]) -> Transaction:
        """Adds a `PUT` with `arguments`, or for a checked row a `MERGE` of all `column_names`."""
        if self._checked_rows and (arguments[0], arguments[1]) in self._checked_rows:
            null_names = sorted(column_names.difference(arguments[3::2]))
            self.arguments += (b"MERGE", *arguments, *_encode_nulls(null_names))
        else:
            self._put_columns[len(self.arguments)] = column_names
            self.arguments += (b"PUT", *arguments)
        self.operation_count += 1
        return self

    def _add_operation(
        self, keyword: bytes, table: Table[Any], key: Key, arguments: list[bytes]
    ) -> Transaction:
        self.arguments += (keyword, table.encoded_name, encode_key(key), *arguments)
        self.operation_count += 1
        return self


def _encode_assignments(table: Table[Any], columns: Mapping[str, Value | None]) -> list[bytes]:
    pairs = [(name, value) for name, value in columns.items() if value is not None]
    null_names = [table.encode_null_name(name) for name, value in columns.items() if value is None]
    return table.encode_columns(pairs) + _encode_nulls(null_names)


def _encode_nulls(names: list[bytes]) -> list[bytes]:
    return [b"NULL", encode_integer(len(names)), *names] if names else []


def _encode_condition(table: Table[Any], condition: Condition) -> list[bytes]:
    column, comparison, value = condition
    return [column.encode(), comparison.encode(), table.encode_value(column, value)]
