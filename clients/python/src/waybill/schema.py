"""Checks that the fields of a dataclass are columns of its table.

A reply leaves out null columns, so it cannot tell one from a field whose name is misspelled.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

from waybill.connection import encode_command
from waybill.errors import ColumnTypeError, WaybillError
from waybill.query import Query, Scan
from waybill.router import ReadPolicy, Router
from waybill.topology import Node


class SchemaCache:
    """The columns of each table, as last listed. Columns are only added, unless it is dropped."""

    def __init__(self, router: Router) -> None:
        self._router = router
        self._columns: dict[bytes, frozenset[bytes]] = {}

    def clear(self) -> None:
        self._columns = {}

    def check_queries(self, queries: Iterable[Query[Any]], node: Node, reply: Any) -> None:
        """Raises if an optional field has no column. `node` has answered `queries` with `reply`."""
        lsn, results = reply
        for query, result in zip(queries, results, strict=True):
            table = query.table
            if not table.optional_columns:
                continue
            columns = self._columns.get(table.encoded_name, frozenset())
            rows = result if isinstance(query, Scan) else filter(None, [result])
            # A column that is not listed may belong to a new table with the same name.
            if table.optional_columns <= columns and all(
                columns.issuperset(row[2]) for row in rows
            ):
                continue
            _, tables = self._list_tables(node, lsn)
            self._columns = {name: frozenset(columns) for name, columns in tables}
            # A snapshot can hold a table that has been dropped since.
            columns = self._columns.setdefault(table.encoded_name, table.optional_columns)
            if missing := table.optional_columns - columns:
                raise ColumnTypeError(
                    f"field {min(missing).decode()} is not a column of table {table.name}, which "
                    f"has {b', '.join(sorted(columns)).decode()}; rename it, or call add_column"
                )

    def _list_tables(self, node: Node, lsn: int) -> Any:
        request = encode_command([b"TABLE.LIST"])
        try:
            return self._router.finish_exchange(self._router.start_on_node(node, request))
        except WaybillError:
            return self._router.execute_read(request, ReadPolicy(min_applied_lsn=lsn))[0]
