"""Chooses the node for each attempt of a request, and repeats attempts that fail transiently.

The router needs no consistent view of the cluster: a follower refuses a write and names the
primary, and a read carries the LSN that it requires. A wrong choice only costs an attempt.
"""

import itertools
import random
import threading
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed, wait
from contextlib import closing, suppress
from enum import Enum, auto
from functools import partial
from typing import Any

from waybill.connection import POLL_INTERVAL_S, Command, Node
from waybill.errors import DisconnectedError, ServerError, WaybillError

MIN_BACKOFF_S = 0.002
MAX_BACKOFF_S = 0.25
PROBE_INTERVAL_S = 1.0
"""The time between a node's failure and the first probe, and between two probes."""
SEARCH_GRACE_PERIOD_S = 0.1
"""Once a node has answered a search after a failure, the others get this much longer."""


class Target(Enum):
    """The kind of node that a request needs."""

    PRIMARY = auto()
    READER = auto()
    """A follower, or the primary while no follower is available."""


class Router:
    def __init__(
        self, addresses: Sequence[str], retry_timeout: float, redis_options: Mapping[str, Any]
    ) -> None:
        if not addresses:
            raise ValueError("addresses is empty")
        self._retry_timeout = retry_timeout
        self._redis_options = redis_options
        # Replaced instead of changed, so that it can be read without a lock.
        self._nodes = {address: Node(address, redis_options) for address in addresses}
        self._primary = self._nodes[addresses[0]]
        self._read_indexes = itertools.count()
        self._nodes_lock = threading.Lock()
        self._search_lock = threading.Lock()
        self._last_search: tuple[float, str | None] = (0.0, None)
        """When a search last ended, and the primary that it found, if it found one."""
        self._find_primary(grace_period=None)

    def execute(self, target: Target | Node, command: Command) -> tuple[Any, Node]:
        """Sends `command` until it succeeds, fails permanently, or the retry timeout expires.

        Returns the reply and its node. The raised error is ambiguous if any attempt was.
        """
        deadline = time.monotonic() + self._retry_timeout
        backoff = MIN_BACKOFF_S
        is_ambiguous = False
        while True:
            node = self._choose_node(target)
            check_node = partial(self._check_primary, node, time.monotonic())
            try:
                reply = node.execute_command(
                    command, check_node if target is Target.PRIMARY else None
                )
                return reply, node
            except WaybillError as error:
                is_ambiguous = error.is_ambiguous = is_ambiguous or error.is_ambiguous
                if not error.is_transient:
                    raise
                self._handle_failure(target, node, error)
                if time.monotonic() + backoff >= deadline:
                    raise
            # The jitter keeps clients from retrying in step after a restart.
            time.sleep(backoff * random.uniform(0.5, 1.0))
            backoff = min(2 * backoff, MAX_BACKOFF_S)

    def close(self) -> None:
        for node in self._nodes.values():
            node.close()

    def _choose_node(self, target: Target | Node) -> Node:
        if isinstance(target, Node):
            return target
        if target is Target.PRIMARY:
            return self._primary
        nodes = list(self._nodes.values())
        available = [node for node in nodes if self._check_availability(node)]
        candidates = [node for node in available if node is not self._primary] or available or nodes
        return candidates[next(self._read_indexes) % len(candidates)]

    def _check_availability(self, node: Node) -> bool:
        """Returns whether reads may use `node`. If not, starts a probe when one is due.

        A frozen node accepts connections, and would hold each read for the whole request timeout.
        """
        probe_time = node.next_probe_time
        if probe_time is not None and probe_time <= (now := time.monotonic()):
            node.next_probe_time = now + PROBE_INTERVAL_S
            threading.Thread(target=self._probe_node, args=[node], daemon=True).start()
        return probe_time is None

    def _probe_node(self, node: Node) -> None:
        with suppress(WaybillError):
            self._fetch_rank(node.address)
            node.next_probe_time = None

    def _handle_failure(self, target: Target | Node, node: Node, error: WaybillError) -> None:
        is_overloaded = isinstance(error, ServerError) and error.code == "TRYAGAIN"
        if target is not Target.PRIMARY:
            node.next_probe_time = node.next_probe_time or time.monotonic() + PROBE_INTERVAL_S
        elif isinstance(error, ServerError) and (address := error.primary_address):
            self._set_primary(address)
        elif not is_overloaded:
            self._search_again()

    def _check_primary(self, node: Node, start_time: float) -> None:
        """Raises if a search since `start_time` has found a primary other than `node`.

        A primary that is frozen or cut off closes no connection and sends no error.
        """
        if time.monotonic() - self._last_search[0] >= POLL_INTERVAL_S:
            self._search_again()
        search_time, address = self._last_search
        if search_time > start_time and address not in (None, node.address):
            raise DisconnectedError(f"{address} has replaced {node.address} as the primary")

    def _search_again(self) -> None:
        """One search serves all waiting requests. If it fails, the next attempt reports why."""
        if self._search_lock.acquire(blocking=False):
            try:
                with suppress(WaybillError):
                    self._find_primary(SEARCH_GRACE_PERIOD_S)
            finally:
                self._search_lock.release()

    def _find_primary(self, grace_period: float | None) -> None:
        """Asks every known node for its role and chooses the primary with the highest term.

        If only followers answer, it chooses one, whose `READONLY` reply then names the primary.
        After the first answer, the others get `grace_period` seconds, or all the time with `None`.
        """
        nodes = self._nodes
        executor = ThreadPoolExecutor(len(nodes))
        addresses = {executor.submit(self._fetch_rank, address): address for address in nodes}
        executor.shutdown(wait=False)
        if all(future.exception() for future in as_completed(addresses)):
            self._last_search = (time.monotonic(), None)
            errors = [error for future in addresses if (error := future.exception())]
            # A reply, such as `WRONGPASS`, says more than another node's refused connection.
            raise max(errors, key=lambda error: isinstance(error, ServerError))
        answers = [
            future for future in wait(addresses, grace_period).done if not future.exception()
        ]
        (_, is_primary), address = max((future.result(), addresses[future]) for future in answers)
        self._set_primary(address)
        self._last_search = (time.monotonic(), address if is_primary else None)

    def _fetch_rank(self, address: str) -> tuple[int, bool]:
        """Returns the node's term and whether it is a primary.

        A follower in a newer term ranks above a replaced primary.
        """
        timeout = self._redis_options["socket_connect_timeout"]
        with closing(Node(address, {**self._redis_options, "socket_timeout": timeout})) as node:
            lines = node.execute_command([b"INFO"]).splitlines()
        fields = dict(line.split(b":", 1) for line in lines if b":" in line)
        return int(fields.get(b"term", 0)), fields.get(b"role") == b"primary"

    def _set_primary(self, address: str) -> None:
        with self._nodes_lock:
            if address not in self._nodes:
                self._nodes = {**self._nodes, address: Node(address, self._redis_options)}
            self._primary = self._nodes[address]
