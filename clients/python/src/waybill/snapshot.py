"""Many reads of one state, such as the pages of a long scan."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from typing import Any

from waybill.columns import encode_integer
from waybill.connection import encode_command
from waybill.errors import ServerError, WaybillError
from waybill.find import Count, Find, iter_pages
from waybill.query import Query, ReadReply, Scan
from waybill.router import ReadPolicy
from waybill.session import Session
from waybill.table import Row, T


class Snapshot:
    """The state of the database at `lsn`, pinned on one node. Use it in a `with` statement.

    It survives a lost connection, but no other node has it.
    """

    def __init__(self, session: Session) -> None:
        policy = ReadPolicy(needs_current_node=True)
        (lsn, snapshot_id), self._node = session.execute_read(b"SNAPSHOT.OPEN", [], policy)
        self.lsn: int = lsn
        self._router = session.router
        self._schemas = session.schemas
        self._id = encode_integer(snapshot_id)

    def __enter__(self) -> Snapshot:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def read(self, *queries: Query[Any]) -> ReadReply:
        """Runs `queries` on the snapshot."""
        if not queries:
            return ReadReply(queries, (self.lsn, []))
        return ReadReply(queries, self._execute_read(*queries))

    def scan_all(self, scan: Scan[T]) -> Iterator[Row[T]]:
        """Yields all rows in the range of `scan`, which it fetches in pages of `scan.limit`.

        A page that exceeds the size limit of a reply or the free memory is fetched with fewer rows.
        """
        while True:
            try:
                _, [page] = self._execute_read(scan, is_reducible=scan.limit > 1)
            except ServerError as error:
                if not error.is_reply_too_large or scan.limit == 1:
                    raise
                scan = replace(scan, limit=max(1, scan.limit // 4))
                continue
            # Rows that are decoded one at a time do not trigger the garbage collector.
            yield from map(scan.table.decode_row, page)
            if len(page) < scan.limit or not page:
                return
            last_key, _, _ = page[-1]
            scan = scan.continue_after(last_key)

    def find_all(self, find: Find[T]) -> Iterator[Row[T]]:
        """Yields the rows that `find` selects, which it fetches page by page."""
        for page in iter_pages(self.read, find):
            yield from page.rows

    def count(self, find: Find[Any]) -> int:
        """Returns the number of rows that `find` selects."""
        return sum(page.count for page in iter_pages(self.read, Count(find)))

    def close(self) -> None:
        """Releases the snapshot. If that fails, the node releases it after its timeout."""
        with suppress(WaybillError):
            request = encode_command((b"SNAPSHOT.CLOSE", self._id))
            self._router.finish_exchange(self._router.start_on_node(self._node, request))

    def _execute_read(self, *queries: Query[Any], is_reducible: bool = False) -> Any:
        def send_read(arguments: list[bytes]) -> Any:
            request = encode_command((b"READ", b"SNAPSHOT", self._id, *arguments))
            return self._router.execute_on_node(self._node, request, is_reducible)

        return self._schemas.execute_read(queries, send_read)
