"""Chooses the node for each attempt of a request, and repeats attempts that fail transiently.

The router needs no consistent view of the cluster: a follower refuses a write, and a read carries
the LSN that it requires. Among the eligible nodes, a wrong choice only costs an attempt.
"""

from __future__ import annotations

import random
import re
import time
from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass, replace
from typing import Any

from waybill.connection import PENDING
from waybill.errors import ServerError, WaybillError
from waybill.exchange import Exchange
from waybill.monitor import Monitor
from waybill.topology import SUSPENSION_S, Node, Status

MIN_BACKOFF_S = 0.002
MAX_BACKOFF_S = 0.25
MIN_HEDGE_INTERVAL_S = 0.005
"""How often a late read is considered for a hedge: this, or a share of its age if longer."""
HEDGE_INTERVAL_DIVISOR = 8
HEDGED_POLL_INTERVAL_S = 0.002
"""The attempts of a hedged read are polled in turn, each for this long."""
MAX_PRIMARY_LSN_AGE_S = 1.0
"""The age above which the primary's last known LSN is refreshed before a commit."""
NODE_ERROR_CODES = frozenset({"CORRUPT", "TRUNCATED", "NOAUTH", "WRONGPASS", "NOPERM"})
"""The permanent errors of a read that describe only the node that has sent them."""
OVERLOAD_ERROR_PATTERN = re.compile(r"TRYAGAIN .* overloaded: ")
LAG_ERROR_PATTERN = re.compile(r"TRYAGAIN .*(was not reached|is ahead of this node)")


@dataclass(frozen=True)
class ReadPolicy:
    wait_timeout: float = 0
    """How long the command asks the node to wait. It is not late before then."""
    needs_current_node: bool = False
    """Whether the node must first answer `INFO`, and must not be isolated."""
    prefers_primary: bool = False
    min_applied_lsn: int = 0
    """An LSN that the node must have reported in `INFO`."""


@dataclass(slots=True)
class Outcome:
    """The result of all attempts of a request to the primary."""

    request: bytes
    reply: Any = None
    """The reply, or the last error."""
    is_ambiguous: bool = False
    """Whether an attempt that failed may have taken effect, or may still do so."""


class _Retries:
    """The back-off and the deadline of one request."""

    def __init__(self, retry_timeout: float) -> None:
        self.start_time = time.monotonic()
        self._retry_timeout = retry_timeout
        self._backoff = MIN_BACKOFF_S

    def get_delay(self, error: WaybillError) -> float:
        """Returns the delay before the next attempt, or raises `error` if that is final."""
        # The jitter keeps clients from retrying in step after a restart.
        delay = self._backoff * random.uniform(0.5, 1.0)
        self._backoff = min(2 * self._backoff, MAX_BACKOFF_S)
        if (
            not error.is_transient
            or time.monotonic() + delay >= self.start_time + self._retry_timeout
        ):
            raise error
        return delay


def _raise_if_error(reply: Any) -> Any:
    if isinstance(reply, WaybillError):
        raise reply
    return reply


def _convert_refusal(node: Node, reply: Any) -> Any:
    """The `DIVERGED` of a node that has halted says nothing about the request."""
    if isinstance(reply, ServerError) and reply.code == "DIVERGED" and not reply.is_discarded_lsn:
        return node.reject(f"it has halted: {reply}")
    return reply


class Router:
    def __init__(self, monitor: Monitor) -> None:
        self.monitor = monitor
        self._topology = monitor.topology

    def execute_on_primary(self, request: bytes) -> Any:
        """Sends `request` until it succeeds, fails permanently, or the retry timeout expires."""
        return _raise_if_error(self.execute_all_on_primary([request])[0].reply)

    def execute_all_on_primary(self, requests: Sequence[bytes]) -> list[Outcome]:
        """As `execute_on_primary`, for pipelined requests. Those that fail are resent together."""
        retries = self._start_retries()
        outcomes = [Outcome(request) for request in requests]
        unfinished = outcomes
        while True:
            node = self.monitor.choose_primary()
            if not (unfinished := self._attempt_on_primary(node, unfinished)):
                return outcomes
            try:
                self._wait_after_failed_write(node, unfinished[-1].reply, retries)
            except WaybillError:
                return outcomes

    def open_primary_exchange(self, node: Node | None = None) -> Exchange:
        node = node or self.monitor.choose_primary()
        return Exchange(self.monitor, node, self._topology.check_eligibility)

    def get_recent_primary_lsn(self) -> int:
        """Returns a recent LSN that is below that of every commit which is sent from now on."""
        if time.monotonic() - self._topology.primary_lsn_time >= MAX_PRIMARY_LSN_AGE_S:
            self.confirm_primary()
        return self._topology.primary_lsn

    def record_commit(self, lsn: int) -> None:
        with self.monitor.lock:
            self._topology.record_commit(lsn, time.monotonic())

    def execute_read(self, request: bytes, policy: ReadPolicy) -> tuple[Any, Node]:
        """As `execute_on_primary`, on any serving node. Returns the reply and its node.

        An error of `NODE_ERROR_CODES` is final once every node has sent one, or at the timeout.
        """
        retries = self._start_retries()
        node_errors: dict[Node, ServerError] = {}
        attempt_policy = policy
        while True:
            try:
                return self._execute_hedged_read(request, attempt_policy, node_errors)
            except WaybillError as error:
                if not error.is_transient and error not in node_errors.values():
                    raise
                is_lagging = LAG_ERROR_PATTERN.match(str(error))
                attempt_policy = replace(policy, prefers_primary=True) if is_lagging else policy
                if is_lagging or node_errors:
                    # This adds a primary that is not listed.
                    self.monitor.choose_primary()
                first_error = next(iter(node_errors.values()), error)
                if len(node_errors) == len(self._topology.nodes):
                    raise first_error from None
                if not error.is_transient:
                    continue
                try:
                    delay = retries.get_delay(error)
                except WaybillError:
                    if node_errors:
                        raise first_error from error
                    raise
            self.monitor.start_probes(self._topology.nodes, max(delay, MIN_HEDGE_INTERVAL_S))
            time.sleep(delay)

    def start_on_node(self, node: Node, request: bytes) -> Exchange:
        """Queues `request` for `node`, whatever its term."""
        exchange = Exchange(self.monitor, node, self._topology.check_database)
        exchange.queue_requests([request])
        return exchange

    def finish_exchange(self, exchange: Exchange) -> Any:
        with closing(exchange):
            while (reply := exchange.poll_reply(MAX_BACKOFF_S)) is PENDING:
                pass
        return _raise_if_error(reply)

    def execute_on_node(self, node: Node, request: bytes, is_reducible: bool = False) -> Any:
        """As `execute_on_primary`, on `node`.

        With `is_reducible`, a reply that is too large is final: the caller requests fewer rows.
        """
        retries = self._start_retries()
        while True:
            try:
                return self.finish_exchange(self.start_on_node(node, request))
            except WaybillError as error:
                if is_reducible and isinstance(error, ServerError) and error.is_reply_too_large:
                    raise
                time.sleep(retries.get_delay(error))

    def _start_retries(self) -> _Retries:
        return _Retries(self.monitor.options.retry_timeout)

    def confirm_primary(self) -> None:
        retries = self._start_retries()
        while True:
            node = self.monitor.choose_primary()
            check_node = self._topology.check_primary
            try:
                with closing(Exchange(self.monitor, node, check_node, True)) as exchange:
                    return exchange.wait_for_primary_check()
            except WaybillError as error:
                self._wait_after_failed_write(node, error, retries)

    def _attempt_on_primary(self, node: Node, outcomes: list[Outcome]) -> list[Outcome]:
        """Stores the replies in `outcomes`, and returns those that have failed transiently."""
        failed = []
        answered_count = 0
        exchange = self.open_primary_exchange(node)
        try:
            exchange.queue_requests([outcome.request for outcome in outcomes])
            for outcome in outcomes:
                outcome.reply = _convert_refusal(node, exchange.wait_for_primary_reply())
                answered_count += 1
                if isinstance(outcome.reply, WaybillError) and outcome.reply.is_transient:
                    failed.append(outcome)
        except WaybillError as error:
            for outcome in outcomes[answered_count:]:
                outcome.reply = error
            if error.is_transient:
                failed += outcomes[answered_count:]
        finally:
            exchange.close()
        for outcome in failed:
            outcome.is_ambiguous |= outcome.reply.is_ambiguous
        return failed

    def _wait_after_failed_write(self, node: Node, error: WaybillError, retries: _Retries) -> None:
        """Returns when the next attempt is due, or raises `error` if that is final."""
        is_overloaded = isinstance(error, ServerError) and error.code == "TRYAGAIN"
        if error.is_transient and not is_overloaded:
            node.has_failed_write = True
        self.monitor.search_primary(node, retries.start_time, retries.get_delay(error))

    def _execute_hedged_read(
        self, request: bytes, policy: ReadPolicy, node_errors: dict[Node, ServerError]
    ) -> tuple[Any, Node]:
        """Returns the first reply. Raises the first error that holds for all nodes, or the last."""
        first_node = self.monitor.choose_reader(policy.prefers_primary, node_errors)
        attempts = {first_node: self._start_read(first_node, request, policy)}
        hedge_delay = policy.wait_timeout + first_node.lateness_threshold
        start_time = time.monotonic()
        hedge_time = start_time + hedge_delay
        poll_interval = MIN_HEDGE_INTERVAL_S
        lagging_nodes: list[Node] = []
        try:
            while True:
                for node in list(attempts):
                    reply = self._poll_read(
                        attempts, node, poll_interval, node_errors, lagging_nodes
                    )
                    if reply is not PENDING:
                        if node is not first_node and first_node in attempts:
                            with self.monitor.lock:
                                self._topology.record_slow_read(first_node, time.monotonic())
                        return reply, node
                if (now := time.monotonic()) < hedge_time:
                    continue
                late_time = now - start_time - hedge_delay
                interval = max(MIN_HEDGE_INTERVAL_S, late_time / HEDGE_INTERVAL_DIVISOR)
                self.monitor.start_probes(attempts, max(interval, first_node.lateness_threshold))
                with self.monitor.lock:
                    hedge = self._topology.choose_hedge(
                        attempts, now, [*node_errors, *lagging_nodes]
                    )
                if hedge:
                    attempts[hedge] = self._start_read(hedge, request, policy)
                    poll_interval = HEDGED_POLL_INTERVAL_S
                hedge_time = now + (hedge_delay if hedge else interval)
        finally:
            for exchange in attempts.values():
                exchange.close()

    def _start_read(self, node: Node, request: bytes, policy: ReadPolicy) -> Exchange:
        def check_node(node: Node, status: Status) -> None:
            self._topology.check_eligibility(node, status)
            if policy.needs_current_node:
                self._topology.check_isolation(node, status)
            if status.applied_lsn < policy.min_applied_lsn:
                raise node.reject(f"it has not reached LSN {policy.min_applied_lsn}")

        needs_new_status = policy.needs_current_node or policy.min_applied_lsn > 0
        exchange = Exchange(self.monitor, node, check_node, needs_new_status)
        exchange.queue_requests([request])
        return exchange

    def _poll_read(
        self,
        attempts: dict[Node, Exchange],
        node: Node,
        timeout: float,
        node_errors: dict[Node, ServerError],
        lagging_nodes: list[Node],
    ) -> Any:
        """Removes an attempt whose error another node may not have. Raises if no other remains."""
        try:
            return _raise_if_error(_convert_refusal(node, attempts[node].poll_reply(timeout)))
        except WaybillError as error:
            if isinstance(error, ServerError) and error.code in NODE_ERROR_CODES:
                error.args = (f"{error} (node {node.address})",)
                node_errors[node] = error
            elif OVERLOAD_ERROR_PATTERN.match(str(error)):
                node.overload_end = time.monotonic() + SUSPENSION_S
            elif error.is_transient:
                node.suspension_end = time.monotonic() + SUSPENSION_S
                if LAG_ERROR_PATTERN.match(str(error)):
                    lagging_nodes.append(node)
            else:
                raise
            attempts.pop(node).close()
            if not attempts:
                raise
            return PENDING
