"""Requests to one node and their replies, for a caller that must be able to leave the node."""

from __future__ import annotations

import os
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, wait
from typing import Any

from waybill.connection import PENDING, Connection
from waybill.errors import DisconnectedError, IneligibleNodeError, ServerError
from waybill.monitor import MIN_SEARCH_INTERVAL_S, Monitor
from waybill.topology import Node, Status
from waybill.transport import run_in_thread

MISDIRECTED_WRITE_CODES = frozenset({"READONLY", "LOADING", "DIVERGED"})
"""The connection's node takes no writes, although its address may lead to one that does."""


class Exchange:
    """Borrows a connection to `node` until `close`. After an exception it can only be closed.

    A connection is opened on another thread, so that no call blocks on a frozen node. Nothing is
    sent unless `check_node` returns. With `needs_new_status`, the node answers `INFO` before that.
    """

    def __init__(
        self,
        monitor: Monitor,
        node: Node,
        check_node: Callable[[Node, Status], None],
        needs_new_status: bool = False,
    ) -> None:
        self.node = node
        self.has_sent = False
        """Whether a request may have reached the node."""
        self._monitor = monitor
        self._check_node = check_node
        self._unsent: list[bytes] = []
        self._wait_start_time: float | None = None
        self._is_checked = False
        self._process_id = os.getpid()
        self._connection = None if needs_new_status else monitor.take_idle_connection(node)
        self._opening: Future[Connection] | None = None
        if not self._connection:
            self._opening = run_in_thread(monitor.open_verified_connection, node)

    def queue_requests(self, requests: Iterable[bytes]) -> None:
        self._unsent += requests

    def start_sending(self) -> None:
        """Sends what can be sent without waiting."""
        if connection := self._prepare_connection(0):
            connection.start_sending()

    def poll_reply(self, timeout: float) -> Any:
        """See `Connection.poll_reply`. Raises once the request timeout has passed."""
        if not (connection := self._prepare_connection(timeout)):
            return PENDING
        try:
            reply = connection.poll_reply(timeout)
        except DisconnectedError:
            # The node's other connections have probably failed too.
            self._monitor.get_pool(self.node).close_idle()
            raise
        if reply is not PENDING:
            self._wait_start_time = None
            return reply
        now = time.monotonic()
        self._wait_start_time = self._wait_start_time or now - timeout
        request_timeout = self._monitor.options.request_timeout
        if now - max(self._wait_start_time, connection.input_time) >= request_timeout:
            raise connection.describe_failure(f"the request timed out after {request_timeout} s")
        return PENDING

    def wait_for_primary_reply(self) -> Any:
        """Returns the next reply, which may be a `ServerError`, unless the node is replaced.

        A reply from an earlier term is void: an asynchronous primary acknowledges commits until it
        learns of its successor.
        """
        start_time = time.monotonic()
        try:
            while (reply := self.poll_reply(MIN_SEARCH_INTERVAL_S)) is PENDING:
                self._check_successor(start_time)
            self._monitor.topology.check_eligibility(self.node, self._get_status())
        except IneligibleNodeError as error:
            if not self.has_sent:
                raise
            raise DisconnectedError(str(error)) from None
        if isinstance(reply, ServerError) and reply.code in MISDIRECTED_WRITE_CODES:
            assert self._connection
            self._connection.expire()
        return reply

    def wait_for_primary_check(self) -> None:
        """Returns once `check_node` has returned, unless the node is replaced before."""
        start_time = time.monotonic()
        while not self._prepare_connection(MIN_SEARCH_INTERVAL_S):
            self._check_successor(start_time)

    def close(self) -> None:
        # Cleared first, so that a call after an interrupted one releases nothing twice.
        connection, opening = self._connection, self._opening
        self._opening = None
        self._connection = None
        if connection:
            self._monitor.release_connection(self.node, connection)
        elif opening:
            opening.add_done_callback(self._release_unused_connection)

    def _get_status(self) -> Status:
        assert self._connection
        return self.node.get_newest_status(self._connection.status)

    def _check_successor(self, start_time: float) -> None:
        run_id = self._connection.status.run_id if self._connection else None
        if successor := self._monitor.find_successor(self.node, run_id, start_time):
            raise self.node.reject(f"{successor.address} has become the primary")

    def _prepare_connection(self, timeout: float) -> Connection | None:
        if self._process_id != os.getpid():
            raise DisconnectedError(f"process {self._process_id} owns the connection")
        if self._opening and wait([self._opening], timeout).done:
            self._connection = self._opening.result()
            self._opening = None
        if self._connection and not self._is_checked:
            self._check_node(self.node, self._get_status())
            self._is_checked = True
        if self._connection and self._unsent:
            self._connection.queue_requests(self._unsent)
            self._unsent = []
            self.has_sent = True
        return self._connection

    def _release_unused_connection(self, opening: Future[Connection]) -> None:
        if not opening.exception():
            self._monitor.release_connection(self.node, opening.result())
