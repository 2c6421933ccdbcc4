"""Streaming imports: one transaction of any size, sent in pipelined parts."""

from __future__ import annotations

import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from waybill.columns import Value, encode_integer
from waybill.connection import encode_command
from waybill.errors import ServerError, WaybillError
from waybill.exchange import Exchange
from waybill.session import Session
from waybill.table import Key, T, Table, encode_key
from waybill.transaction import Transaction

PART_SIZE_BYTES = 256 * 1024
MAX_UNACKNOWLEDGED_PARTS = 8
# After this time, the next part waits for all acknowledgements. Otherwise a slow import would
# detect a lost part only with a full window, when the primary may have aborted it as idle.
FLUSH_INTERVAL_S = 1.0


class Import:
    """An open import, for one thread. Its rows are invisible until `commit`.

    Leaving its `with` statement without a commit aborts it. It holds a few megabytes whatever its
    size, and survives a lost connection. A restart of the primary, or 60 s without a part, aborts
    it, which the next exchange reports as a `ServerError`.
    """

    def __init__(self, session: Session) -> None:
        import_id = session.execute_on_primary([b"IMPORT.BEGIN"])
        self._session = session
        self._id = encode_integer(import_id)
        self._part = Transaction()
        self._part_size_bytes = 0
        self._part_count = 0
        # Parts are kept until they are acknowledged, so that they can be resent.
        self._unacknowledged: deque[bytes] = deque()
        # Every unacknowledged part has been queued on this exchange, unless it is `None`.
        self._exchange: Exchange | None = session.router.open_primary_exchange()
        self._is_poisoned = False
        self._is_finished = False
        # When all parts were last known to be acknowledged.
        self._flush_time = time.monotonic()
        # The id and the encoded operations of a call of `commit` whose outcome is unknown.
        self._unsettled_id: bytes | None = None
        self._unsettled_operations: list[bytes] = []

    def __enter__(self) -> Import:
        return self

    def __exit__(self, *exception_info: object) -> None:
        if not self._is_finished:
            # If this fails, the primary aborts the import after its timeout.
            with suppress(WaybillError):
                self.abort()

    def put(self, table: Table[T], key: Key, row: T) -> None:
        """Creates or replaces a row. Keys may come in any order; the last write to a key wins."""
        start = len(self._part.arguments)
        self._part.put(table, key, row)
        self._send_full_part(start)

    def merge(self, table: Table[Any], key: Key, /, **columns: Value | None) -> None:
        """Sets some columns of the row as it is when the import commits. Creates an absent row."""
        start = len(self._part.arguments)
        self._part.merge(table, key, **columns)
        self._send_full_part(start)

    def fill(self, table: Table[Any], key: Key, /, **columns: Value) -> None:
        """Sets those of `columns` that are null when the import commits. Creates an absent row."""
        start = len(self._part.arguments)
        self._part.fill(table, key, **columns)
        self._send_full_part(start)

    def insert(self, table: Table[T], key: Key, row: T) -> None:
        """Creates a row. The commit conflicts if it exists, or is written before then."""
        start = len(self._part.arguments)
        self._part.insert(table, key, row)
        self._send_full_part(start)

    def put_if_absent(self, table: Table[T], key: Key, row: T) -> None:
        """Creates a row unless it exists when the import commits."""
        start = len(self._part.arguments)
        self._part.put_if_absent(table, key, row)
        self._send_full_part(start)

    def delete(self, table: Table[Any], key: Key) -> None:
        """Deletes a row if it exists."""
        start = len(self._part.arguments)
        self._part.delete(table, key)
        self._send_full_part(start)

    def flush(self) -> None:
        """Sends the buffered rows and waits until the primary has accepted all parts."""
        self._exchange_parts(max_unacknowledged=0)

    def commit(self, operations: Transaction | None = None, commit_id: Key | None = None) -> int:
        """Publishes all rows, and returns the LSN of the commit when it is durable.

        `operations` are part of the same transaction and see the imported rows. After a
        `ConflictError` the import remains open. After an unknown outcome, `commit_id` defaults to
        the id of that call, and under that id `operations` defaults to those of that call.
        """
        self.flush()
        if commit_id is None:
            commit_id = self._unsettled_id or self._session.committer.create_commit_id()
        commit_id = encode_key(commit_id)
        if operations is not None or commit_id != self._unsettled_id:
            self._unsettled_operations = list(operations.arguments) if operations else []
        self._unsettled_id = commit_id
        arguments = [b"IMPORT", self._id, encode_integer(self._part_count)]
        arguments += self._unsettled_operations
        try:
            lsn = self._session.execute_commit(b"COMMIT", commit_id, arguments)
        except ServerError:
            self._unsettled_id = None
            raise
        self._finish()
        return lsn

    def abort(self) -> None:
        """Discards all rows."""
        self._finish()
        self._session.execute_on_primary([b"IMPORT.ABORT", self._id])

    def _finish(self) -> None:
        self._is_finished = self._is_poisoned = True
        self._close_exchange()

    def _send_full_part(self, first_new_index: int) -> None:
        self._part_size_bytes += sum(map(len, self._part.arguments[first_new_index:]))
        if self._part_size_bytes >= PART_SIZE_BYTES or self._is_poisoned:
            is_flush_due = time.monotonic() - self._flush_time >= FLUSH_INTERVAL_S
            self._exchange_parts(0 if is_flush_due else MAX_UNACKNOWLEDGED_PARTS)

    def _exchange_parts(self, max_unacknowledged: int) -> None:
        if self._is_poisoned:
            raise RuntimeError("this import has ended, or an earlier call on it failed")
        # It stays set after any exception, so that an import with a missing part cannot commit.
        self._is_poisoned = True
        if self._part.operation_count > 0:
            index = encode_integer(self._part_count)
            request = encode_command((b"IMPORT.PART", self._id, index, *self._part.arguments))
            self._part, self._part_size_bytes = Transaction(), 0
            self._part_count += 1
            self._unacknowledged.append(request)
            if self._exchange:
                self._exchange.queue_requests([request])
                with self._close_on_transient_error():
                    self._exchange.start_sending()
        while len(self._unacknowledged) > max_unacknowledged:
            self._wait_for_oldest_part()
        if not self._unacknowledged:
            self._flush_time = time.monotonic()
        self._is_poisoned = False

    def _wait_for_oldest_part(self) -> None:
        request = self._unacknowledged.popleft()
        if self._exchange:
            with self._close_on_transient_error():
                if isinstance(reply := self._exchange.wait_for_primary_reply(), ServerError):
                    raise reply
                return
        # The primary ignores a part that it already has, and has refused those behind a gap.
        self._session.router.execute_on_primary(request)
        self._exchange = self._session.router.open_primary_exchange()
        self._exchange.queue_requests(self._unacknowledged)

    @contextmanager
    def _close_on_transient_error(self) -> Iterator[None]:
        try:
            yield
        except WaybillError as error:
            if not error.is_transient:
                raise
            self._close_exchange()

    def _close_exchange(self) -> None:
        if self._exchange:
            self._exchange.close()
            self._exchange = None
