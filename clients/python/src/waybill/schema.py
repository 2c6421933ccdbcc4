"""Checks that the fields of a dataclass are columns of its table.

A reply leaves out null columns, so it cannot tell one from a field whose name is misspelled, or
whose column was renamed or dropped. A read therefore also asks whether the columns have changed.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from waybill.errors import ColumnTypeError
from waybill.query import Get, Query, Scan, encode_queries


class _Schema(NamedTuple):
    encoded_version: bytes
    columns: frozenset[bytes]


_UNKNOWN_SCHEMA = _Schema(b"0", frozenset())


class SchemaCache:
    """The columns of each table, as its last read has found them."""

    def __init__(self) -> None:
        self._schemas: dict[bytes, _Schema] = {}

    def execute_read(
        self, queries: Sequence[Query[Any]], send_read: Callable[[list[bytes]], Any]
    ) -> Any:
        """Returns the reply to `queries`, unless an optional field has no column at its LSN."""
        arguments = encode_queries(queries)
        # The server checks the columns of the other queries.
        tables = {
            query.table
            for query in queries
            if query.table.optional_columns and isinstance(query, (Get, Scan))
        }
        # Other threads can replace the entries while the request waits.
        schemas = [self._schemas.get(table.encoded_name, _UNKNOWN_SCHEMA) for table in tables]
        for table, schema in zip(tables, schemas, strict=True):
            arguments += (b"SCHEMA", table.encoded_name, b"UNLESS", schema.encoded_version)
        lsn, results = send_read(arguments)
        for table, schema, result in zip(tables, schemas, results[len(queries) :], strict=True):
            if result is not None:
                schema = _Schema(b"%d" % result[0], frozenset(result[1]))
                self._schemas[table.encoded_name] = schema
            if missing := table.optional_columns - schema.columns:
                raise ColumnTypeError(
                    f"field {min(missing).decode()} is not a column of table {table.name}, which "
                    f"has {b', '.join(sorted(schema.columns)).decode()}; rename it, or call "
                    "add_column"
                )
        return lsn, results[: len(queries)]
