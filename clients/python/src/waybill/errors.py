"""Exceptions. A failed commit was not applied unless it raises `OutcomeUnknownError`."""

import re


class WaybillError(Exception):
    """The base class of the client's exceptions."""

    is_transient = False
    """Whether the same request may succeed later or on another node."""
    is_ambiguous = False
    """Whether the request may have taken effect despite this error."""


class ServerError(WaybillError):
    """An error reply. `code` is its first word, such as `ERR` or `DIVERGED`."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.code = message.partition(" ")[0]
        self.is_transient = self.code in {"READONLY", "LOADING", "TRYAGAIN", "UNKNOWN"}
        self.is_ambiguous = self.code == "UNKNOWN"

    @property
    def operation_index(self) -> int | None:
        """The index of the operation that caused the rejection of a commit."""
        match = re.match(r"\S+ operation=(\d+)", str(self))
        return int(match[1]) if match else None

    @property
    def commit_lsn(self) -> int | None:
        """The LSN at which the id of a `COMMITTED` reply has committed with other operations."""
        match = re.match(r"COMMITTED lsn=(\d+)", str(self))
        return int(match[1]) if match else None

    @property
    def primary_address(self) -> str | None:
        """The address that a `READONLY` reply names."""
        match = re.match(r"READONLY .*primary=(\S+)$", str(self))
        return match[1] if match else None

    @property
    def schema_version(self) -> int | None:
        """The schema version that the id of a refused schema command must name."""
        match = re.fullmatch(r"CONFLICT VERSION .* has schema_version=(\d+)", str(self))
        return int(match[1]) if match else None

    @property
    def is_reply_too_large(self) -> bool:
        """Whether the reply exceeds the size limit or the node's free memory."""
        return bool(re.search("the reply exceeds|no memory for another large reply", str(self)))

    @property
    def is_discarded_lsn(self) -> bool:
        """Whether the request named a discarded LSN. A halted node sends `DIVERGED` too."""
        return bool(re.match(r"DIVERGED LSN \d+ was discarded", str(self)))


class ConflictError(ServerError):
    """The condition of an `insert`, `update`, `check_version` or `require` failed."""


class ConnectError(WaybillError):
    """No connection could be opened, so the request was not sent."""

    is_transient = True


class IneligibleNodeError(ConnectError):
    """The node has another database or an earlier term, or is halted, isolated or not primary."""


class DisconnectedError(WaybillError):
    """The connection failed or timed out. The node may have executed the request."""

    is_transient = True
    is_ambiguous = True


class OutcomeUnknownError(WaybillError):
    """A commit may have been applied, by this call or by an earlier one with the same id.

    Commit the transaction again with `commit_id`, or pass that to `Client.resolve_commit`. If the
    cause has the code `EXPIRED`, the primary may have forgotten the id, and only the data can tell.
    """

    is_ambiguous = True

    def __init__(self, commit_id: bytes) -> None:
        super().__init__(commit_id)
        self.commit_id = commit_id

    def __str__(self) -> str:
        return f"the outcome of commit {self.commit_id!r} is unknown: {self.__cause__}"


class PipelineError(WaybillError):
    """Some commits of `Client.commit_many` have failed. `results` has each one's LSN or error."""

    def __init__(self, results: list[int | WaybillError]) -> None:
        super().__init__(results)
        self.results = results

    def __str__(self) -> str:
        errors = [item for item in enumerate(self.results) if isinstance(item[1], WaybillError)]
        index, error = errors[0]
        return f"{len(errors)} of {len(self.results)} commits failed; at index {index}: {error}"


class ColumnTypeError(WaybillError):
    """A stored value lacks the type of its dataclass field, or that has no column."""
