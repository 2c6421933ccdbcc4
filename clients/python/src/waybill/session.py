"""Read-your-writes and monotonic reads on top of the router."""

from __future__ import annotations

import math
import re
import threading
import time
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from waybill.columns import encode_integer
from waybill.commits import Commit, Committer
from waybill.connection import encode_command
from waybill.errors import ServerError, WaybillError
from waybill.process_local import ProcessLocal
from waybill.router import ReadPolicy, Router
from waybill.schema import SchemaCache
from waybill.table import Key
from waybill.topology import Node

FOLLOWER_DELAY_S = 0.05
"""For this long after a commit, followers may not have synced it, and reads prefer the primary."""
MAX_LAG_MS = 2**32 - 1
"""The lag of a node that has no evidence of any."""
MIN_LSN_JUMP = 1 << 32
"""A promotion that discards commits continues at least this far above their LSNs."""

_FOLLOWER_POLICY = ReadPolicy()
_PRIMARY_POLICY = ReadPolicy(prefers_primary=True)


class Session:
    """Tracks the highest LSN seen, which every later read must reflect."""

    def __init__(
        self, router: Router, committer: Committer, schemas: SchemaCache, reads_latest: bool = False
    ) -> None:
        self.router = router
        self.committer = committer
        self.schemas = schemas
        self.lsn = 0
        # The highest LSN seen before each jump, until a node has shown that it was not discarded.
        self._unverified_lsns: frozenset[int] = frozenset()
        self._last_commit_time = -math.inf
        self._lock = ProcessLocal(threading.Lock)
        max_lag = router.monitor.options.max_lag
        self._lag_arguments = [b"LATEST"] if reads_latest else []
        if max_lag is not None:
            self._lag_arguments += [b"MAXLAG", b"%d" % min(max_lag * 1000, MAX_LAG_MS)]

    def observe_lsn(self, lsn: int) -> int:
        with self._lock.get_value():
            if abs(lsn - self.lsn) >= MIN_LSN_JUMP and (lower_lsn := min(lsn, self.lsn)) > 0:
                lsns = self._unverified_lsns | {lower_lsn}
                neighbors = {other for other in lsns if abs(other - lower_lsn) < MIN_LSN_JUMP}
                self._unverified_lsns = lsns - neighbors | {max(neighbors)}
            self.lsn = max(self.lsn, lsn)
        return lsn

    def observe_commit(self, lsn: int) -> int:
        self._last_commit_time = time.monotonic()
        return self.observe_lsn(lsn)

    def execute_on_primary(self, arguments: Sequence[bytes]) -> Any:
        """Sends a command, which is resent after a failure and so must be idempotent."""
        return self.router.execute_on_primary(encode_command(arguments))

    def execute_read(
        self, name: bytes, arguments: Sequence[bytes], policy: ReadPolicy | None = None
    ) -> tuple[Any, Node]:
        """Sends the command `name`, whose reply starts with an LSN, with the session's `MINLSN`."""
        has_recent_commit = time.monotonic() - self._last_commit_time < FOLLOWER_DELAY_S
        policy = policy or (_PRIMARY_POLICY if has_recent_commit else _FOLLOWER_POLICY)
        with self._lock.get_value():
            min_lsn, unverified_lsns = self.lsn, self._unverified_lsns
        for unverified_lsn in unverified_lsns:
            # A node that has not passed the jump would accept a discarded LSN.
            strict_policy = replace(policy, min_applied_lsn=min_lsn - MIN_LSN_JUMP + 1)
            self._execute_read_after(unverified_lsn, name, arguments, strict_policy)
            with self._lock.get_value():
                self._unverified_lsns -= {unverified_lsn}
        reply, node = self._execute_read_after(min_lsn, name, arguments, policy)
        # A lower LSN is that of the last commit, which may precede a jump.
        if reply[0] > min_lsn:
            self.observe_lsn(reply[0])
        return reply, node

    def _execute_read_after(
        self, min_lsn: int, name: bytes, arguments: Sequence[bytes], policy: ReadPolicy
    ) -> tuple[Any, Node]:
        command = (name, b"MINLSN", encode_integer(min_lsn), *self._lag_arguments, *arguments)
        try:
            return self.router.execute_read(encode_command(command), policy)
        except ServerError as error:
            if error.is_discarded_lsn:
                with self._lock.get_value():
                    # The error ends with an LSN that follows the session's surviving commits.
                    if self.lsn == min_lsn:
                        self.lsn = int(re.findall(r"LSN (\d+)", str(error))[-1])
                    self._unverified_lsns -= {min_lsn}
            raise

    def execute_schema_command(self, name: bytes, arguments: Sequence[bytes]) -> int:
        return self.observe_commit(self.committer.execute_schema_command(name, arguments))

    def execute_commits(self, name: bytes, commits: Sequence[Commit]) -> list[int | WaybillError]:
        results = self.committer.execute_commits(name, commits)
        if lsns := [result for result in results if isinstance(result, int)]:
            self.observe_commit(max(lsns))
        return results

    def execute_commit(self, name: bytes, commit_id: Key | None, arguments: Sequence[bytes]) -> int:
        """Sends the command `name` under `commit_id`, or a new id, until its outcome is certain."""
        [result] = self.execute_commits(name, [(commit_id, arguments)])
        if isinstance(result, WaybillError):
            raise result
        return result
