"""What the client knows about the nodes, and which of them it should use. Performs no I/O.

The database id is chosen once, and `highest_term`, of a primary, then never decreases. No node is
eligible before that, nor one with another id or a lower term.
`crates/client/src/router/topology.rs` implements the same rules.
"""

from __future__ import annotations

import math
import random
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass
from enum import IntEnum, auto

from waybill.database_choice import UndecidedDatabaseError, choose_database
from waybill.errors import IneligibleNodeError, ServerError, WaybillError

PROBE_INTERVAL_S = 1.0
"""While the client sends requests, it probes each node at least this often."""
LATENESS_MARGIN_S = 0.02
"""A read or a probe is late after this time plus two of the node's round trips."""
SUSPENSION_S = 1.0
"""How long reads avoid a node that has failed one, or has lost to a hedged one."""
DEFAULT_MAX_LAG_S = 1.0
READS_PER_HEDGE = 10
"""One in this many reads may be hedged merely because it is late."""
MAX_HEDGE_BURST = 100


@dataclass(frozen=True)
class Status:
    """The fields of `INFO` that routing depends on."""

    database_id: str = ""
    cluster_name: str = ""
    zone: str = ""
    run_id: str = ""
    """Identifies the node's process."""
    term: int = 0
    log_term: int = 0
    """The newest term that the node knows to have had a primary."""
    is_primary: bool = False
    is_serving: bool = False
    is_synchronous: bool = False
    is_damaged: bool = False
    is_warming: bool = False
    applied_lsn: int = 0
    lag_ms: int = 0
    primary_address: str = ""

    @classmethod
    def parse(cls, info: bytes) -> Status:
        lines = info.decode(errors="replace").split("\r\n")
        fields = dict(line.split(":", 1) for line in lines if ":" in line)
        return cls(
            database_id=fields.get("database_id", ""),
            cluster_name=fields.get("cluster_name", ""),
            zone=fields.get("zone", ""),
            run_id=fields.get("run_id", ""),
            term=int(fields.get("term", 0)),
            log_term=int(fields.get("log_term", 0)),
            is_primary=fields.get("role") == "primary",
            is_serving=fields.get("state") == "serving",
            is_synchronous=int(fields.get("sync_followers", 0)) > 0,
            is_damaged=fields.get("problem0", "").startswith("stored data is damaged"),
            is_warming=fields.get("warming") == "1",
            applied_lsn=int(fields.get("applied_lsn", 0)),
            lag_ms=int(fields.get("lag_ms", 0)),
            primary_address=fields.get("primary_address", ""),
        )


class ReadRank(IntEnum):
    """How suitable a node is for reads, best first."""

    LOCAL_FOLLOWER = auto()
    """A follower in the client's zone."""
    FOLLOWER = auto()
    OVERLOADED = auto()
    """A follower that has recently refused a read. The primary needs its capacity for commits."""
    PRIMARY = auto()
    DAMAGED = auto()
    """A current follower that reports damage. A snapshot could not leave it when it meets that."""
    DEGRADED = auto()
    """It answers probes, but is isolated, slow or warming, or has recently failed a read."""
    UNRESPONSIVE = auto()
    """Its probe is late. Unlike an unavailable node, it may still answer."""
    UNAVAILABLE = auto()


@dataclass(eq=False)
class Node:
    address: str
    status: Status = Status()
    """The newest answer to `INFO`, from a probe or a new connection."""
    status_time: float = -math.inf
    has_progress: bool = False
    """Whether the applied LSN has advanced between two recent answers."""
    probe_error: WaybillError | None = None
    probe_start_time: float = -math.inf
    is_probe_pending: bool = False
    min_round_trip: float | None = None
    has_failed_write: bool = False
    """Set from a failed write until the next answer."""
    suspension_end: float = -math.inf
    overload_end: float = -math.inf

    @property
    def lateness_threshold(self) -> float:
        """The seconds after which a read or a probe is late."""
        return LATENESS_MARGIN_S + 2 * (self.min_round_trip or 0)

    def get_newest_status(self, status: Status) -> Status:
        """Returns the newest answer of the process that has answered `status`.

        A name or a proxy can move to another process while connections to the first stay open.
        """
        return self.status if self.status.run_id == status.run_id else status

    def reject(self, reason: str) -> IneligibleNodeError:
        return IneligibleNodeError(f"cannot use {self.address}: {reason}")


class Topology:
    """Not thread-safe: `Monitor` holds its lock."""

    def __init__(
        self,
        addresses: Sequence[str],
        max_lag: float | None,
        cluster_name: str | None = None,
        zone: str | None = None,
    ) -> None:
        self.nodes = [Node(address) for address in dict.fromkeys(addresses)]
        self.primary_lsn = 0
        """An LSN that a primary has reported at `primary_lsn_time`."""
        self.primary_lsn_time = -math.inf
        self.last_commit_time = -math.inf
        self._max_lag_ms = 1000 * (DEFAULT_MAX_LAG_S if max_lag is None else max_lag)
        self._listed_nodes = list(self.nodes)
        self._cluster_name = cluster_name
        self._zone = zone or None
        self._is_surveyed = False
        self._database_id: str | None = None
        self._highest_term = 0
        self._presumed_primary = self.nodes[0]
        # At most one node counts as slow, so that overload cannot move all reads to the primary.
        self._slow_node: Node | None = None
        self._slow_node_end = -math.inf
        self._read_count = 0
        self._hedge_budget = MAX_HEDGE_BURST * READS_PER_HEDGE

    def record_status(self, node: Node, status: Status, now: float) -> None:
        is_recent = now - node.status_time < 2 * PROBE_INTERVAL_S
        is_comparable = is_recent and status.run_id == node.status.run_id
        node.has_progress = is_comparable and status.applied_lsn > node.status.applied_lsn
        node.status = status
        node.status_time = now
        node.probe_error = None
        node.has_failed_write = False
        if self._database_id:
            self._adopt_status(node)
        elif self._is_surveyed:
            self._pin_database()

    def can_choose_database(self) -> bool:
        with suppress(UndecidedDatabaseError):
            return bool(self._choose_database())
        return False

    def finish_survey(self) -> None:
        """Pins the database if the answers suffice.

        Raises without any answer, or if all nodes have a database and still none is chosen.
        """
        if all(node.status_time == -math.inf for node in self.nodes):
            errors = [node.probe_error for node in self.nodes if node.probe_error]
            # A reply, such as `WRONGPASS`, says more than another node's refused connection.
            raise max(errors, key=lambda error: isinstance(error, ServerError))
        self._is_surveyed = True
        self._pin_database()
        if not self._database_id and all(node.status.database_id for node in self.nodes):
            self.check_database_is_chosen(self.nodes[0])

    def is_obsolete(self, node: Node, status: Status) -> bool:
        """Returns whether a connection that has answered `status` fails `check_eligibility`."""
        status = node.get_newest_status(status)
        return self._is_surveyed and (
            status.database_id != self._database_id or status.term < self._highest_term
        )

    def check_eligibility(self, node: Node, status: Status) -> None:
        """Raises unless `status`, of a connection to `node`, has the client's database and term."""
        self.check_database(node, status)
        if status.term < self._highest_term:
            seen = f"this client has seen term {self._highest_term}"
            raise node.reject(f"it is in term {status.term}, but {seen}")

    def check_database_is_chosen(self, node: Node) -> None:
        """Raises, with the reason, as long as no node can be eligible."""
        try:
            if not self._database_id:
                self._choose_database()
        except UndecidedDatabaseError as error:
            raise node.reject(str(error)) from None

    def check_database(self, node: Node, status: Status) -> None:
        found = status.database_id
        if not found:
            raise node.reject("it has no database yet")
        self.check_database_is_chosen(node)
        if found != self._database_id:
            raise node.reject(f"it belongs to database {found}, expected {self._database_id}")

    def check_primary(self, node: Node, status: Status) -> None:
        self.check_eligibility(node, status)
        if not (status.is_primary and status.is_serving):
            raise node.reject("it is not a serving primary")

    def check_isolation(self, node: Node, status: Status) -> None:
        if self._is_isolated(node, status):
            lag = f"its lag of {status.lag_ms} ms is above the max_lag"
            raise node.reject(f"it receives no commits, and {lag} of {self._max_lag_ms:.0f} ms")

    def get_confirmed_primary(self) -> Node | None:
        """Returns a node that has answered as a serving primary, and has failed nothing since."""
        return self._find_node(
            lambda node: self._is_serving_primary(node) and not node.has_failed_write
        )

    def choose_primary(self) -> Node:
        """Returns the node that is most likely the primary."""
        self._presumed_primary = (
            self.get_confirmed_primary()
            or self._find_claimed_primary()
            or self.add_named_primary()
            or self._presumed_primary
        )
        return self._presumed_primary

    def add_named_primary(self) -> Node | None:
        """Unless a node claims to be the primary, adds and returns the one that followers name."""

        def names_primary(node: Node) -> bool:
            is_follower = self._has_database_and_term(node) and not node.status.is_primary
            return is_follower and bool(node.status.primary_address)

        follower = self._find_node(lambda node: names_primary(node) and not node.probe_error)
        follower = follower or self._find_node(names_primary)
        if not follower or self._find_claimed_primary():
            return None
        address = follower.status.primary_address
        if not (primary := self._find_node(lambda node: node.address == address)):
            primary = Node(address)
            self.nodes.append(primary)
        return primary

    def record_commit(self, lsn: int, now: float) -> None:
        self.last_commit_time = now
        # A lower LSN, as from a repeated id, does not show that the known one is recent.
        if lsn > self.primary_lsn:
            self.primary_lsn = lsn
            self.primary_lsn_time = now

    def choose_reader(
        self, prefers_primary: bool, now: float, excluded: Collection[Node] = ()
    ) -> Node:
        """Returns the node for the first attempt of a read. Nodes of the best rank take turns."""
        self._hedge_budget = min(self._hedge_budget + 1, MAX_HEDGE_BURST * READS_PER_HEDGE)
        if all(node.probe_error for node in self.nodes):
            self.add_named_primary()
        nodes = [node for node in self.nodes if node not in excluded]
        primary = self._presumed_primary
        is_preferred = prefers_primary and primary in nodes
        if is_preferred and self._get_read_rank(primary, now) is ReadRank.PRIMARY:
            return primary
        self._read_count += 1
        _, readers = self._list_best_nodes(nodes, now)
        return readers[self._read_count % len(readers)]

    def choose_hedge(
        self, tried: Collection[Node], now: float, excluded: Collection[Node] = ()
    ) -> Node | None:
        """Returns a further node for a read that is late on all of `tried`.

        The hedge is free of the budget if new reads have left those nodes, because it then moves
        load instead of adding any.
        """
        untried = [node for node in self.nodes if node not in tried and node not in excluded]
        rank, candidates = self._list_best_nodes(untried, now)
        tried_rank, _ = self._list_best_nodes(tried, now)
        if tried_rank < ReadRank.DEGRADED or rank >= tried_rank:
            if rank >= ReadRank.DEGRADED or self._hedge_budget < READS_PER_HEDGE:
                return None
            self._hedge_budget -= READS_PER_HEDGE
        return random.choice(candidates)

    def record_slow_read(self, node: Node, now: float) -> None:
        if self._slow_node_end <= now:
            self._slow_node = node
            self._slow_node_end = now + SUSPENSION_S

    def _choose_database(self) -> str:
        answers = [
            (node.status.database_id, node.status.cluster_name)
            if node.status_time > -math.inf
            else None
            for node in self._listed_nodes
        ]
        return choose_database(answers, self._cluster_name)

    def _pin_database(self) -> None:
        with suppress(UndecidedDatabaseError):
            database_id = self._choose_database()
            members = [node for node in self.nodes if node.status.database_id == database_id]
            # Threads without the lock must find the term once they find the id.
            self._highest_term = max(node.status.log_term for node in members)
            self._database_id = database_id
            for node in members:
                self._adopt_status(node)

    def _adopt_status(self, node: Node) -> None:
        if node.status.database_id == self._database_id:
            self._highest_term = max(self._highest_term, node.status.log_term)
        if self._is_serving_primary(node):
            self.primary_lsn = node.status.applied_lsn
            self.primary_lsn_time = node.status_time

    def _find_node(self, is_match: Callable[[Node], bool]) -> Node | None:
        """Prefers the presumed primary, because one node can have several addresses."""
        return next(filter(is_match, (self._presumed_primary, *self.nodes)), None)

    def _find_claimed_primary(self) -> Node | None:
        return self._find_node(lambda node: self._is_eligible(node) and node.status.is_primary)

    def _is_eligible(self, node: Node) -> bool:
        return node.probe_error is None and self._has_database_and_term(node)

    def _has_database_and_term(self, node: Node) -> bool:
        status = node.status
        return status.database_id == self._database_id and status.term >= self._highest_term

    def _is_serving_primary(self, node: Node) -> bool:
        return node.status.is_primary and node.status.is_serving and self._is_eligible(node)

    def _is_isolated(self, node: Node, status: Status) -> bool:
        """An asynchronous primary commits without followers, so only a later term excludes it."""
        return (
            status.lag_ms > self._max_lag_ms
            and not (node.has_progress and status.run_id == node.status.run_id)
            and (status.is_synchronous or not status.is_primary)
        )

    def _list_best_nodes(self, nodes: Collection[Node], now: float) -> tuple[ReadRank, list[Node]]:
        ranks = {node: self._get_read_rank(node, now) for node in nodes}
        best_rank = min(ranks.values(), default=ReadRank.UNAVAILABLE)
        return best_rank, [node for node, rank in ranks.items() if rank is best_rank]

    def _get_read_rank(self, node: Node, now: float) -> ReadRank:
        if not (node.status.is_serving and self._is_eligible(node)):
            return ReadRank.UNAVAILABLE
        if node.is_probe_pending and node.probe_start_time + node.lateness_threshold <= now:
            return ReadRank.UNRESPONSIVE
        is_slow = node is self._slow_node and now < self._slow_node_end
        is_suspended = now < node.suspension_end or node.status.is_warming
        if is_slow or is_suspended or self._is_isolated(node, node.status):
            return ReadRank.DEGRADED
        if node.status.is_primary:
            return ReadRank.PRIMARY
        if node.status.is_damaged:
            return ReadRank.DAMAGED
        if now < node.overload_end:
            return ReadRank.OVERLOADED
        return ReadRank.LOCAL_FOLLOWER if node.status.zone == self._zone else ReadRank.FOLLOWER
