"""As `sentinel.py`, with the asyncio client of redis-py.

Usage: echo SP1 | python sentinel_asyncio.py HOST:PORT...
A secured cluster needs WAYBILL_TLS_CA, the path of its CA certificate, and WAYBILL_PASSWORD.
"""

import asyncio
import os
import sys
import time
from typing import Any
from uuid import uuid4

from redis import RedisError, ResponseError
from redis.asyncio import Redis, Sentinel

TRANSIENT_CODES = ("UNKNOWN", "TRYAGAIN")


async def execute_with_resend(node: Redis, *command: str | int) -> Any:
    """Sends the same command until it is answered. The id of a commit makes that safe."""
    deadline = time.monotonic() + 30
    while True:
        try:
            return await node.execute_command(*command)  # type: ignore[no-untyped-call]
        except RedisError as error:
            is_final = isinstance(error, ResponseError) and error.status_code not in TRANSIENT_CODES
            if is_final or time.monotonic() > deadline:
                raise
        await asyncio.sleep(0.02)


async def count_scans(addresses: list[tuple[str, int]]) -> None:
    settings: dict[str, Any] = {"socket_timeout": 2, "password": os.environ.get("WAYBILL_PASSWORD")}
    if ca_path := os.environ.get("WAYBILL_TLS_CA"):
        settings |= {"ssl": True, "ssl_ca_certs": ca_path}
    # With sentinel_kwargs, Sentinel connections inherit no setting, not even socket_timeout.
    sentinel: Any = Sentinel(
        addresses, sentinel_kwargs=settings, decode_responses=True, protocol=3, **settings
    )
    async with sentinel.master_for("waybill") as primary, sentinel.slave_for("waybill") as follower:
        await execute_with_resend(primary, "TABLE.CREATE", "scans", "count", "INT")
        while key := (await asyncio.to_thread(sys.stdin.readline)).strip():
            commit = ("COMMIT", uuid4().hex, "INCR", "scans", key, "count", 1)
            lsn = await execute_with_resend(primary, *commit)
            reply = await execute_with_resend(follower, "READ", "MINLSN", lsn, "GET", "scans", key)
            _, [(_, _, columns)] = reply
            print(key, columns["count"], flush=True)


pairs = (text.rsplit(":", 1) for text in sys.argv[1:])
asyncio.run(count_scans([(host, int(port)) for host, port in pairs]))
