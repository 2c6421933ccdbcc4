"""Chooses the node for each attempt of a request, and repeats attempts that fail transiently.

The router needs no consistent view of the cluster: a follower refuses a write and names the
primary, and a read carries the LSN that it requires. A wrong choice only costs an attempt.
"""

import itertools
import random
import threading
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from enum import Enum, auto
from typing import Any

from waybill.connection import Command, Node
from waybill.errors import ServerError, WaybillError

MIN_BACKOFF_S = 0.002
MAX_BACKOFF_S = 0.25
SUSPENSION_S = 1.0
"""How long reads avoid a node after it has failed one."""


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
        self._find_primary()

    def execute(self, target: Target, command: Command) -> tuple[Any, Node]:
        """Sends `command` until it succeeds, fails permanently, or the retry timeout expires.

        Returns the reply and its node. The raised error is ambiguous if any attempt was.
        """
        deadline = time.monotonic() + self._retry_timeout
        backoff = MIN_BACKOFF_S
        is_ambiguous = False
        while True:
            node = self._primary if target is Target.PRIMARY else self._choose_reader()
            try:
                return node.execute_command(command), node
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

    def _choose_reader(self) -> Node:
        now = time.monotonic()
        nodes = list(self._nodes.values())
        available = [node for node in nodes if node.suspended_until <= now]
        candidates = [node for node in available if node is not self._primary] or available or nodes
        return candidates[next(self._read_indexes) % len(candidates)]

    def _handle_failure(self, target: Target, node: Node, error: WaybillError) -> None:
        is_overloaded = isinstance(error, ServerError) and error.code == "TRYAGAIN"
        if target is Target.READER:
            node.suspended_until = time.monotonic() + SUSPENSION_S
        elif isinstance(error, ServerError) and (address := error.primary_address):
            self._set_primary(address)
        # One search serves all failed requests. If it fails, the next attempt reports why.
        elif not is_overloaded and self._search_lock.acquire(blocking=False):
            try:
                with suppress(WaybillError):
                    self._find_primary()
            finally:
                self._search_lock.release()

    def _find_primary(self) -> None:
        """Asks every known node for its role and chooses the primary with the highest term.

        If only followers answer, it chooses one, whose `READONLY` reply then names the primary.
        """
        addresses = list(self._nodes)
        with ThreadPoolExecutor(len(addresses)) as executor:
            ranks = {address: executor.submit(self._fetch_rank, address) for address in addresses}
        errors = {address: error for address in addresses if (error := ranks[address].exception())}
        answered = [address for address in addresses if address not in errors]
        if not answered:
            # A reply, such as `WRONGPASS`, says more than another node's refused connection.
            raise max(errors.values(), key=lambda error: isinstance(error, ServerError))
        self._set_primary(max(answered, key=lambda address: ranks[address].result()))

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
