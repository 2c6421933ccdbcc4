"""Pipelined connections to one node, on which no call blocks longer than its caller allows."""

from __future__ import annotations

import socket
import ssl
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, Final

import hiredis

from waybill.errors import ConflictError, DisconnectedError, ServerError
from waybill.transport import Endpoint

PENDING: Final = object()
"""The result of a poll that has found no complete reply."""

RECEIVE_BUFFER_BYTES = 64 * 1024
IDLE_CHECK_AGE_S = 0.1
"""A connection that has been idle for longer is checked for a close before it is reused."""


def encode_command(arguments: Sequence[bytes]) -> bytes:
    # The type stub of hiredis declares a tuple of exactly one element.
    untyped_arguments: Any = tuple(arguments)
    request: bytes = hiredis.pack_command(untyped_arguments)
    return request


def _create_server_error(message: str) -> ServerError:
    return ConflictError(message) if message.startswith("CONFLICT ") else ServerError(message)


class Connection:
    """A connection that one thread at a time uses. After an exception it can only be closed."""

    def __init__(self, address: str, open_socket: socket.socket) -> None:
        self.address = address
        self.unanswered_count = 0
        self._socket = open_socket
        self._timeout: float | None = None
        self._output: deque[memoryview] = deque()
        self._reader: Any = hiredis.Reader(replyError=_create_server_error, notEnoughData=PENDING)

    def queue_requests(self, requests: Sequence[bytes]) -> None:
        """Adds encoded commands, which later polls send."""
        self._output.append(memoryview(b"".join(requests)))
        self.unanswered_count += len(requests)

    def poll_reply(self, timeout: float) -> Any:
        """Returns the next reply, which may be a `ServerError`, or else `PENDING`.

        It waits for the socket for about `timeout` seconds, and may return earlier.
        """
        try:
            reply = self._reader.gets()
            if reply is PENDING:
                # A node whose replies are not read stops reading requests.
                self._receive_input(timeout if self._send_output(timeout) else 0)
                reply = self._reader.gets()
        except (OSError, hiredis.ProtocolError) as error:
            raise self.describe_failure(error) from error
        if reply is not PENDING:
            self.unanswered_count -= 1
        return reply

    def start_sending(self) -> None:
        """Sends what the socket accepts without waiting."""
        try:
            self._send_output(0)
        except OSError as error:
            raise self.describe_failure(error) from error

    def is_open(self) -> bool:
        """Returns whether the node has kept an idle connection open."""
        try:
            return not self._receive_input(0)
        except OSError:
            return False

    def close(self) -> None:
        self._socket.close()

    def describe_failure(self, cause: object) -> DisconnectedError:
        return DisconnectedError(f"connection to {self.address} failed: {cause}")

    def _set_timeout(self, timeout: float) -> None:
        if timeout != self._timeout:
            self._socket.settimeout(timeout)
            self._timeout = timeout

    def _send_output(self, timeout: float) -> bool:
        """Returns whether all output has been sent."""
        while self._output:
            self._set_timeout(timeout)
            try:
                byte_count = self._socket.send(self._output[0])
            except _WOULD_BLOCK as error:
                _raise_if_fatal(error)
                return False
            if remainder := self._output.popleft()[byte_count:]:
                self._output.appendleft(remainder)
        return True

    def _receive_input(self, timeout: float) -> bool:
        """Returns whether any input has arrived."""
        self._set_timeout(timeout)
        try:
            data = self._socket.recv(RECEIVE_BUFFER_BYTES)
        except _WOULD_BLOCK as error:
            _raise_if_fatal(error)
            return False
        if not data:
            raise ConnectionResetError("the peer closed the connection")
        self._reader.feed(data)
        return True


_WOULD_BLOCK = (TimeoutError, BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


def _raise_if_fatal(error: OSError) -> None:
    """The kernel's `ETIMEDOUT` has the same class as the expiry of a socket's own timeout."""
    if isinstance(error, TimeoutError) and error.errno is not None:
        raise error


class ConnectionPool:
    """The idle connections to one node. It needs no lock, as each change is one list operation."""

    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self._idle: list[tuple[Connection, float]] = []

    def open_connection(self) -> Connection:
        return Connection(self.endpoint.address, self.endpoint.open_socket())

    def take_idle(self) -> Connection | None:
        while True:
            try:
                connection, release_time = self._idle.pop()
            except IndexError:
                return None
            if time.monotonic() - release_time < IDLE_CHECK_AGE_S or connection.is_open():
                return connection
            connection.close()

    def release(self, connection: Connection) -> None:
        """Keeps `connection`, unless its next user would receive replies to earlier requests."""
        if connection.unanswered_count > 0:
            connection.close()
        else:
            self._idle.append((connection, time.monotonic()))

    def close_idle(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop()[0].close()
