"""Commits and reads on a cluster."""

from __future__ import annotations

import copy
from collections.abc import Sequence
from typing import Any

from waybill.imports import Import
from waybill.query import Get, Query, ReadReply, Scan, encode_queries
from waybill.router import Router
from waybill.session import Session
from waybill.snapshot import Snapshot
from waybill.table import Key, Row, T, Table
from waybill.transaction import Transaction


class Client:
    """A thread-safe client of one cluster, with a connection pool per node.

    A read reflects every commit and read that completed in the same session before it began.

    Args:
        addresses: Nodes, as `HOST:PORT`, of which one must answer. The primary may be left out;
            reads use the followers that are listed.
        connect_timeout: Seconds for opening a connection, and for asking a node for its role.
        request_timeout: Seconds for one attempt of a request.
        retry_timeout: Seconds after which a request is not attempted again. It must be well below
            the time for which the primary remembers commit ids (10 minutes by default).
        max_lag: If set, reads avoid followers that lag more seconds than this.
        redis_options: Passed to `redis.Redis`, such as `username`, `password`, `ssl` and
            `ssl_ca_certs`.
    """

    def __init__(
        self,
        addresses: str | Sequence[str] = "127.0.0.1:7400",
        *,
        connect_timeout: float = 2.0,
        request_timeout: float = 10.0,
        retry_timeout: float = 30.0,
        max_lag: float | None = None,
        **redis_options: Any,
    ) -> None:
        if isinstance(addresses, str):
            addresses = addresses.split(",")
        defaults = {
            "socket_connect_timeout": connect_timeout,
            "socket_timeout": request_timeout,
            # Each thread in a request holds a connection, and redis-py allows only 100.
            "max_connections": 10_000,
        }
        self._session = Session(Router(addresses, retry_timeout, defaults | redis_options))
        self._read_options = [] if max_lag is None else [b"MAXLAG", b"%d" % (max_lag * 1000)]

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections, which all sessions of this client share."""
        self._session.router.close()

    def start_session(self) -> Client:
        """Returns a client with the same connections whose reads do not wait for this one's."""
        client = copy.copy(self)
        client._session = Session(self._session.router)
        return client

    @property
    def session_lsn(self) -> int:
        """The highest LSN that this session has seen."""
        return self._session.lsn

    def observe_lsn(self, lsn: int) -> None:
        """Makes later reads of this session reflect `lsn`, such as another process's commit."""
        self._session.observe_lsn(lsn)

    def create_table(self, table: Table[Any]) -> int:
        """Creates `table`. Succeeds if it exists with the same definition."""
        command = [b"TABLE.CREATE", *table.encode_definition()]
        return self._session.observe_lsn(self._session.execute_on_primary(command))

    def add_column(self, table: Table[Any], column: str) -> int:
        """Adds the column for a field of the table's dataclass. Succeeds if it exists."""
        command = [b"TABLE.ADDCOLUMN", *table.encode_column_definition(column)]
        return self._session.observe_lsn(self._session.execute_on_primary(command))

    def drop_table(self, table: Table[Any]) -> int:
        """Drops `table` with its rows, and aborts the imports into it."""
        return self._session.execute_commit(b"TABLE.DROP", None, [table.encoded_name])

    def commit(self, transaction: Transaction, commit_id: Key | None = None) -> int:
        """Applies `transaction` exactly once, and returns its LSN when it is durable.

        While the primary remembers `commit_id`, a repeated call applies nothing and returns the
        same LSN. If a connection fails and the resent commit is then rejected, the id is resolved
        as by `resolve_commit`, and a new attempt needs a new id.
        """
        return self._session.execute_commit(b"COMMIT", commit_id, transaction.arguments)

    def resolve_commit(self, commit_id: Key) -> int | None:
        """Returns the commit's LSN. `None` means that it was not applied and no longer can be."""
        return self._session.resolve_commit(commit_id)

    def read(self, *queries: Query[Any]) -> ReadReply:
        """Runs `queries` on one state of a follower, or of the primary if none is available.

        A `ServerError` with the code `DIVERGED` means that commits which this session has seen
        were discarded. It is raised once, and later reads continue on the new history.
        """
        arguments = self._read_options + encode_queries(queries)
        return ReadReply(queries, self._session.execute_read(b"READ", arguments)[0])

    def get(self, table: Table[T], key: Key) -> Row[T] | None:
        """Returns the row of `table` that has `key`."""
        query = Get(table, key)
        return self.read(query)[query]

    def scan(self, scan: Scan[T]) -> list[Row[T]]:
        """Returns the rows that `scan` selects. See `open_snapshot` for long scans."""
        return self.read(scan)[scan]

    def open_snapshot(self) -> Snapshot:
        """Pins a state that reflects everything that this session has seen."""
        return Snapshot(self._session)

    def begin_import(self) -> Import:
        """Opens an import on the primary."""
        return Import(self._session)
