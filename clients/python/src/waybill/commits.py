"""Exactly-once commits.

The primary forgets a commit id after its retention. So each attempt names, with `AFTER`, an LSN
from before the first one. If the primary has forgotten any id since that LSN, it answers `EXPIRED`
instead of applying the commit again or reporting it as absent.
"""

from __future__ import annotations

import secrets
import threading
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from waybill.connection import encode_command
from waybill.errors import OutcomeUnknownError, ServerError, WaybillError
from waybill.router import Outcome, Router
from waybill.table import Key, encode_key

LSN_MARKER = b"@lsn"
"""Separates the random part of a generated id from its LSN. The Rust client uses the same."""
MAX_UNSETTLED_IDS = 1 << 16

Commit = tuple[Key | None, Sequence[bytes]]
"""A commit id, or `None` for a generated one, and the arguments that follow it."""


class _Identity(NamedTuple):
    commit_id: bytes
    after_lsn: int
    is_first_call: bool
    """Whether no earlier call with this id has had an unknown outcome."""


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


class Committer:
    """Sends commits for all sessions of a client."""

    def __init__(self, router: Router) -> None:
        self._router = router
        # For each id of the caller whose outcome is unknown, an LSN from before its first attempt.
        self._unsettled_ids: dict[bytes, int] = {}
        self._lock = threading.Lock()

    def create_commit_id(self) -> bytes:
        return _generate_commit_id(self._router.get_recent_primary_lsn())

    def execute_commits(self, name: bytes, commits: Sequence[Commit]) -> list[int | WaybillError]:
        """Pipelines the command `name` for each commit, and returns its LSN or its error."""
        commit_ids = [None if key is None else encode_key(key) for key, _ in commits]
        check_commit_ids(commit_ids)
        try:
            recent_lsn = self._router.get_recent_primary_lsn()
        except WaybillError as error:
            return [error] * len(commits)
        identities = [self._identify_commit(commit_id, recent_lsn) for commit_id in commit_ids]
        requests = [
            encode_command((name, commit_id, b"AFTER", b"%d" % after_lsn, *arguments))
            for (commit_id, after_lsn, _), (_, arguments) in zip(identities, commits, strict=True)
        ]
        outcomes = self._router.execute_all_on_primary(requests)
        results = list(map(self._settle_outcome, identities, outcomes))
        if lsns := [result for result in results if isinstance(result, int)]:
            self._router.record_commit(max(lsns))
        return results

    def resolve_commit(self, commit_id: bytes) -> int | None:
        after_lsn = _parse_embedded_lsn(commit_id) or self._unsettled_ids.get(commit_id, 0)
        try:
            return self._resolve_after(commit_id, after_lsn)
        except WaybillError as error:
            if _has_code(error, "EXPIRED"):
                raise OutcomeUnknownError(commit_id) from error
            raise

    def _identify_commit(self, commit_id: bytes | None, recent_lsn: int) -> _Identity:
        if commit_id is None:
            return _Identity(_generate_commit_id(recent_lsn), recent_lsn, True)
        if (after_lsn := _parse_embedded_lsn(commit_id)) is not None:
            return _Identity(commit_id, after_lsn, True)
        # The entry is made first, so that it remains if the call is interrupted.
        with self._lock:
            if (after_lsn := self._unsettled_ids.get(commit_id)) is not None:
                return _Identity(commit_id, after_lsn, False)
            if len(self._unsettled_ids) >= MAX_UNSETTLED_IDS:
                del self._unsettled_ids[next(iter(self._unsettled_ids))]
            self._unsettled_ids[commit_id] = recent_lsn
        return _Identity(commit_id, recent_lsn, True)

    def _settle_outcome(self, identity: _Identity, outcome: Outcome) -> int | WaybillError:
        result: int | WaybillError = outcome.reply
        if isinstance(result, WaybillError):
            result = self._settle_error(identity, outcome, result)
        # A rejection says nothing about an earlier call.
        is_settled = isinstance(result, int) or (identity.is_first_call and not result.is_ambiguous)
        if is_settled and self._unsettled_ids:
            with self._lock:
                self._unsettled_ids.pop(identity.commit_id, None)
        return result

    def _settle_error(
        self, identity: _Identity, outcome: Outcome, error: WaybillError
    ) -> int | WaybillError:
        is_expired = _has_code(error, "EXPIRED")
        if not outcome.is_ambiguous and not is_expired:
            return error
        if not error.is_transient and not is_expired:
            # An earlier attempt may still be in transit, and could commit after this rejection.
            with suppress(WaybillError):
                if self._resolve_after(identity.commit_id, identity.after_lsn) is None:
                    return error
                # Only a resend shows whether the id has committed with these operations.
                resend = self._router.execute_all_on_primary([outcome.request])[0]
                reply: int | WaybillError = resend.reply
                if isinstance(reply, int) or _has_code(reply, "ERR"):
                    return reply
        unknown = OutcomeUnknownError(identity.commit_id)
        unknown.__cause__ = error
        return unknown

    def _resolve_after(self, commit_id: bytes, after_lsn: int) -> int | None:
        request = encode_command([b"COMMIT.RESOLVE", commit_id, b"AFTER", b"%d" % after_lsn])
        lsn: int | None = self._router.execute_on_primary(request)
        return lsn
