#!/usr/bin/env python3
"""Runs the ledger load with 300 users, while one more user floods the nodes.

usage: SECURE=1 FLOOD=KIND GENERATOR=benchmarks/flood-ledger.py benchmarks/ledger-load.sh ...
  FLOOD  commits      200 connections that each pipeline 4-row commits without a limit
         large        8 connections that each pipeline commits of 10,000 rows
         imports      16 imports
         reads        on each node, 100 connections that each pipeline scans of 100 rows
         counts       on each node, 20 connections that each pipeline counts of 200,000 rows
         feed         on each node, 50 connections that each read the feed from its start
         connections  as many connections as the primary accepts, each with one commit in flight
         reconnects   64 loops that each open a connection to any node for one read

The flood begins 2 s into the measurement. The verdict is that of the other users.
"""

import asyncio
import itertools
import multiprocessing
import os
import resource
import subprocess
import sys
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any

from node_counters import create_tls_context, encode_command

PROCESS_COUNT = 2
READ_ROW_COUNT = 200_000
MAX_CONNECTION_COUNT = 12_000
KEY_MARKER = "@" * 12
ADDRESSES = os.environ["NODE_ADDRESSES"].split()
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]

key_numbers = itertools.count()


def format_puts(row_count: int) -> str:
    """`KEY_MARKER` is replaced for each write, so that the rows are new."""
    return " ".join(
        f"PUT flood {os.urandom(2).hex()}{KEY_MARKER} 1 text {os.urandom(40).hex()}"
        for _ in range(row_count)
    )


def replace_keys(requests: bytes) -> bytes:
    return requests.replace(KEY_MARKER.encode(), b"%012d" % next(key_numbers))


class Flood:
    def __init__(self, secret: str) -> None:
        self.secret = secret
        self.tls_context = create_tls_context()
        self.start_event = multiprocessing.Event()
        self.request_count = multiprocessing.Value("q", 0)

    async def connect(self, address: str) -> Connection:
        host, port = address.rsplit(":", 1)
        connection = await asyncio.open_connection(host, int(port), ssl=self.tls_context)
        await self.execute(connection, encode_command(f"AUTH {self.secret}"))
        return connection

    async def execute(self, connection: Connection, request: bytes) -> bytes:
        """Returns the first line of the reply."""
        connection[1].write(request)
        line = await connection[0].readline()
        if line[:1] in b"-":
            connection[1].close()
            raise ConnectionError(line)
        return line

    async def send_forever(self, address: str, commands: list[str], reply_marker: bytes) -> None:
        """Counts each `reply_marker` in the replies as one request."""
        reader, writer = await self.connect(address)
        requests = b"".join(map(encode_command, commands))

        async def discard_replies() -> None:
            while replies := await reader.read(1 << 20):
                self.request_count.value += replies.count(reply_marker)

        task = asyncio.create_task(discard_replies())
        while not task.done():
            writer.write(replace_keys(requests))
            await writer.drain()
            await asyncio.sleep(0)

    async def import_forever(self) -> None:
        connection = await self.connect(ADDRESSES[0])
        import_id = int((await self.execute(connection, encode_command("IMPORT.BEGIN")))[1:])
        part = encode_command(f"IMPORT.PART {import_id} 00000000 {format_puts(8000)}")
        for index in itertools.count():
            request = replace_keys(part.replace(b"\n00000000\r", b"\n%08d\r" % index, 1))
            await self.execute(connection, request)
            self.request_count.value += 1

    async def hoard_connections(self) -> None:
        request = encode_command(f"COMMIT - {format_puts(4)}")

        async def commit_forever(connection: Connection) -> None:
            while await self.execute(connection, replace_keys(request)):
                await asyncio.sleep(1)

        tasks = []
        while len(tasks) < MAX_CONNECTION_COUNT:
            with suppress(OSError):
                tasks.append(asyncio.create_task(commit_forever(await self.connect(ADDRESSES[0]))))
                self.request_count.value += 1

    async def reconnect_forever(self) -> None:
        for address in itertools.cycle(ADDRESSES):
            connection = await self.connect(address)
            await self.execute(connection, encode_command("READ GET flood 0"))
            connection[1].transport.abort()
            self.request_count.value += 1

    def list_tasks(self, kind: str) -> list[Callable[[], Coroutine[Any, Any, None]]]:
        def pipeline(addresses: list[str], commands: list[str], marker: bytes) -> list[Any]:
            return [
                lambda node=node: self.send_forever(node, commands, marker) for node in addresses
            ]

        def commit(connection_count: int, commit_count: int, row_count: int) -> list[Any]:
            commands = [f"COMMIT - {format_puts(row_count)}" for _ in range(commit_count)]
            return pipeline(ADDRESSES[:1] * connection_count, commands, b":")

        scans = [f"READ SCAN flood FROM r{index:03} LIMIT 100" for index in range(200)]
        counts = ["READ FIND flood PREFIX r WHERE text NE x COUNT"] * 200
        return {
            "commits": commit(200, 400, 4),
            "large": commit(8, 1, 10_000),
            "imports": [self.import_forever] * 16,
            "reads": pipeline(ADDRESSES * 100, scans, b"*100\r"),
            "counts": pipeline(ADDRESSES * 20, counts, b"*1\r"),
            "feed": pipeline(ADDRESSES * 50, ["FEED.READ 0 TABLE flood"] * 200, b"*2\r\n$"),
            "connections": [self.hoard_connections] * 8,
            "reconnects": [self.reconnect_forever] * 64,
        }[kind]

    def run_process(self, index: int) -> None:
        tasks = self.list_tasks(os.environ["FLOOD"])[index::PROCESS_COUNT]

        async def run_tasks() -> None:
            await asyncio.gather(*(task() for task in tasks))

        self.start_event.wait()
        time.sleep(2)
        asyncio.run(run_tasks())

    async def create_table(self) -> None:
        connection = await self.connect(ADDRESSES[0])
        await self.execute(connection, encode_command("TABLE.CREATE flood text TEXT"))
        for start in range(0, READ_ROW_COUNT, 10_000):
            puts = (
                f"PUT flood r{index:06} 1 text {index}" for index in range(start, start + 10_000)
            )
            await self.execute(connection, encode_command(f"COMMIT - {' '.join(puts)}"))


def run_user_command(arguments: str) -> str:
    command = [os.environ["WAYBILL"], "user", *arguments.split()]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def main() -> int:
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    flood = Flood(run_user_command("create flood"))
    for right in ("read", "manage"):
        run_user_command(f"grant flood {right} flood")
    asyncio.run(flood.create_table())
    for index in range(PROCESS_COUNT):
        multiprocessing.Process(target=flood.run_process, args=[index], daemon=True).start()
    command = [str(Path(__file__).with_name("measure-costs.py")), "--users=300", *sys.argv[1:]]
    generator = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    assert generator.stderr
    start_time = time.monotonic()
    for line in generator.stderr:
        print(line, end="", file=sys.stderr, flush=True)
        if line.startswith("measuring"):
            flood.start_event.set()
            start_time = time.monotonic() + 2
    count = flood.request_count.get_obj().value
    print(f" flood: {count}, {count / (time.monotonic() - start_time):.0f}/s")
    return generator.wait()


if __name__ == "__main__":
    sys.exit(main())
