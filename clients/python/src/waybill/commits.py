"""Exactly-once commits.

The primary forgets a commit id after its retention. So each attempt names, with `AFTER`, an LSN
from before the first one. If the primary has forgotten any id since that LSN, it answers `EXPIRED`
instead of applying the commit again or reporting it as absent.

A caller's id may have been sent before, also by another process. So only the primary, which looks
the id up first, can show that such a commit was not applied.
"""

from __future__ import annotations

import math
import secrets
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from waybill.connection import encode_command
from waybill.errors import (
    ConflictError,
    OutcomeUnknownError,
    ServerError,
    WaybillError,
)
from waybill.process_local import ProcessLocal
from waybill.router import Outcome, Router
from waybill.table import Key, encode_key

LSN_MARKER = b"@lsn"
"""Separates the random part of a generated id from its LSN. The Rust client uses the same."""
MAX_UNSETTLED_IDS = 1 << 16

Commit = tuple[Key | None, Sequence[bytes]]
"""A commit id, or `None` for a generated one, and the arguments that follow it."""


@dataclass(slots=True)
class _Identity:
    commit_id: bytes
    after_lsn: int
    is_from_caller: bool = True
    is_repeated: bool = False
    """Whether an attempt of another call with this id may still be in transit."""


class ReturningLsn(int):
    """The LSN of a commit with `RETURN`."""

    texts: list[bytes | None]


def _convert_reply(reply: Any) -> Any:
    if not isinstance(reply, list):
        return reply
    lsn = ReturningLsn(reply[0])
    lsn.texts = reply[1:]
    return lsn


def check_commit_ids(commit_ids: Sequence[bytes | None]) -> None:
    if b"-" in commit_ids:
        raise ValueError("the commit id - disables deduplication, which makes a resend unsafe")


def _parse_embedded_lsn(commit_id: bytes) -> int | None:
    _, marker, lsn = commit_id.rpartition(LSN_MARKER)
    return int(lsn) if marker and lsn.isdigit() else None


def _generate_commit_id(lsn: int) -> bytes:
    return b"%b%b%d" % (secrets.token_hex(12).encode(), LSN_MARKER, lsn)


def _has_code(error: WaybillError, code: str) -> bool:
    return isinstance(error, ServerError) and error.code == code


def _encode_resolve(commit_id: bytes, after_lsn: int) -> bytes:
    return encode_command([b"COMMIT.RESOLVE", commit_id, b"AFTER", b"%d" % after_lsn])


def _create_unknown_error(commit_id: bytes, cause: WaybillError) -> OutcomeUnknownError:
    error = OutcomeUnknownError(commit_id)
    error.__cause__ = cause
    return error


def create_unsent_error(commit_id: bytes | None, cause: WaybillError) -> WaybillError:
    """Returns the result of a commit that this call has not sent because of `cause`."""
    return cause if commit_id is None else _create_unknown_error(commit_id, cause)


class Committer:
    """Sends commits for all sessions of a client."""

    def __init__(self, router: Router) -> None:
        self._router = router
        # The ids of the caller whose outcome is unknown.
        self._unsettled_ids: dict[bytes, _Identity] = {}
        self._lock = ProcessLocal(threading.Lock)

    def create_commit_id(self) -> bytes:
        return _generate_commit_id(self._router.get_recent_primary_lsn())

    def execute_commits(self, name: bytes, commits: Sequence[Commit]) -> list[int | WaybillError]:
        """Pipelines the command `name` for each commit, and returns its LSN or its error."""
        commit_ids = [None if key is None else encode_key(key) for key, _ in commits]
        check_commit_ids(commit_ids)
        try:
            recent_lsn = self._router.get_recent_primary_lsn()
        except WaybillError as error:
            return [create_unsent_error(commit_id, error) for commit_id in commit_ids]
        identities = [self._identify_commit(commit_id, recent_lsn) for commit_id in commit_ids]
        requests = [
            encode_command((name, item.commit_id, b"AFTER", b"%d" % item.after_lsn, *arguments))
            for item, (_, arguments) in zip(identities, commits, strict=True)
        ]
        outcomes = self._router.execute_all_on_primary(requests)
        pairs = list(zip(identities, outcomes, strict=True))
        self._settle_errors([pair for pair in pairs if isinstance(pair[1].reply, WaybillError)])
        for identity, outcome in pairs:
            outcome.reply = _convert_reply(outcome.reply)
            if identity.is_from_caller and not isinstance(outcome.reply, OutcomeUnknownError):
                self._remove_settled_id(identity, outcome)
        results = [outcome.reply for outcome in outcomes]
        if lsns := [result for result in results if isinstance(result, int)]:
            self._router.record_commit(max(lsns))
        return results

    def execute_schema_command(self, name: bytes, arguments: Sequence[bytes]) -> int:
        """Sends the schema command `name` until its `VERSION` is current.

        An attempt that outlives this call then cannot undo a later schema command of any client.
        """
        version = self._router.get_recent_primary_lsn()
        deadline = math.inf
        while True:
            commit = (None, (b"VERSION", b"%d" % version, *arguments))
            [result] = self.execute_commits(name, [commit])
            if not isinstance(result, WaybillError):
                return result
            current_version = result.schema_version if isinstance(result, ConflictError) else None
            if current_version is None or time.monotonic() >= deadline:
                raise result
            version = current_version
            deadline = min(deadline, time.monotonic() + self._router.monitor.options.retry_timeout)

    def resolve_commit(self, commit_id: bytes) -> int | None:
        identity = self._unsettled_ids.get(commit_id)
        after_lsn = identity.after_lsn if identity else _parse_embedded_lsn(commit_id) or 0
        try:
            lsn: int | None = self._router.execute_on_primary(_encode_resolve(commit_id, after_lsn))
        except WaybillError as error:
            if _has_code(error, "EXPIRED"):
                raise OutcomeUnknownError(commit_id) from error
            raise
        return lsn

    def _identify_commit(self, commit_id: bytes | None, recent_lsn: int) -> _Identity:
        if commit_id is None:
            return _Identity(_generate_commit_id(recent_lsn), recent_lsn, is_from_caller=False)
        if (after_lsn := _parse_embedded_lsn(commit_id)) is not None:
            # Any process may have sent it, whichever has created it.
            return _Identity(commit_id, after_lsn, is_repeated=True)
        # The entry is made first, so that it remains if the call is interrupted.
        with self._lock.get_value():
            if identity := self._unsettled_ids.get(commit_id):
                identity.is_repeated = True
                return identity
            identity = _Identity(commit_id, recent_lsn)
            if len(self._unsettled_ids) >= MAX_UNSETTLED_IDS:
                del self._unsettled_ids[next(iter(self._unsettled_ids))]
            self._unsettled_ids[commit_id] = identity
        return identity

    def _remove_settled_id(self, identity: _Identity, outcome: Outcome) -> None:
        is_logged = isinstance(outcome.reply, int) or outcome.is_ambiguous
        with self._lock.get_value():
            if not is_logged and identity.is_repeated:
                # Another call with this id has begun since the rejection.
                return
            self._unsettled_ids.pop(identity.commit_id, None)

    def _settle_errors(self, failures: Sequence[tuple[_Identity, Outcome]]) -> None:
        """Replaces the reply of each outcome, unless it shows that the id has not committed."""
        rejections = []
        for identity, outcome in failures:
            error = outcome.reply
            outcome.is_ambiguous |= identity.is_repeated
            if _has_code(error, "COMMITTED"):
                continue
            # The primary checks the grants for an operation after it has looked the id up.
            lacks_grant = str(error).startswith("NOPERM operation=")
            if _has_code(error, "CONFLICT") or _has_code(error, "ERR") or lacks_grant:
                if outcome.is_ambiguous:
                    rejections.append((identity, outcome))
            elif outcome.is_ambiguous or identity.is_from_caller or _has_code(error, "EXPIRED"):
                outcome.reply = _create_unknown_error(identity.commit_id, error)
        if rejections:
            self._resolve_rejections(rejections)

    def _resolve_rejections(self, rejections: Sequence[tuple[_Identity, Outcome]]) -> None:
        """An earlier attempt may still be in transit, and could commit after the rejection."""
        requests = [_encode_resolve(item.commit_id, item.after_lsn) for item, _ in rejections]
        resolutions = self._router.execute_all_on_primary(requests)
        committed = []
        for (identity, outcome), resolution in zip(rejections, resolutions, strict=True):
            if isinstance(resolution.reply, WaybillError):
                outcome.reply = _create_unknown_error(identity.commit_id, resolution.reply)
            elif resolution.reply is not None:
                committed.append((identity, outcome))
        if not committed:
            return
        # Only a resend shows whether the id has committed with these operations.
        resends = self._router.execute_all_on_primary([item.request for _, item in committed])
        for (identity, outcome), resend in zip(committed, resends, strict=True):
            outcome.reply = resend.reply
            if isinstance(resend.reply, WaybillError) and not _has_code(resend.reply, "COMMITTED"):
                outcome.reply = _create_unknown_error(identity.commit_id, resend.reply)
