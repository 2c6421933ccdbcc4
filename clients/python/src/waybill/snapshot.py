"""Many reads of one state, such as the pages of a long scan."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from waybill.errors import WaybillError
from waybill.query import Query, ReadReply, Scan, encode_queries
from waybill.session import Session
from waybill.table import Row, T, encode_integer


class Snapshot:
    """The state of the database at `lsn`, pinned on one node. Use it in a `with` statement.

    It survives a lost connection, but no other node has it.
    """

    def __init__(self, session: Session) -> None:
        (lsn, snapshot_id), self._node = session.execute_read(b"SNAPSHOT.OPEN", [])
        self.lsn: int = lsn
        self._router = session.router
        self._id = encode_integer(snapshot_id)

    def __enter__(self) -> Snapshot:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def read(self, *queries: Query[Any]) -> ReadReply:
        """Runs `queries` on the snapshot."""
        command = [b"READ", b"SNAPSHOT", self._id, *encode_queries(queries)]
        return ReadReply(queries, self._router.execute(self._node, command)[0])

    def scan_all(self, scan: Scan[T]) -> Iterator[Row[T]]:
        """Yields all rows in the range of `scan`, which it fetches in pages of `scan.limit`."""
        while page := self.read(scan)[scan]:
            yield from page
            if len(page) < scan.limit:
                return
            scan = scan.continue_after(page[-1].key)

    def close(self) -> None:
        """Releases the snapshot. If that fails, the node releases it after its timeout."""
        with suppress(WaybillError):
            self._node.execute_command([b"SNAPSHOT.CLOSE", self._id])
