"""Checks that the fields of a dataclass are columns of its table.

A reply leaves out null columns, so it cannot tell one from a field whose name is misspelled.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

from waybill.connection import encode_command
from waybill.errors import ColumnTypeError
from waybill.query import Query
from waybill.router import Router
from waybill.topology import Node


class SchemaCache:
    """The columns of each table, as last listed. Columns are only added, unless it is dropped."""

    def __init__(self, router: Router) -> None:
        self._router = router
        self._columns: dict[bytes, frozenset[bytes]] = {}

    def clear(self) -> None:
        self._columns = {}

    def check_queries(self, queries: Iterable[Query[Any]], node: Node) -> None:
        """Raises if an optional field has no column on `node`, which has answered `queries`."""
        for query in queries:
            table = query.table
            if table.optional_columns <= self._columns.get(table.encoded_name, frozenset()):
                continue
            _, tables = self._router.execute_on_node(node, encode_command([b"TABLE.LIST"]))
            self._columns = {name: frozenset(columns) for name, columns in tables}
            # A snapshot can hold a table that has been dropped since.
            columns = self._columns.setdefault(table.encoded_name, table.optional_columns)
            if missing := table.optional_columns - columns:
                raise ColumnTypeError(
                    f"field {min(missing).decode()} is not a column of table {table.name}, which "
                    f"has {b', '.join(sorted(columns)).decode()}; rename it, or call add_column"
                )
