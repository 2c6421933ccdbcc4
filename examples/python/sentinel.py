"""Counts the scans of the parcels on standard input, once each, across failovers. Uses redis-py.

Usage: echo SP1 | python sentinel.py HOST:PORT...
A secured cluster needs WAYBILL_TLS_CA, the path of its CA certificate, and WAYBILL_PASSWORD.
"""

import os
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
settings: dict[str, Any] = {"socket_timeout": 2, "password": os.environ.get("WAYBILL_PASSWORD")}
if ca_path := os.environ.get("WAYBILL_TLS_CA"):
    settings |= {"ssl": True, "ssl_ca_certs": ca_path}
# With sentinel_kwargs, Sentinel connections inherit no setting, not even socket_timeout.
sentinel: Any = Sentinel(
    addresses, sentinel_kwargs=settings, decode_responses=True, protocol=3, **settings
)
primary, follower = sentinel.master_for("waybill"), sentinel.slave_for("waybill")

execute_with_resend(primary, "TABLE.CREATE", "scans", "count", "INT")
for key in map(str.strip, sys.stdin):
    lsn = execute_with_resend(primary, "COMMIT", uuid4().hex, "INCR", "scans", key, "count", 1)
    _, [(_, _, columns)] = execute_with_resend(follower, "READ", "MINLSN", lsn, "GET", "scans", key)
    print(key, columns["count"], flush=True)
