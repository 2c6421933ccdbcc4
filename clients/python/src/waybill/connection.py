"""Connections to one node. The only module that uses redis-py, whose own retries are off."""

import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing
from typing import Any
from urllib.parse import urlsplit

import hiredis
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from waybill.errors import ConflictError, ConnectError, DisconnectedError, ServerError

Command = Sequence[bytes]

POLL_INTERVAL_S = 0.2
"""How often a request that is unanswered checks whether to keep waiting."""


def _convert_error_reply(error: redis.RedisError) -> ServerError | None:
    """Restores an error reply, from which redis-py removes the codes that it knows."""
    code, message = error.status_code, str(error)
    if code is None and isinstance(error, redis.AuthenticationError):
        code = "WRONGPASS"
    if code is None:
        return None
    if not message.startswith(code):
        message = f"{code} {message}"
    return ConflictError(message) if code == "CONFLICT" else ServerError(message)


class Connection:
    """A connection that one thread has borrowed from a node's pool. Commands may be pipelined.

    After an exception it can only be closed, because redis-py would silently reconnect.
    """

    def __init__(self, address: str, pool: redis.ConnectionPool) -> None:
        self._address = address
        self._pool = pool
        self._unanswered_count = 0
        try:
            self._connection: Any = pool.get_connection()
        except redis.RedisError as error:
            message = f"cannot connect to {address}: {error}"
            raise _convert_error_reply(error) or ConnectError(message) from error

    def send_command(self, command: Command) -> None:
        # redis-py would first convert each argument in Python, although all are bytes.
        # The type stub of hiredis declares a tuple of exactly one element.
        request = hiredis.pack_command(tuple(command))  # type: ignore[arg-type, unused-ignore]
        self._unanswered_count += 1
        try:
            self._connection.send_packed_command([request])
        except redis.RedisError as error:
            raise self._describe_failure(error) from error

    def wait_for_reply(self, check_node: Callable[[], None]) -> None:
        """Waits until a reply begins. Meanwhile it calls `check_node`, which may raise."""
        timeout = self._connection.socket_timeout
        start = time.monotonic()
        try:
            while not self._connection.can_read(min(POLL_INTERVAL_S, timeout or POLL_INTERVAL_S)):
                if timeout is not None and time.monotonic() - start >= timeout:
                    raise redis.TimeoutError(f"timeout after {timeout} s")
                check_node()
        except redis.RedisError as error:
            raise self._describe_failure(error) from error

    def receive_reply(self) -> Any:
        try:
            reply = self._connection.read_response()
        except redis.RedisError as error:
            if server_error := _convert_error_reply(error):
                self._unanswered_count -= 1
                raise server_error from None
            raise self._describe_failure(error) from error
        self._unanswered_count -= 1
        return reply

    def close(self) -> None:
        """Returns the connection to the pool. Its next user must not receive our replies."""
        if self._unanswered_count > 0:
            self._connection.disconnect()
        self._pool.release(self._connection)

    def _describe_failure(self, error: redis.RedisError) -> DisconnectedError:
        return DisconnectedError(f"connection to {self._address} failed: {error}")


class Node:
    """The connection pool of the node at `address`, given as `HOST:PORT`."""

    def __init__(self, address: str, redis_options: Mapping[str, Any]) -> None:
        parts = urlsplit(f"//{address}")
        if not parts.hostname or not parts.port:
            raise ValueError(f"expected an address of the form HOST:PORT, got {address!r}")
        self.address = address
        self.next_probe_time: float | None = None
        """While this monotonic time is set, reads avoid the node."""
        self._redis = redis.Redis(
            host=parts.hostname,
            port=parts.port,
            protocol=3,
            decode_responses=False,
            retry=Retry(NoBackoff(), 0),
            **redis_options,
        )

    def open_connection(self) -> Connection:
        return Connection(self.address, self._redis.connection_pool)

    def execute_command(
        self, command: Command, check_node: Callable[[], None] | None = None
    ) -> Any:
        """Sends `command` once and returns its reply. See `Connection.wait_for_reply`."""
        with closing(self.open_connection()) as connection:
            connection.send_command(command)
            if check_node:
                connection.wait_for_reply(check_node)
            return connection.receive_reply()

    def close(self) -> None:
        self._redis.close()
