"""Checks that the fields of a dataclass are columns of its table.

A reply leaves out null columns, so it cannot tell one from a field whose name is misspelled.
"""

from __future__ import annotations

import time
from collections.abc import Iterable
from contextlib import closing, suppress
from typing import Any

from waybill.connection import PENDING, encode_command
from waybill.errors import ColumnTypeError, WaybillError
from waybill.query import Get, Query, Scan
from waybill.router import ReadPolicy, Router
from waybill.table import Table
from waybill.topology import Node


class SchemaCache:
    """The columns of each table, as last listed. Columns are only added, unless it is dropped."""

    def __init__(self, router: Router) -> None:
        self._router = router
        self._listings: dict[bytes, tuple[int, frozenset[bytes]]] = {}
        """The LSN of each table's last listing, and its columns."""

    def clear(self) -> None:
        self._listings = {}

    def check_queries(self, queries: Iterable[Query[Any]], node: Node, reply: Any) -> None:
        """Raises if an optional field has no column. `node` has answered `queries` with `reply`."""
        lsn, results = reply
        for query, result in zip(queries, results, strict=True):
            # The server checks the columns of the other queries.
            if not isinstance(query, Get | Scan):
                continue
            table = query.table
            rows = result if isinstance(query, Scan) else filter(None, [result])
            if not table.optional_columns or self._has_listed_columns(table, rows):
                continue
            listed_lsn, tables = self._list_tables(node, lsn, table.encoded_name)
            # A snapshot can hold a table that has been dropped since.
            columns = frozenset(dict(tables).get(table.encoded_name, table.optional_columns))
            self._listings[table.encoded_name] = (listed_lsn, columns)
            if missing := table.optional_columns - columns:
                raise ColumnTypeError(
                    f"field {min(missing).decode()} is not a column of table {table.name}, which "
                    f"has {b', '.join(sorted(columns)).decode()}; rename it, or call add_column"
                )

    def _has_listed_columns(self, table: Table[Any], rows: Iterable[Any]) -> bool:
        listed_lsn, columns = self._listings.get(table.encoded_name, (0, frozenset()))
        optional_columns = table.optional_columns
        # A row that is newer than the listing may belong to a new table with the same name.
        return optional_columns <= columns and all(
            version <= listed_lsn or values.keys() >= optional_columns
            for _, version, values in rows
        )

    def _list_tables(self, node: Node, lsn: int, table_name: bytes) -> Any:
        """Asks `node` for one table. If it fails or is late, asks any node at `lsn` for all."""
        request = encode_command([b"TABLE.LIST", table_name])
        deadline = time.monotonic() + node.lateness_threshold
        with suppress(WaybillError), closing(self._router.start_on_node(node, request)) as exchange:
            reply = PENDING
            while reply is PENDING and (timeout := deadline - time.monotonic()) > 0:
                reply = exchange.poll_reply(timeout)
            if reply is not PENDING and not isinstance(reply, WaybillError):
                return reply
        # A node of an earlier release refuses the name.
        request = encode_command([b"TABLE.LIST"])
        return self._router.execute_read(request, ReadPolicy(min_applied_lsn=lsn))[0]
