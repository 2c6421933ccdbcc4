"""Exactly-once commits and monotonic reads on top of the router."""

import secrets
import threading
from typing import Any

from waybill.connection import Command, Node
from waybill.errors import OutcomeUnknownError, ServerError, WaybillError
from waybill.router import Router, Target
from waybill.table import Key, encode_integer, encode_key


class Session:
    """Tracks the highest LSN seen, which every later read must reflect."""

    def __init__(self, router: Router) -> None:
        self.router = router
        self.lsn = 0
        self._lock = threading.Lock()

    def observe_lsn(self, lsn: int) -> int:
        with self._lock:
            self.lsn = max(self.lsn, lsn)
        return lsn

    def execute_on_primary(self, command: Command) -> Any:
        """Sends `command`, which is resent after a failure and so must be idempotent."""
        return self.router.execute(Target.PRIMARY, command)[0]

    def execute_read(self, name: bytes, arguments: Command) -> tuple[Any, Node]:
        """Sends the command `name`, whose reply starts with an LSN, with the session's `MINLSN`."""
        min_lsn = self.lsn
        command = [name, b"MINLSN", encode_integer(min_lsn), *arguments]
        try:
            reply, node = self.router.execute(Target.READER, command)
        except ServerError as error:
            with self._lock:
                # The session may already have seen an LSN of the new history.
                if error.code == "DIVERGED" and self.lsn == min_lsn:
                    self.lsn = 0
            raise
        self.observe_lsn(reply[0])
        return reply, node

    def execute_commit(self, name: bytes, commit_id: Key | None, arguments: Command) -> int:
        """Sends the command `name` under `commit_id`, or a new id, until its outcome is certain."""
        commit_id = encode_key(secrets.token_hex(16) if commit_id is None else commit_id)
        if commit_id == b"-":
            raise ValueError("the commit id - disables deduplication, which makes a resend unsafe")
        command = [name, commit_id, *arguments]
        try:
            return self.observe_lsn(self.execute_on_primary(command))
        except WaybillError as error:
            if not error.is_ambiguous:
                raise
            if error.is_transient:
                raise OutcomeUnknownError(commit_id) from error
            rejection = error

        # An earlier attempt may still be in transit, and could commit after this rejection.
        lsn = None
        try:
            lsn = self.resolve_commit(commit_id)
            if lsn is not None:
                # Only a resend shows whether the id has committed with these operations.
                return self.observe_lsn(self.execute_on_primary(command))
        except WaybillError as error:
            if lsn is None or not isinstance(error, ServerError) or error.code != "ERR":
                raise OutcomeUnknownError(commit_id) from error
            rejection = error
        rejection.is_ambiguous = False
        raise rejection

    def resolve_commit(self, commit_id: Key) -> int | None:
        lsn = self.execute_on_primary([b"COMMIT.RESOLVE", encode_key(commit_id)])
        return None if lsn is None else self.observe_lsn(lsn)
