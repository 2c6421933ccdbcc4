"""Lists indexes, and waits for their builds."""

from __future__ import annotations

import time
from dataclasses import dataclass
from typing import Any, Literal

from waybill.errors import ServerError
from waybill.session import Session
from waybill.table import Table

MIN_POLL_INTERVAL_S = 0.002
MAX_POLL_INTERVAL_S = 0.25
POLL_INTERVAL_DIVISOR = 32
"""The wait for a build exceeds it by at most this fraction, within the bounds above."""


@dataclass(frozen=True)
class Index:
    """An index, as the primary has it."""

    table: str
    name: str
    columns: tuple[str, ...]
    is_unique: bool
    state: Literal["waiting", "building", "ready", "failed"]
    built_row_count: int
    """The number of rows that the build has passed."""
    error: str | None
    """Why the build has failed."""


def list_indexes(session: Session, table: Table[Any] | None) -> list[Index]:
    command = [b"INDEX.LIST"] if table is None else [b"INDEX.LIST", table.encoded_name]
    # A follower would answer too.
    session.router.confirm_primary()
    lsn, indexes = session.execute_on_primary(command)
    session.observe_lsn(lsn)
    return [
        Index(
            table=fields[b"table"].decode(),
            name=fields[b"index"].decode(),
            columns=tuple(column.decode() for column in fields[b"columns"]),
            is_unique=fields[b"unique"] == 1,
            state=fields[b"state"].decode(),
            built_row_count=fields[b"built_rows"],
            error=fields[b"error"].decode() if b"error" in fields else None,
        )
        for fields in indexes
    ]


def wait_for_index(session: Session, table: Table[Any], name: str) -> None:
    """Returns once the index is ready. Raises `ServerError` if it fails or is dropped."""
    start_time = time.monotonic()
    while True:
        index = next((index for index in list_indexes(session, table) if index.name == name), None)
        if index is None or index.state == "failed":
            reason = f"has failed: {index.error}" if index else "was dropped during its build"
            raise ServerError(f"ERR index {name} of table {table.name} {reason}")
        if index.state == "ready":
            return
        interval = (time.monotonic() - start_time) / POLL_INTERVAL_DIVISOR
        time.sleep(min(max(interval, MIN_POLL_INTERVAL_S), MAX_POLL_INTERVAL_S))
