"""Counts the scans of the parcels on standard input, once each, across failovers. Uses redis-py.

Usage: echo SP1 | python sentinel.py HOST:PORT...
"""

import sys
import time
from typing import Any
from uuid import uuid4

from redis import Redis, RedisError, ResponseError
from redis.sentinel import Sentinel

TRANSIENT_CODES = ("UNKNOWN", "TRYAGAIN")


def execute_with_resend(node: Redis, *command: str | int) -> Any:
    """Sends the same command until it is answered. The id of a commit makes that safe."""
    deadline = time.monotonic() + 30
    while True:
        try:
            return node.execute_command(*command)  # type: ignore[no-untyped-call]
        except RedisError as error:
            # READONLY and LOADING arrive as connection errors.
            is_final = isinstance(error, ResponseError) and error.status_code not in TRANSIENT_CODES
            if is_final or time.monotonic() > deadline:
                raise
        time.sleep(0.02)


addresses = [(host, int(port)) for host, port in (text.rsplit(":", 1) for text in sys.argv[1:])]
sentinel: Any = Sentinel(addresses, socket_timeout=2, decode_responses=True, protocol=3)
primary, follower = sentinel.master_for("waybill"), sentinel.slave_for("waybill")

execute_with_resend(primary, "TABLE.CREATE", "scans", "count", "INT")
for key in map(str.strip, sys.stdin):
    lsn = execute_with_resend(primary, "COMMIT", uuid4().hex, "INCR", "scans", key, "count", 1)
    _, [(_, _, columns)] = execute_with_resend(follower, "READ", "MINLSN", lsn, "GET", "scans", key)
    print(key, columns["count"], flush=True)
