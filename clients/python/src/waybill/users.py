"""Named users and their grants."""

from __future__ import annotations

import math
import time
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Any, Literal

from waybill.errors import ServerError
from waybill.feed import UNIX_EPOCH
from waybill.session import Session
from waybill.table import Key, Table, encode_key

Right = Literal["READ", "INSERT", "WRITE", "MANAGE"]
"""`WRITE` includes `INSERT`, and `MANAGE` includes both. None includes `READ`."""


@dataclass(frozen=True)
class Grant:
    """A right on some rows."""

    right: Right
    table: str | None
    """`None` stands for all tables."""
    prefix: bytes | None
    """The start of the keys, or `None` for all."""


@dataclass(frozen=True)
class User:
    """A user, as the primary has it."""

    name: str
    grants: tuple[Grant, ...]
    grace_end_times: tuple[datetime, ...]
    """The end of the grace period of each earlier secret."""


def encode_grant(
    user: str, right: Right, table: Table[Any] | str | None, prefix: Key | None
) -> list[bytes]:
    arguments = [user.encode(), right.encode()]
    if table is not None:
        arguments.append(table.encode() if isinstance(table, str) else table.encoded_name)
    if prefix is not None:
        if table is None:
            raise ValueError(f"prefix {prefix!r} needs a table")
        arguments += (b"PREFIX", encode_key(prefix))
    return arguments


def request_secret(session: Session, user: str, grace_period: timedelta | None) -> str:
    """Creates the user unless `grace_period` is given.

    No node can repeat a secret, so one whose reply is lost is replaced.
    """
    deadline = time.monotonic() + session.router.monitor.options.retry_timeout
    while True:
        name, arguments = b"USER.CREATE", [user.encode()]
        if grace_period is not None:
            name = b"USER.ROTATE"
            arguments += (b"GRACE", b"%dms" % math.ceil(grace_period / timedelta(milliseconds=1)))
        try:
            secret: Any = session.committer.execute_schema_command(name, arguments)
        except ServerError as error:
            if error.commit_lsn is None or time.monotonic() >= deadline:
                raise
            grace_period = grace_period or timedelta()
        else:
            return str(secret.decode())


def list_users(session: Session) -> list[User]:
    # A follower would answer too.
    session.router.confirm_primary()
    _, users = session.execute_on_primary([b"USER.LIST"])
    return [
        User(
            name.decode(),
            tuple(
                Grant(right.decode(), table and table.decode(), prefix)
                for right, table, prefix in grants
            ),
            tuple(UNIX_EPOCH + timedelta(microseconds=time_us) for time_us in end_times),
        )
        for name, grants, end_times in users
    ]
