"""Keeps the topology current: it probes nodes with `INFO`, and verifies each new connection.

Requests start the probes, so an idle client has no threads and sends nothing.
"""

from __future__ import annotations

import threading
import time
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from waybill.connection import PENDING, Connection, ConnectionPool, encode_command
from waybill.errors import (
    ConnectError,
    DisconnectedError,
    ServerError,
    WaybillError,
)
from waybill.process_local import ProcessLocal
from waybill.topology import PROBE_INTERVAL_S, Node, Status, Topology
from waybill.transport import Endpoint, start_thread

SURVEY_GRACE_PERIOD_S = 0.1
"""Once the first probes suffice to choose the database, the other nodes get this much longer."""
MIN_SEARCH_INTERVAL_S = 0.01
"""A search probes all nodes every sixteenth of its duration, but at most this often."""
MAX_SEARCH_INTERVAL_S = 0.25
SEARCH_INTERVAL_DIVISOR = 16
SILENCE_THRESHOLD_S = 0.1
"""A write starts a search once no primary has acknowledged anything for this long."""
RECONNECT_INTERVAL_S = 0.5
"""While no primary is found, each address is connected to again this often."""

INFO_REQUEST = encode_command([b"INFO"])


@dataclass(frozen=True)
class Options:
    """The arguments of `Client`."""

    connect_timeout: float
    request_timeout: float
    retry_timeout: float
    max_lag: float | None
    redis_options: Mapping[str, Any]
    insecure_no_tls: bool
    cluster_name: str | None
    zone: str | None


class Monitor:
    """Owns the topology and the connection pools. `lock` guards changes of `topology`."""

    def __init__(self, addresses: Sequence[str], options: Options) -> None:
        if not addresses:
            raise ValueError("addresses is empty")
        self.options = options
        self.topology = Topology(addresses, options.max_lag, options.cluster_name, options.zone)
        self._synchronization = ProcessLocal(self._initialize_process)
        self._pools = {node: self._create_pool(node) for node in self.topology.nodes}
        self._is_closed = False
        self._last_reconnect_time = 0.0
        try:
            self._survey_nodes()
        except BaseException:
            self.close()
            raise

    @property
    def lock(self) -> threading.Lock:
        return self._synchronization.get_value()[0]

    @property
    def _probe_end(self) -> threading.Condition:
        return self._synchronization.get_value()[1]

    def close(self) -> None:
        self._is_closed = True
        for pool in list(self._pools.values()):
            pool.close_idle()

    def get_pool(self, node: Node) -> ConnectionPool:
        return self._pools.get(node) or self._pools.setdefault(node, self._create_pool(node))

    def take_idle_connection(self, node: Node) -> Connection | None:
        """Closes obsolete connections, because a new one to that address may reach another node."""
        pool = self.get_pool(node)
        while connection := pool.take_idle():
            if not self.topology.is_obsolete(node, connection.status):
                return connection
            connection.close()
        return None

    def release_connection(self, node: Node, connection: Connection) -> None:
        if self._is_closed or self.topology.is_obsolete(node, connection.status):
            connection.close()
        else:
            self.get_pool(node).release(connection)

    def choose_primary(self) -> Node:
        with self.lock:
            self._start_probes(self.topology.nodes, PROBE_INTERVAL_S)
            return self.topology.choose_primary()

    def choose_reader(self, prefers_primary: bool, excluded: Collection[Node]) -> Node:
        with self.lock:
            node = self.topology.choose_reader(prefers_primary, time.monotonic(), excluded)
            self._start_probes(self.topology.nodes, PROBE_INTERVAL_S)
            return node

    def start_probes(self, nodes: Iterable[Node], interval: float) -> None:
        """Probes `nodes`, unless their last probe is pending or newer than `interval`."""
        with self.lock:
            self._start_probes(nodes, interval)

    def open_verified_connection(self, node: Node) -> Connection:
        """Returns a connection that has just answered `INFO` with the client's database id."""
        try:
            connection = self._connect_and_record_status(node)
        except WaybillError:
            self.topology.check_database_is_chosen(node)
            raise
        try:
            self.topology.check_database(node, connection.status)
        except WaybillError:
            connection.close()
            raise
        return connection

    def find_successor(self, node: Node, run_id: str | None, start_time: float) -> Node | None:
        """Returns another primary than `node`, to which a write was sent at `start_time`.

        A primary that is frozen or cut off closes no connection, so silence starts a search.
        With the `run_id` of the write's connection, another process at that address counts too.
        """
        with self.lock:
            silence_start = max(start_time, self.topology.last_commit_time)
            if time.monotonic() - silence_start >= SILENCE_THRESHOLD_S:
                self._run_search_round(silence_start)
            primary = self.topology.get_confirmed_primary()
            is_same = primary is node and run_id in (None, node.status.run_id)
        return None if is_same else primary

    def search_primary(self, node: Node, start_time: float, timeout: float) -> None:
        """Searches for a primary after `node` has failed a write that began at `start_time`.

        Returns after `timeout`, or once another node is confirmed, or `node` is confirmed anew.
        """
        deadline = time.monotonic() + timeout
        with self.lock:
            unchanged = (None, node if self.topology.get_confirmed_primary() is node else None)
            while self.topology.get_confirmed_primary() in unchanged:
                if (remaining_time := deadline - time.monotonic()) <= 0:
                    return
                self._probe_end.wait(min(remaining_time, self._run_search_round(start_time)))

    def _initialize_process(self) -> tuple[threading.Lock, threading.Condition]:
        """A child of `fork` has none of the threads that run the parent's probes."""
        for node in self.topology.nodes:
            node.is_probe_pending = False
        lock = threading.Lock()
        return lock, threading.Condition(lock)

    def _create_pool(self, node: Node) -> ConnectionPool:
        options = self.options
        # One silent name server delays the first lookup beyond the connect timeout.
        timeouts = (options.connect_timeout, options.request_timeout)
        return ConnectionPool(
            Endpoint(node.address, *timeouts, options.redis_options, options.insecure_no_tls)
        )

    def _survey_nodes(self) -> None:
        def is_complete() -> bool:
            return not any(node.is_probe_pending for node in self.topology.nodes)

        with self.lock:
            self._start_probes(self.topology.nodes, 0)
            unstarted_nodes = [node for node in self.topology.nodes if not node.is_probe_pending]
        for node in unstarted_nodes:
            self._run_probe(node)
        with self.lock:
            self._probe_end.wait_for(lambda: is_complete() or self.topology.can_choose_database())
            self._probe_end.wait_for(is_complete, SURVEY_GRACE_PERIOD_S)
            self.topology.finish_survey()
            for node in self.topology.nodes:
                if self.topology.is_obsolete(node, node.status):
                    self.get_pool(node).close_idle()

    def _run_search_round(self, start_time: float) -> float:
        """Returns the seconds until the next round."""
        interval = (time.monotonic() - start_time) / SEARCH_INTERVAL_DIVISOR
        interval = min(max(interval, MIN_SEARCH_INTERVAL_S), MAX_SEARCH_INTERVAL_S)
        self.topology.add_named_primary()
        # An address may lead to the primary by now, while its connections lead to another node.
        reconnect_time = max(start_time, self._last_reconnect_time) + RECONNECT_INTERVAL_S
        if time.monotonic() >= reconnect_time and not self.topology.get_confirmed_primary():
            self._last_reconnect_time = time.monotonic()
            for node in self.topology.nodes:
                self.get_pool(node).expire_connections()
        self._start_probes(self.topology.nodes, interval)
        return interval

    def _start_probes(self, nodes: Iterable[Node], interval: float) -> None:
        now = time.monotonic()
        for node in nodes:
            if node.probe_start_time + interval <= now and not node.is_probe_pending:
                node.is_probe_pending = start_thread(self._run_probe, node)
                node.probe_start_time = now

    def _run_probe(self, node: Node) -> None:
        connection, probe_error = None, None
        try:
            connection = self._connect_and_record_status(node)
        except WaybillError as error:
            probe_error = error
        except Exception as error:
            probe_error = ConnectError(f"cannot probe {node.address}: {error!r}")
        with self.lock:
            node.is_probe_pending = False
            node.probe_error = probe_error
            if connection:
                self.release_connection(node, connection)
            self._probe_end.notify_all()

    def _connect_and_record_status(self, node: Node) -> Connection:
        pool = self.get_pool(node)
        connection = self.take_idle_connection(node) or pool.open_connection()
        start_time = time.monotonic()
        try:
            connection.status = self._fetch_status(connection)
        except WaybillError:
            connection.close()
            pool.close_idle()
            raise
        with self.lock:
            now = time.monotonic()
            node.min_round_trip = min(now - start_time, node.min_round_trip or now - start_time)
            self.topology.record_status(node, connection.status, now)
        return connection

    def _fetch_status(self, connection: Connection) -> Status:
        """A failure is not ambiguous, because no request of the caller has been sent."""
        timeout = self.options.connect_timeout
        deadline = time.monotonic() + timeout
        connection.queue_requests([INFO_REQUEST])
        try:
            while (reply := connection.poll_reply(timeout)) is PENDING:
                if time.monotonic() >= deadline:
                    raise connection.describe_failure(f"INFO timed out after {timeout} s")
        except DisconnectedError as error:
            raise ConnectError(str(error)) from error
        if isinstance(reply, ServerError):
            raise reply
        return Status.parse(reply)
