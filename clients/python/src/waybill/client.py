"""Commits and reads on a cluster."""

from __future__ import annotations

import copy
import itertools
from collections.abc import Iterable, Sequence
from datetime import datetime, timedelta
from typing import Any, Literal

from waybill.commits import Committer, ReturningLsn, check_commit_ids, create_unsent_error
from waybill.errors import ConnectError, OutcomeUnknownError, PipelineError, WaybillError
from waybill.feed import ChangeFeed, Selection
from waybill.find import ColumnLists, Count, Find, FindColumns, iter_pages
from waybill.imports import Import
from waybill.indexes import Index, list_indexes, wait_for_index
from waybill.monitor import Monitor, Options
from waybill.query import Get, Query, ReadReply, Scan
from waybill.router import Router
from waybill.schema import SchemaCache
from waybill.session import Session
from waybill.snapshot import Snapshot
from waybill.table import Key, Row, T, Table, encode_key
from waybill.transaction import CommitResult, Transaction
from waybill.users import Right, User, encode_grant, list_users, request_secret

PIPELINE_DEPTH = 1024
"""The number of commits that `Client.commit_many` sends before it waits."""


def _is_retry_timeout(error: WaybillError) -> bool:
    cause = error.__cause__ if isinstance(error, OutcomeUnknownError) else error
    return isinstance(cause, WaybillError) and cause.is_transient


class Client:
    """A thread-safe client of one cluster, with a connection pool per node.

    A read reflects every commit and read that completed in the same session before it began.
    The client uses only nodes of one database, in the highest term seen.

    Args:
        addresses: Nodes, as `HOST:PORT`, of which one must answer. The primary may be left out;
            reads use the followers that are listed.
        cluster_name: The `--cluster-name` of the nodes. With it, one listed node that reports it
            suffices. Without it, the first request waits until a majority reports one database.
        zone: Reads prefer the listed followers that run with this `--zone`.
        connect_timeout: Seconds for opening a connection, and for asking a node for its role.
        request_timeout: Seconds for which one attempt of a request may receive nothing.
        retry_timeout: Seconds after which a request is not attempted again.
        max_lag: If set, reads and snapshots refuse nodes that lag more seconds than this. A node
            that receives no commits counts as isolated once it lags more than this, or else 1 s.
        insecure_no_tls: Sends the password without TLS also to addresses other than loopback.
        redis_options: Passed to `redis.Redis`, such as `username`, `password`, `ssl` and
            `ssl_ca_certs`.
    """

    def __init__(
        self,
        addresses: str | Sequence[str] = "127.0.0.1:7400",
        *,
        cluster_name: str | None = None,
        zone: str | None = None,
        connect_timeout: float = 2.0,
        request_timeout: float = 10.0,
        retry_timeout: float = 30.0,
        max_lag: float | None = None,
        insecure_no_tls: bool = False,
        **redis_options: Any,
    ) -> None:
        if isinstance(addresses, str):
            addresses = addresses.split(",")
        options = Options(
            connect_timeout,
            request_timeout,
            retry_timeout,
            max_lag,
            redis_options,
            insecure_no_tls,
            cluster_name,
            zone,
        )
        router = Router(Monitor(addresses, options))
        self._session = Session(router, Committer(router), SchemaCache())

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections, which all sessions of this client share."""
        self._session.router.monitor.close()

    def start_session(self) -> Client:
        """Returns a client with the same connections whose reads do not wait for this one's."""
        return self._copy_with_new_session(reads_latest=False)

    def start_latest_session(self) -> Client:
        """As `start_session`, but reads and snapshots reflect the earlier commits of all clients.

        Each costs a round trip from its node to the primary and a majority of the voters, and
        fails without them.
        """
        return self._copy_with_new_session(reads_latest=True)

    def _copy_with_new_session(self, reads_latest: bool) -> Client:
        session = self._session
        client = copy.copy(self)
        client._session = Session(session.router, session.committer, session.schemas, reads_latest)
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
        return self._session.execute_schema_command(b"TABLE.GUARD", command)

    def add_column(self, table: Table[Any], column: str) -> int:
        """Adds the column for a field of the table's dataclass. Succeeds if it exists."""
        command = [b"TABLE.ADDCOLUMN", *table.encode_column_definition(column)]
        return self._session.execute_schema_command(b"TABLE.GUARD", command)

    def rename_column(self, table: Table[Any], column: str, new_name: str) -> int:
        """Renames a column. From the returned LSN on, requests with the old name fail."""
        arguments = [table.encoded_name, column.encode(), new_name.encode()]
        return self._session.execute_schema_command(b"TABLE.RENAMECOLUMN", arguments)

    def drop_column(self, table: Table[Any], column: str) -> int:
        """Drops a column with its values."""
        arguments = [table.encoded_name, column.encode()]
        return self._session.execute_schema_command(b"TABLE.DROPCOLUMN", arguments)

    def set_log_mode(self, table: Table[Any], mode: Literal["ROWS", "CHANGES"]) -> int:
        """Sets whether the feed has whole rows for the later updates of `table`."""
        command = [b"TABLE.SETLOG", table.encoded_name, mode.encode()]
        return self._session.execute_schema_command(b"TABLE.GUARD", command)

    def drop_table(self, table: Table[Any]) -> int:
        """Drops `table` with its rows, and aborts the imports into it."""
        return self._session.execute_schema_command(b"TABLE.DROP", [table.encoded_name])

    def create_index(
        self, table: Table[Any], name: str, *columns: str, unique: bool = False
    ) -> int:
        """Creates an index, and waits until it is ready. Succeeds if the same one exists.

        The build survives this call, and a change of the primary. If rows violate the index, this
        raises `ServerError`, and the failed index stays until it is dropped.
        """
        arguments = [table.encoded_name, name.encode(), b"%d" % len(columns)]
        arguments += [*map(str.encode, columns), *[b"UNIQUE"] * unique]
        lsn = self._session.execute_schema_command(b"INDEX.CREATE", arguments)
        wait_for_index(self._session, table, name)
        return lsn

    def drop_index(self, table: Table[Any], name: str) -> int:
        """Drops an index, or ends its build."""
        arguments = [table.encoded_name, name.encode()]
        return self._session.execute_schema_command(b"INDEX.DROP", arguments)

    def list_indexes(self, table: Table[Any] | None = None) -> list[Index]:
        """Returns the indexes that the primary has, of all tables or of one."""
        return list_indexes(self._session, table)

    def expire_rows(self, table: Table[Any], age: timedelta) -> int:
        """Deletes the rows of `table` whose last write is at least `age` old."""
        arguments = [table.encoded_name, b"AGE", b"%dus" % (age // timedelta(microseconds=1))]
        return self._session.execute_commit(b"TABLE.EXPIRE", None, arguments)

    def expire_rows_before(self, table: Table[Any], lsn: int) -> int:
        """Deletes the rows of `table` whose version is below `lsn`."""
        arguments = [table.encoded_name, b"BEFORE", b"%d" % lsn]
        return self._session.execute_commit(b"TABLE.EXPIRE", None, arguments)

    def expire_rows_by_column(self, table: Table[Any], column: str, before: datetime | int) -> int:
        """Deletes the rows whose `column` is below `before`, in many commits.

        Returns their number, without those of an attempt that was interrupted. After an error, some
        may be deleted.
        """
        _, name, value = table.encode_columns([(column, before)])
        timeout = min(1, self._session.router.monitor.options.request_timeout / 4)
        arguments = [table.encoded_name, b"COLUMN", name, b"BEFORE", value]
        arguments += (b"TIMEOUT", b"%d" % (timeout * 1000))
        row_count = 0
        options: list[bytes] = []
        while True:
            [result] = self._session.execute_commits(b"TABLE.EXPIRE", [(None, arguments + options)])
            if isinstance(result, WaybillError):
                raise result
            assert isinstance(result, ReturningLsn)
            count, cursor = result.texts
            row_count += int(count or 0)
            if cursor is None:
                return row_count
            options = [b"CURSOR", cursor]

    def purge_table(self, table: Table[Any], prefix: Key = b"") -> int:
        """Makes every node remove the deleted values of the keys with `prefix` from its files.

        It does not wait for them: `PURGE.STATUS` shows when a node has passed the returned LSN.
        """
        command = [b"TABLE.PURGE", table.encoded_name, b"PREFIX", encode_key(prefix)]
        return self._session.observe_lsn(self._session.execute_on_primary(command))

    def create_user(self, user: str) -> str:
        """Creates a user without grants, and returns its secret, which is its password."""
        return request_secret(self._session, user, None)

    def rotate_secret(self, user: str, grace_period: timedelta = timedelta()) -> str:
        """Returns a new secret. The earlier ones stay valid for at most `grace_period`."""
        return request_secret(self._session, user, grace_period)

    def grant_right(
        self,
        user: str,
        right: Right,
        table: Table[Any] | str | None = None,
        prefix: Key | None = None,
    ) -> int:
        """Gives `user` a right on all tables, on `table`, or on its keys with `prefix`."""
        arguments = encode_grant(user, right, table, prefix)
        return self._session.execute_schema_command(b"USER.GRANT", arguments)

    def revoke_right(
        self,
        user: str,
        right: Right,
        table: Table[Any] | str | None = None,
        prefix: Key | None = None,
    ) -> int:
        """Takes a right on all those rows. Fails if another grant would keep it on some."""
        arguments = encode_grant(user, right, table, prefix)
        return self._session.execute_schema_command(b"USER.REVOKE", arguments)

    def drop_user(self, user: str) -> int:
        """Drops a user, which closes its connections."""
        return self._session.execute_schema_command(b"USER.DROP", [user.encode()])

    def list_users(self) -> list[User]:
        """Returns the users that the primary has."""
        return list_users(self._session)

    def commit(self, transaction: Transaction, commit_id: Key | None = None) -> int:
        """Applies `transaction` exactly once, and returns its LSN when it is durable.

        While the primary remembers `commit_id`, a repeated call applies nothing and returns the
        same LSN. After that, it raises `OutcomeUnknownError` if the id is from `create_commit_id`,
        or if this client has not learned its outcome. Any other id counts as new.

        If the commit is rejected while an earlier attempt may be in transit, the id is resolved as
        by `resolve_commit`, and a new attempt needs a new id. With a `commit_id`, every failure
        other than a rejection by the primary raises `OutcomeUnknownError`.
        """
        return self._session.execute_commit(b"COMMIT", commit_id, transaction.arguments)

    def commit_returning(
        self, transaction: Transaction, commit_id: Key | None = None
    ) -> CommitResult:
        """As `commit`, with the values of `Transaction.return_columns`, also for a repeated id."""
        lsn = self.commit(transaction, commit_id)
        texts = lsn.texts if isinstance(lsn, ReturningLsn) else []
        values = (
            table.decode_columns({name.encode(): text})[name]
            for (table, name), text in zip(transaction.returned_columns, texts, strict=True)
        )
        return CommitResult(int(lsn), tuple(values))

    def commit_many(
        self, transactions: Iterable[Transaction], commit_ids: Iterable[Key] | None = None
    ) -> list[int]:
        """Pipelines independent commits, each as by `commit`, and returns their LSNs.

        They apply in order, except that one which is resent may follow later ones. If any fails,
        `PipelineError` has the result of each. A rejection does not stop the others.
        """
        arguments = [transaction.arguments for transaction in transactions]
        keys = [None] * len(arguments) if commit_ids is None else list(map(encode_key, commit_ids))
        if len(keys) != len(arguments):
            raise ValueError(f"got {len(keys)} commit_ids for {len(arguments)} transactions")
        check_commit_ids(keys)
        commits = zip(keys, arguments, strict=True)
        results: list[int | WaybillError] = []
        while window := list(itertools.islice(commits, PIPELINE_DEPTH)):
            results += self._session.execute_commits(b"COMMIT", window)
            errors = [item for item in results[-len(window) :] if isinstance(item, WaybillError)]
            if failures := [error for error in errors if _is_retry_timeout(error)]:
                # Each further window would wait for the whole retry timeout.
                cause = ConnectError(f"not sent after an earlier failure: {failures[-1]}")
                results += [create_unsent_error(commit_id, cause) for commit_id, _ in commits]
        lsns = [result for result in results if isinstance(result, int)]
        if len(lsns) < len(results):
            raise PipelineError(results)
        return lsns

    def create_commit_id(self) -> str:
        """Returns a unique id that holds the primary's current LSN.

        Store it before its commit, and any process can resend or resolve that commit later without
        mistaking an expired id for a new one.
        """
        return self._session.committer.create_commit_id().decode()

    def resolve_commit(self, commit_id: Key) -> int | None:
        """Returns the commit's LSN. `None` means that it was not applied and no longer can be.

        `OutcomeUnknownError` means that the id may have expired.
        """
        lsn = self._session.committer.resolve_commit(encode_key(commit_id))
        return None if lsn is None else self._session.observe_lsn(lsn)

    def read(self, *queries: Query[Any]) -> ReadReply:
        """Runs `queries` on one state of a follower, or of the primary if none is available.

        Just after a commit of this session it uses the primary, as a follower would have to wait.
        A `ServerError` with the code `DIVERGED` means that commits which this session has seen
        were discarded. It is raised once, and later reads continue on the new history.
        """
        if not queries:
            return ReadReply(queries, (self._session.lsn, []))
        session = self._session
        reply = session.schemas.execute_read(
            queries, lambda arguments: session.execute_read(b"READ", arguments)[0]
        )
        return ReadReply(queries, reply)

    def get(self, table: Table[T], key: Key) -> Row[T] | None:
        """Returns the row of `table` that has `key`."""
        query = Get(table, key)
        return self.read(query)[query]

    def scan(self, scan: Scan[T]) -> list[Row[T]]:
        """Returns the rows that `scan` selects. See `open_snapshot` for long scans."""
        return self.read(scan)[scan]

    def find(self, find: Find[T]) -> list[Row[T]]:
        """Returns the rows that `find` selects, all from one state.

        That takes one request, or a snapshot if one request may not examine enough rows.
        """
        first_page, *pages = self._read_all_pages(find)
        rows: list[Row[T]] = first_page.rows
        for page in pages:
            rows += page.rows
        return rows

    def find_columns(self, find: Find[Any]) -> ColumnLists:
        """As `find`, with a list for each field. Without an object per row, it is much faster."""
        (columns, _), *pages = self._read_all_pages(FindColumns(find))
        for page_columns, _ in pages:
            for column, values in zip(columns, page_columns, strict=True):
                column += values
        keys, versions, *fields = columns
        names = map(bytes.decode, find.table.list_encoded_columns())
        return ColumnLists(keys, versions, dict(zip(names, fields, strict=True)))

    def count(self, find: Find[Any]) -> int:
        """Returns the number of rows that `find` selects, in one state. It reads as `find` does."""
        return sum(page.count for page in self._read_all_pages(Count(find)))

    def _read_all_pages(self, query: Any) -> list[Any]:
        """Returns the pages of `query`, which is a `Find`, a `FindColumns` or a `Count`."""
        reply = self.read(query)
        page = reply[query]
        if (remainder := query.continue_after(page)) is None:
            return [page]
        with self.open_snapshot() as snapshot:
            if snapshot.lsn == reply.lsn:
                return [page, *iter_pages(snapshot.read, remainder)]
            return list(iter_pages(snapshot.read, query))

    def open_snapshot(self) -> Snapshot:
        """Pins a state that reflects all that this session has seen, on a node not isolated."""
        return Snapshot(self._session)

    def open_feed(
        self, cursor: int | str = "NOW", tables: list[Selection] | None = None
    ) -> ChangeFeed:
        """Returns the feed after `cursor`: an LSN, an earlier `ChangeFeed.cursor`, or `NOW`.

        `NOW` is the time of this call, which then needs a node that is not isolated. Later reads
        of this session reflect what the feed has delivered.

        With `tables`, such as `[shipments, (events, "SP1/")]`, the node skips the changes of other
        tables and key prefixes, and the transactions that have only those.
        """
        return ChangeFeed(self._session, cursor, tables)

    def begin_import(self) -> Import:
        """Opens an import on the primary."""
        return Import(self._session)
