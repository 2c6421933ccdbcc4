"""The change feed: committed transactions, in order."""

from __future__ import annotations

import time
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from typing import Any

from waybill.columns import Value
from waybill.connection import encode_command
from waybill.errors import WaybillError
from waybill.router import ReadPolicy
from waybill.session import Session
from waybill.table import Key, Row, T, Table, encode_key

CHANGE_LIMIT = 10_000
"""The server also limits the bytes of a page."""
MAX_WAIT_PER_REQUEST_S = 0.25
"""A waiting request looks like one on a frozen or isolated node, so a long wait takes several."""
UNIX_EPOCH = datetime.fromtimestamp(0, timezone.utc)

Selection = str | Table[Any] | tuple[str | Table[Any], Key]
"""A table or its name, or a pair of that and a key prefix."""


def _encode_selection(selection: Selection) -> tuple[bytes, ...]:
    table, prefix = selection if isinstance(selection, tuple) else (selection, b"")
    name = table if isinstance(table, str) else table.name
    return b"TABLE", name.encode(), b"PREFIX", encode_key(prefix)


def _check_table(name: str, table: Table[Any]) -> None:
    if table.name != name:
        raise ValueError(f"the change is in table {name}, not in {table.name}")


@dataclass(slots=True)
class _WholeRow:
    """`columns` holds all that are not null, as stored."""

    table: str
    key: bytes
    version: int
    columns: Mapping[bytes, bytes]

    def decode_row(self, table: Table[T]) -> Row[T]:
        """Returns the row with the types of `table`."""
        _check_table(self.table, table)
        return table.decode_row((self.key, self.version, self.columns))


class Put(_WholeRow):
    """Creates or replaces a row."""

    __slots__ = ()


class PutIfAbsent(_WholeRow):
    """Creates a row. An existing row stays as it is, with its version."""

    __slots__ = ()


@dataclass(slots=True)
class _SomeColumns:
    table: str
    key: bytes
    version: int
    columns: Mapping[bytes, bytes | None]

    def decode_columns(self, table: Table[Any]) -> dict[str, Value | None]:
        """Returns the columns that are fields of `table`, with their types."""
        _check_table(self.table, table)
        return table.decode_columns(self.columns)


class Merge(_SomeColumns):
    """Sets `columns`, where `None` is null, and keeps the others. Creates an absent row."""

    __slots__ = ()


class Fill(_SomeColumns):
    """Sets those of `columns` that are null, and the version, if the row exists and has any."""

    __slots__ = ()


@dataclass(slots=True)
class Delete:
    """Deletes a row, which may be absent."""

    table: str
    key: bytes


@dataclass(slots=True)
class DeleteRange:
    """Deletes the rows with `start_at <= key < end_before`."""

    table: str
    start_at: bytes
    end_before: bytes


@dataclass(slots=True)
class Expire:
    """Deletes the rows whose version is below `before_lsn`."""

    table: str
    before_lsn: int


@dataclass(slots=True)
class CreateTable:
    """Creates a table. `columns` maps each name to its type, such as `DECIMAL(2)`."""

    table: str
    columns: Mapping[str, str]
    key_prefix_length: int | None


@dataclass(slots=True)
class AddColumn:
    """Adds a column."""

    table: str
    column: str
    column_type: str


@dataclass(slots=True)
class RenameColumn:
    """Renames a column. Later changes have the new name."""

    table: str
    column: str
    new_name: str


@dataclass(slots=True)
class DropColumn:
    """Drops a column with its values."""

    table: str
    column: str


@dataclass(slots=True)
class DropTable:
    """Drops a table with its rows."""

    table: str


RowChange = Put | PutIfAbsent | Merge | Fill | Delete
SchemaChange = CreateTable | AddColumn | RenameColumn | DropColumn | DropTable
Change = RowChange | DeleteRange | Expire | SchemaChange
"""One effect of a transaction. Applying the changes in order reproduces the database."""


@dataclass(slots=True)
class FeedTransaction:
    """A committed transaction, or a part of a large one."""

    lsn: int
    time: datetime
    """The primary's wall time at the commit."""
    commit_id: bytes | None
    changes: list[Change]
    is_complete: bool
    """`False` if more changes of this transaction start the next page."""
    user: str | None = None
    """The named user that has sent the commit, or `None` for a role."""


def _decode_change(kind: bytes, encoded_table: bytes, *fields: Any) -> Change:
    table = encoded_table.decode()
    match kind:
        case b"put":
            return Put(table, *fields)
        case b"put_if_absent":
            return PutIfAbsent(table, *fields)
        case b"merge":
            return Merge(table, *fields)
        case b"fill":
            return Fill(table, *fields)
        case b"delete":
            return Delete(table, *fields)
        case b"delete_range":
            return DeleteRange(table, *fields)
        case b"create_table":
            columns = {name.decode(): keyword.decode() for name, keyword in fields[0].items()}
            return CreateTable(table, columns, fields[1])
        case b"add_column":
            return AddColumn(table, fields[0].decode(), fields[1].decode())
        case b"rename_column":
            return RenameColumn(table, fields[0].decode(), fields[1].decode())
        case b"drop_column":
            return DropColumn(table, fields[0].decode())
        case b"expire":
            return Expire(table, fields[0])
        case b"drop_table":
            return DropTable(table)
    raise WaybillError(f"the feed has the unknown change {kind!r}; upgrade the client")


def _decode_transaction(reply: Any) -> FeedTransaction:
    lsn, unix_time_us, commit_id, changes, is_complete, user = reply
    commit_time = UNIX_EPOCH + timedelta(microseconds=unix_time_us)
    changes = [_decode_change(*change) for change in changes]
    user = user and user.decode()
    return FeedTransaction(lsn, commit_time, commit_id, changes, bool(is_complete), user)


class ChangeFeed:
    """A reader of the change feed, for one thread. It continues on another node when one fails."""

    def __init__(self, session: Session, cursor: int | str, tables: list[Selection] | None) -> None:
        self.cursor = str(cursor)
        """The position after the last page. Store it together with the effects of that page.

        It names the epoch of its LSN, so a database that lacks the preceding commits refuses it.
        """
        self._session = session
        self._router = session.router
        if tables is not None and (isinstance(tables, str | tuple) or not tables):
            raise ValueError(
                f"tables must be None or a list with at least one entry, got {tables!r}"
            )
        self._filter: list[bytes] = []
        if self.cursor.upper() == "NOW":
            # Each attempt of a later request would resolve it anew, and skip the commits between.
            self.cursor = self._request_page(ReadPolicy(needs_current_node=True), 0)[0].decode()
            if self.lsn < session.lsn:
                self.cursor = str(session.lsn)
                self.cursor = self._request_page(ReadPolicy(), 0)[0].decode()
        self._filter = [word for entry in tables or [] for word in _encode_selection(entry)]

    @property
    def lsn(self) -> int:
        """The LSN through which the feed has delivered all commits completely."""
        lsn, *position_in_transaction = self.cursor.partition("@")[0].split("-")
        return int(lsn) - bool(position_in_transaction)

    def read_page(self, timeout: float = 5.0) -> list[FeedTransaction]:
        """Returns the next transactions. If there are none, waits for up to `timeout` seconds.

        The page may be empty, but not merely because the node is isolated: without another node,
        that raises `IneligibleNodeError` after the retry timeout. A `ServerError` with the code
        `TRUNCATED` or `DIVERGED` means that the feed cannot continue.
        """
        deadline = time.monotonic() + timeout
        max_wait = min(MAX_WAIT_PER_REQUEST_S, self._router.monitor.options.request_timeout / 2)
        # An isolated node may serve what it has. Only its lack of further commits means nothing.
        needs_current_node = False
        while True:
            wait_timeout = max(0, min(max_wait, deadline - time.monotonic()))
            cursor, replies = self._request_page(ReadPolicy(wait_timeout, needs_current_node))
            transactions = [_decode_transaction(reply) for reply in replies]
            if transactions and transactions[-1].lsn > self._session.lsn:
                self._session.observe_lsn(transactions[-1].lsn)
            self.cursor = cursor.decode()
            if transactions or (needs_current_node and time.monotonic() >= deadline):
                return transactions
            needs_current_node = True

    def _request_page(self, policy: ReadPolicy, change_limit: int = CHANGE_LIMIT) -> Any:
        wait_ms = policy.wait_timeout * 1000
        options = (b"EPOCH", b"USERS", b"LIMIT", b"%d" % change_limit, b"WAIT", b"%d" % wait_ms)
        request = encode_command((b"FEED.READ", self.cursor.encode(), *self._filter, *options))
        return self._router.execute_read(request, policy)[0]
