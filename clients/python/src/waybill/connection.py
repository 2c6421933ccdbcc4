"""Pipelined connections to one node, on which no call blocks longer than its caller allows."""

from __future__ import annotations

import math
import os
import selectors
import socket
import ssl
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, Final

import hiredis

from waybill.errors import ConflictError, DisconnectedError, ServerError
from waybill.topology import Status
from waybill.transport import Endpoint

PENDING: Final = object()
"""The result of a poll that has found no complete reply."""

RECEIVE_BUFFER_BYTES = 64 * 1024
IDLE_CHECK_AGE_S = 0.1
"""A connection that has been idle for longer is checked for a close before it is reused."""

_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)
"""Unlike `DefaultSelector`, it needs no file descriptor."""
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


def encode_command(arguments: Sequence[bytes]) -> bytes:
    # The type stub of hiredis declares a tuple of exactly one element.
    untyped_arguments: Any = tuple(arguments)
    request: bytes = hiredis.pack_command(untyped_arguments)
    return request


def _create_server_error(message: str) -> ServerError:
    return ConflictError(message) if message.startswith("CONFLICT ") else ServerError(message)


def _is_socket_error(error: OSError) -> bool:
    """Returns `False` for the exception of a signal handler, such as a plain `TimeoutError`."""
    return error.errno is not None or isinstance(error, ssl.SSLError)


class Connection:
    """A connection that one thread at a time uses. After an exception it can only be closed.

    A signal handler can raise at any point. So `unanswered_count` rises before a request is
    queued, and falls after its reply is consumed.
    """

    def __init__(self, address: str, open_socket: socket.socket) -> None:
        self.address = address
        self.unanswered_count = 0
        self.input_time = 0.0
        """The time at which bytes last arrived."""
        self.status = Status()
        """The newest answer to `INFO` on this connection."""
        self.open_time = time.monotonic()
        self.process_id = os.getpid()
        """The only process that may use the socket."""
        open_socket.setblocking(False)
        self._socket = open_socket
        self._selector = _Selector()
        self._selector.register(open_socket, selectors.EVENT_READ)
        self._output: deque[memoryview] = deque()
        self._reader: Any = hiredis.Reader(replyError=_create_server_error, notEnoughData=PENDING)

    def queue_requests(self, requests: Sequence[bytes]) -> None:
        """Adds encoded commands, which later polls send."""
        self.unanswered_count += len(requests)
        self._output.append(memoryview(b"".join(requests)))

    def poll_reply(self, timeout: float) -> Any:
        """Returns the next reply, which may be a `ServerError`, or else `PENDING`.

        It waits for the socket for about `timeout` seconds, and may return earlier.
        """
        try:
            reply = self._reader.gets()
            if reply is PENDING:
                self._send_output()
                self._wait_for_socket(timeout)
                # A node whose replies are not read stops reading requests.
                self._receive_input()
                reply = self._reader.gets()
        except (OSError, hiredis.ProtocolError) as error:
            if isinstance(error, OSError) and not _is_socket_error(error):
                raise
            raise self.describe_failure(error) from error
        if reply is not PENDING:
            self.unanswered_count -= 1
        return reply

    def start_sending(self) -> None:
        """Sends what the socket accepts without waiting."""
        try:
            self._send_output()
        except OSError as error:
            if not _is_socket_error(error):
                raise
            raise self.describe_failure(error) from error

    def is_open(self) -> bool:
        """Returns whether the node has kept an idle connection open."""
        try:
            return self.poll_reply(0) is PENDING and not self._reader.has_data()
        except DisconnectedError:
            return False

    def expire(self) -> None:
        """Keeps its pool from reusing it."""
        self.open_time = -math.inf

    def close(self) -> None:
        self._selector.close()
        self._socket.close()

    def describe_failure(self, cause: object) -> DisconnectedError:
        return DisconnectedError(f"connection to {self.address} failed: {cause}")

    def _send_output(self) -> None:
        try:
            while self._output:
                byte_count = self._socket.send(self._output[0])
                if remainder := self._output.popleft()[byte_count:]:
                    self._output.appendleft(remainder)
        except _WOULD_BLOCK:
            pass

    def _wait_for_socket(self, timeout: float) -> None:
        if isinstance(self._socket, ssl.SSLSocket) and self._socket.pending():
            return
        events = selectors.EVENT_READ | (selectors.EVENT_WRITE if self._output else 0)
        self._selector.modify(self._socket, events)
        self._selector.select(timeout)

    def _receive_input(self) -> None:
        try:
            data = self._socket.recv(RECEIVE_BUFFER_BYTES)
        except _WOULD_BLOCK:
            return
        if not data:
            raise self.describe_failure("the peer closed the connection")
        self._reader.feed(data)
        self.input_time = time.monotonic()


class ConnectionPool:
    """The idle connections to one node. It needs no lock, as each change is one list operation."""

    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self._idle: list[tuple[Connection, float]] = []
        self._expiry_time = 0.0

    def open_connection(self) -> Connection:
        return Connection(self.endpoint.address, self.endpoint.open_socket())

    def take_idle(self) -> Connection | None:
        while True:
            try:
                connection, release_time = self._idle.pop()
            except IndexError:
                return None
            is_recent = time.monotonic() - release_time < IDLE_CHECK_AGE_S
            is_usable = (
                connection.process_id == os.getpid() and connection.open_time >= self._expiry_time
            )
            if is_usable and (is_recent or connection.is_open()):
                return connection
            connection.close()

    def release(self, connection: Connection) -> None:
        """Keeps `connection`, unless its next user would receive replies to earlier requests."""
        if connection.unanswered_count > 0:
            connection.close()
        else:
            self._idle.append((connection, time.monotonic()))

    def expire_connections(self) -> None:
        """Ends the reuse of all open connections, also of those that are borrowed now."""
        self._expiry_time = time.monotonic()

    def close_idle(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop()[0].close()
