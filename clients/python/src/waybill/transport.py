"""Opens sockets to one node. The only module that uses redis-py, for TLS and authentication."""

from __future__ import annotations

import ipaddress
import socket
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import Any, TypeVar
from urllib.parse import urlsplit

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from waybill.errors import ConnectError, ServerError, WaybillError
from waybill.process_local import ProcessLocal

T = TypeVar("T")

REFRESH_GRACE_PERIOD_S = 0.02
"""For this long after its start, a lookup is preferred to the addresses that are already known."""
ADDRESS_ATTEMPT_DELAY_S = 0.05
"""An address of a name gets this long before the next one is tried beside it, as in RFC 8305."""


def start_thread(function: Callable[..., None], *arguments: Any) -> bool:
    """Returns `False` if the process is at its limit on threads, or the interpreter is exiting.

    Unlike an executor's thread, this one does not delay that exit.
    """
    try:
        threading.Thread(target=function, args=arguments, name="waybill", daemon=True).start()
    except RuntimeError as error:
        # A signal handler can raise this class too, after the thread has started.
        if "new thread" not in str(error):
            raise
        return False
    return True


def run_in_thread(function: Callable[..., T], *arguments: Any) -> Future[T]:
    """Uses the calling thread if no other can start."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    if not start_thread(run):
        run()
    return future


class _TcpConnection(redis.Connection):
    open_socket: Callable[[], socket.socket]

    def _connect(self) -> socket.socket:
        return self.open_socket()


class _TlsConnection(redis.SSLConnection, _TcpConnection):
    """Wraps the socket of `_TcpConnection`, and verifies the host name as it was given."""


class _LookupState:
    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.lookup: tuple[Future[None], float] | None = None
        """The newest lookup, and its start time."""


class Endpoint:
    """The node at `address`, given as `HOST:PORT`.

    The C library waits seconds for a silent name server. So a lookup runs on its own thread, and
    the last addresses that were found are used while it is pending or after it has failed.
    """

    def __init__(
        self,
        address: str,
        connect_timeout: float,
        lookup_timeout: float,
        redis_options: Mapping[str, Any],
        insecure_no_tls: bool = False,
    ) -> None:
        parts = urlsplit(f"//{address}")
        if not parts.hostname or not parts.port:
            raise ValueError(f"expected an address of the form HOST:PORT, got {address!r}")
        self.address = address
        self._host, self._port = parts.hostname, parts.port
        self._connect_timeout = connect_timeout
        self._lookup_timeout = lookup_timeout
        pool = redis.Redis(
            host=self._host,
            port=self._port,
            protocol=3,
            retry=Retry(NoBackoff(), 0),
            **{"socket_timeout": connect_timeout, **redis_options},
        ).connection_pool
        uses_tls = issubclass(pool.connection_class, redis.SSLConnection)
        tls_names = [
            name for name in redis_options if name.startswith("ssl_ca_") and redis_options[name]
        ]
        if tls_names and "ssl" not in redis_options:
            raise ValueError(f"{tls_names[0]} needs ssl=True, or the connection is not encrypted")
        self._connection_class = _TlsConnection if uses_tls else _TcpConnection
        self._connection_options = pool.connection_kwargs
        has_password = any(redis_options.get(name) for name in ["password", "credential_provider"])
        self._is_limited_to_loopback = has_password and not (uses_tls or insecure_no_tls)
        self._hosts: list[str] = []
        self._lookup_state = ProcessLocal(_LookupState)

    def open_socket(self) -> socket.socket:
        """Returns a socket that has authenticated and selected RESP3."""
        connection: Any = self._connection_class(**self._connection_options)
        connection.open_socket = self._connect_to_any
        try:
            connection.connect()
        except redis.RedisError as error:
            raise self._convert_error(error) from error
        # redis-py can neither wait for a part of a reply with a timeout, nor for several nodes.
        open_socket: socket.socket = connection._sock
        connection._sock = None
        return open_socket

    def _convert_error(self, error: redis.RedisError) -> WaybillError:
        """Restores an error reply, from which redis-py removes the codes that it knows."""
        code, message = error.status_code, str(error)
        if code is None and isinstance(error, redis.AuthenticationError):
            code = "WRONGPASS"
        if code is None:
            return self._describe_failure(message)
        return ServerError(message if message.startswith(code) else f"{code} {message}")

    def _describe_failure(self, reason: str) -> ConnectError:
        return ConnectError(f"cannot connect to {self.address}: {reason}")

    def _look_up(self) -> None:
        entries = socket.getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM)
        self._hosts = [str(entry[4][0]) for entry in entries]

    def _resolve_hosts(self) -> Sequence[str]:
        state = self._lookup_state.get_value()
        with state.lock:
            if state.lookup is None or state.lookup[0].done():
                state.lookup = (run_in_thread(self._look_up), time.monotonic())
            lookup, start_time = state.lookup
        grace_period = start_time + REFRESH_GRACE_PERIOD_S - time.monotonic()
        wait([lookup], grace_period if self._hosts else self._lookup_timeout)
        if self._hosts:
            return self._hosts
        if lookup.done():
            raise self._describe_failure(f"name resolution failed: {lookup.exception()}")
        raise self._describe_failure(f"name resolution timed out after {self._lookup_timeout} s")

    def _connect_to_any(self) -> socket.socket:
        hosts = list(self._resolve_hosts())
        if self._is_limited_to_loopback:
            hosts = [host for host in hosts if _is_loopback(host)]
        if not hosts:
            raise ServerError(
                f"NOAUTH refusing to send the password without TLS to {self.address}, which is "
                "not a loopback address; pass ssl=True or insecure_no_tls=True"
            )
        attempts: set[Future[socket.socket]] = set()
        while True:
            if hosts:
                attempts.add(run_in_thread(self._connect_to_host, hosts.pop(0)))
            done, _ = wait(attempts, ADDRESS_ATTEMPT_DELAY_S if hosts else None, FIRST_COMPLETED)
            for attempt in done:
                attempts.remove(attempt)
                if not attempt.exception() or not (hosts or attempts):
                    for other in attempts:
                        other.add_done_callback(_close_unused_socket)
                    return attempt.result()

    def _connect_to_host(self, host: str) -> socket.socket:
        try:
            open_socket = socket.create_connection((host, self._port), self._connect_timeout)
        except OSError as error:
            raise self._describe_failure(f"the TCP handshake failed: {error}") from error
        open_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return open_socket


def _is_loopback(host: str) -> bool:
    ip_address = ipaddress.ip_address(host)
    return (getattr(ip_address, "ipv4_mapped", None) or ip_address).is_loopback


def _close_unused_socket(attempt: Future[socket.socket]) -> None:
    if not attempt.exception():
        attempt.result().close()
