"""The expected state of the database, written from docs/commands.md, queries.md and indexes.md."""

import bisect
import itertools
import operator
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from history import Request

PARCEL_COLUMNS = "depot TEXT status TEXT grams INT label TEXT note TEXT"
TABLES = {
    b"counters": "n INT",
    b"parcels": PARCEL_COLUMNS,
    b"manifests": PARCEL_COLUMNS,
    b"events": PARCEL_COLUMNS,
    b"blobs": "data BYTES",
}
INDEXED_TABLES = (b"parcels", b"manifests")
PARCEL_TABLES = (*INDEXED_TABLES, b"events")
INT_COLUMNS = (b"n", b"grams")
INDEXES = {
    b"by_depot": (b"depot", b"status"),
    b"by_grams": (b"grams",),
    b"by_label": (b"label",),
    b"by_status": (b"status", b"grams"),
}
UNIQUE_INDEX = b"by_label"
# The load drops and builds this index repeatedly.
REBUILT_INDEX = b"by_status"
COMPARISONS = {
    b"EQ": operator.eq,
    b"NE": operator.ne,
    b"LT": operator.lt,
    b"LE": operator.le,
    b"GT": operator.gt,
    b"GE": operator.ge,
}
ARGUMENT_COUNTS = {
    b"INCR": 2,
    b"DELETE": 0,
    b"DELETERANGE": 1,
    b"CHECK": 1,
    b"REQUIRE": 3,
    b"IF": 4,
    b"IMPORT": 0,
}
# The version of a row that the running commit has written.
PENDING_VERSION = -1

Columns = dict[bytes, Any]
RowId = tuple[bytes, bytes]


class Row(NamedTuple):
    version: int
    columns: Columns


class Operation(NamedTuple):
    name: bytes
    table: bytes
    key: bytes
    arguments: Any


class ConflictError(Exception):
    """A condition of a commit does not hold."""


def parse_pairs(words: Sequence[Any]) -> Columns:
    return dict(zip(words[::2], words[1::2], strict=True))


def parse_operations(words: Request) -> list[Operation]:
    operations, index = [], 0
    while index < len(words):
        name, table, key = words[index : index + 3]
        index += 3
        arguments: Any
        if name in ARGUMENT_COUNTS:
            arguments = words[index : index + ARGUMENT_COUNTS[name]]
            index += len(arguments)
        elif name == b"RETURN":
            arguments = words[index + 1 : index + 1 + int(words[index])]
            index += 1 + len(arguments)
        else:
            arguments = parse_pairs(words[index + 1 : index + 1 + 2 * int(words[index])])
            index += 1 + 2 * len(arguments)
            if words[index : index + 1] == (b"NULL",):
                null_columns = words[index + 2 : index + 2 + int(words[index + 1])]
                arguments |= dict.fromkeys(null_columns)
                index += 2 + len(null_columns)
        operations.append(Operation(name, table, key, arguments))
    return operations


def convert_value(column: bytes, value: bytes) -> Any:
    return int(value) if column in INT_COLUMNS else value


def compare_column(row: Row | None, column: bytes, comparison: bytes, value: bytes) -> bool:
    if row is None or column not in row.columns:
        return comparison == b"NE"
    stored_value = convert_value(column, row.columns[column])
    return bool(COMPARISONS[comparison](stored_value, convert_value(column, value)))


def build_entry(columns: Sequence[bytes], key: bytes, row: Row | None) -> tuple[Any, ...] | None:
    if row is None or any(column not in row.columns for column in columns):
        return None
    return (*[convert_value(column, row.columns[column]) for column in columns], key)


class Query(NamedTuple):
    name: bytes
    table: bytes
    options: dict[bytes, Any]


def parse_read(request: Request) -> tuple[dict[bytes, Any], list[Query]]:
    """Returns the options of a READ, and its queries."""
    words, queries = iter(request[1:]), []
    read_options: dict[bytes, Any] = {}
    options = read_options
    for word in words:
        if word in (b"GET", b"SCAN", b"FIND"):
            options = {}
            queries.append(Query(word, next(words), options))
            if word == b"GET":
                options[b"KEY"] = next(words)
        elif word in (b"LATEST", b"REV", b"COUNT"):
            options[word] = True
        elif word in (b"EQ", b"COLUMNS"):
            options[word] = [next(words) for _ in range(int(next(words)))]
        elif word == b"WHERE":
            options.setdefault(word, []).append([next(words) for _ in range(3)])
        else:
            options[word] = next(words)
    return read_options, queries


class Database:
    def __init__(self) -> None:
        self.rows: dict[RowId, Row] = {}
        # Sorted entries by table and index. The index None has the keys.
        self.entries: dict[tuple[bytes, bytes | None], list[tuple[Any, ...]]] = {
            (table, index): [] for table in TABLES for index in (None, *INDEXES)
        }

    def store_row(self, row_id: RowId, row: Row | None) -> None:
        table, key = row_id
        old_row = self.rows.pop(row_id, None)
        if row:
            self.rows[row_id] = row
        for index in (None, *INDEXES) if table in INDEXED_TABLES else (None,):
            columns = INDEXES[index] if index else ()
            old_entry, entry = build_entry(columns, key, old_row), build_entry(columns, key, row)
            if old_entry != entry:
                entries = self.entries[table, index]
                if old_entry:
                    del entries[bisect.bisect_left(entries, old_entry)]
                if entry:
                    bisect.insort(entries, entry)

    def select_keys(self, table: bytes, options: dict[bytes, Any]) -> Iterator[bytes]:
        index = options.get(b"INDEX")
        entries, columns = self.entries[table, index], [*INDEXES.get(index or b"", ()), b""]
        fixed_values = tuple(map(convert_value, columns, options.get(b"EQ", ())))
        count = len(fixed_values)
        start = bisect.bisect_left(entries, fixed_values, key=lambda entry: entry[:count])
        end = bisect.bisect_right(entries, fixed_values, key=lambda entry: entry[:count])

        def find_bound(value: bytes) -> int:
            return bisect.bisect_left(
                entries, (*fixed_values, convert_value(columns[count], value))
            )

        if b"PREFIX" in options:
            start = max(start, find_bound(options[b"PREFIX"]))
            end = min(end, find_bound(options[b"PREFIX"] + b"\xff"))
        if b"FROM" in options:
            start = max(start, find_bound(options[b"FROM"]))
        if b"BEFORE" in options:
            end = min(end, find_bound(options[b"BEFORE"]))
        indexes = range(start, end)
        return (entries[i][-1] for i in (reversed(indexes) if b"REV" in options else indexes))

    def select_rows(self, query: Query) -> Iterator[tuple[bytes, int, Columns]]:
        options = query.options
        keys = [options[b"KEY"]] if query.name == b"GET" else self.select_keys(query.table, options)
        for key in keys:
            row = self.rows.get((query.table, key))
            if row and all(compare_column(row, *where) for where in options.get(b"WHERE", ())):
                columns = row.columns
                if b"COLUMNS" in options:
                    columns = {c: columns[c] for c in options[b"COLUMNS"] if c in columns}
                yield key, row.version, columns

    def compare_result(self, query: Query, result: Any, skipped_count: int) -> str | None:
        """Returns the first difference between `result` and the expected rows, or None."""
        expected_rows = itertools.islice(self.select_rows(query), skipped_count, None)
        rows: Any
        if query.name == b"GET":
            is_complete, rows = True, [result] if result else []
        elif query.name == b"SCAN":
            is_complete, rows = len(result) < int(query.options[b"LIMIT"]), result
        else:
            is_complete, rows = result[0] is None, result[1]
        if b"COUNT" in query.options:
            count = sum(1 for _ in expected_rows)
            is_correct = rows == count if is_complete else rows <= count
            return None if is_correct else f"count {rows}, expected {count}"
        for key, version, pairs in rows:
            row, expected_row = (key, version, parse_pairs(pairs)), next(expected_rows, None)
            if row != expected_row:
                return f"row {row}, expected {expected_row}"
        missing_row = next(expected_rows, None) if is_complete else None
        return f"missing row {missing_row}" if missing_row else None


class Transaction:
    """Changes on top of a database, from operations or from the feed."""

    def __init__(self, database: Database) -> None:
        self.database = database
        self.changes: dict[RowId, Row | None] = {}
        self.returned_values: list[bytes | None] = []

    def get_row(self, row_id: RowId) -> Row | None:
        return self.changes[row_id] if row_id in self.changes else self.database.rows.get(row_id)

    def write_row(self, name: bytes, row_id: RowId, version: int, values: Columns) -> None:
        row = self.get_row(row_id)
        old_values = row.columns if row else {}
        if (name == b"INSERT" and row) or (name == b"UPDATE" and not row):
            raise ConflictError(f"{name!r} of {row_id} finds {row}")
        if name == b"FILL":
            if not row or values.keys() <= old_values.keys():
                return
            values = values | old_values
        elif name in (b"UPDATE", b"MERGE"):
            values = old_values | values
        elif name == b"PUTIFABSENT" and row:
            return
        self.changes[row_id] = Row(version, {c: v for c, v in values.items() if v is not None})

    def delete_range(self, table: bytes, start: bytes, end: bytes) -> None:
        keys = list(self.database.select_keys(table, {b"FROM": start, b"BEFORE": end}))
        keys += [key for name, key in self.changes if name == table and start <= key < end]
        self.changes |= {(table, key): None for key in keys}

    def expire_rows(self, table: bytes, lsn: int) -> None:
        for row_id, row in self.database.rows.items():
            if row_id[0] == table and row.version < lsn:
                self.changes[row_id] = None

    def rename_column(self, table: bytes, column: bytes, new_name: bytes | None = None) -> None:
        """Drops the column if `new_name` is None."""
        for row_id, (version, columns) in self.database.rows.items():
            if row_id[0] == table and column in columns:
                pairs = [(new_name if c == column else c, value) for c, value in columns.items()]
                self.changes[row_id] = Row(version, {c: value for c, value in pairs if c})

    def run_operations(self, operations: list[Operation]) -> None:
        remaining_operations = iter(operations)
        for name, table, key, arguments in remaining_operations:
            row_id = table, key
            row = self.get_row(row_id)
            if name == b"INCR":
                column, delta = arguments
                total = int(row.columns.get(column, 0) if row else 0) + int(delta)
                self.write_row(b"MERGE", row_id, PENDING_VERSION, {column: b"%d" % total})
            elif name == b"DELETE":
                self.changes[row_id] = None
            elif name == b"DELETERANGE":
                self.delete_range(table, key, arguments[0])
            elif name == b"EXPIRE":
                self.expire_rows(table, int(key))
            elif name in (b"DROPCOLUMN", b"RENAMECOLUMN"):
                self.rename_column(table, key, *arguments)
            elif name == b"CHECK":
                version = row.version if row else 0
                if not (row if arguments[0] == b"*" else version == int(arguments[0])):
                    raise ConflictError(f"CHECK {arguments} of {row_id} finds {row}")
            elif name == b"REQUIRE":
                if not compare_column(row, *arguments):
                    raise ConflictError(f"REQUIRE {arguments} of {row_id} finds {row}")
            elif name == b"IF":
                if not compare_column(row, *arguments[:3]):
                    for _ in range(int(arguments[3])):
                        next(remaining_operations)
            elif name == b"RETURN":
                self.returned_values += [row.columns.get(c) if row else None for c in arguments]
            else:
                self.write_row(name, row_id, PENDING_VERSION, arguments)

    def apply_feed_changes(self, changes: list[Any]) -> None:
        for name, table, *fields in changes:
            if name == b"delete":
                self.changes[table, fields[0]] = None
            elif name == b"delete_range":
                self.delete_range(table, *fields)
            elif name == b"expire":
                self.expire_rows(table, fields[0])
            elif name in (b"drop_column", b"rename_column"):
                self.rename_column(table, *fields)
            elif name in (b"put", b"merge", b"put_if_absent", b"fill"):
                operation_name = name.upper().replace(b"_", b"")
                key, version, pairs = fields
                self.write_row(operation_name, (table, key), version, parse_pairs(pairs))

    def verify_unique_index(self) -> None:
        (column,) = INDEXES[UNIQUE_INDEX]
        owners: dict[RowId, bytes] = {}
        for (table, key), row in self.changes.items():
            if row and table in INDEXED_TABLES and (label := row.columns.get(column)):
                options = {b"INDEX": UNIQUE_INDEX, b"EQ": [label]}
                old_keys = self.database.select_keys(table, options)
                if owners.setdefault((table, label), key) != key or any(
                    (table, old_key) not in self.changes for old_key in old_keys
                ):
                    raise ConflictError(f"{key!r} in {table!r} repeats the label {label!r}")
