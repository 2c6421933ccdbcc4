#!/usr/bin/env python3
"""Measures a continuous backup whose S3 bucket holds a long history.

The bucket is a mock in this process, which answers each listing after 100 ms. Beside the real
objects, it lists one old log object per second and one old checkpoint per hour, without contents.
"""

import argparse
import bisect
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from email.utils import formatdate
from heapq import merge
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit

from local_nodes import WAYBILL, Node, print_result, read_process_counters, run_tool, wait_until

PAGE_KEY_COUNT = 1000
OLD_OBJECT_BYTES = 16 << 20


class Bucket:
    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}
        self.history_s, self.end_time_s, self.listed_count = 0, int(time.time()), 0

    def format_old_key(self, prefix: str, second: int) -> str:
        lsn, time_us = second + 1, (self.end_time_s - self.history_s + second) * 10**6
        if prefix == "log/":
            numbers = f"{lsn}-{second}-1-{time_us}-{time_us}-0-{OLD_OBJECT_BYTES}"
        else:
            numbers = f"{lsn}-{lsn}-{time_us}"
        return f"{prefix}{lsn:016}-{numbers}-0-{lsn}"

    def list_objects(self, prefix: str, after: str) -> Iterator[tuple[str, int]]:
        step = {"log/": 1, "checkpoints/": 3600}.get(prefix)
        seconds = range(0, self.history_s, step) if step else range(0)
        index = bisect.bisect(seconds, after, key=lambda it: self.format_old_key(prefix, it))
        old = ((self.format_old_key(prefix, it), OLD_OBJECT_BYTES) for it in seconds[index:])
        real = [(key, len(body)) for key, body in self.objects.copy().items() if key > after]
        return merge(old, sorted(item for item in real if item[0].startswith(prefix)))


BUCKET = Bucket()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def get_key(self) -> str:
        return unquote(urlsplit(self.path).path).removeprefix("/bucket").lstrip("/")

    def read_body(self) -> bytes:
        return self.rfile.read(int(self.headers["Content-Length"]))

    def send_body(self, body: bytes, status: int = 200) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"0"')
        self.send_header("Last-Modified", formatdate(usegmt=True))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        if key := self.get_key():
            return self.send_body(
                BUCKET.objects.get(key, b""), 200 if key in BUCKET.objects else 404
            )
        query = dict(parse_qsl(urlsplit(self.path).query))
        after = query.get("continuation-token") or query.get("start-after", "")
        page = list(islice(BUCKET.list_objects(query.get("prefix", ""), after), PAGE_KEY_COUNT))
        BUCKET.listed_count += len(page)
        modified = time.strftime("%FT%TZ", time.gmtime(BUCKET.end_time_s))
        body = "".join(
            f"<Contents><Key>{key}</Key><Size>{size}</Size>"
            f"<LastModified>{modified}</LastModified></Contents>"
            for key, size in page
        )
        if len(page) == PAGE_KEY_COUNT:
            body += f"<NextContinuationToken>{page[-1][0]}</NextContinuationToken>"
        time.sleep(0.1)
        self.send_body(f"<ListBucketResult>{body}</ListBucketResult>".encode())

    def do_PUT(self) -> None:
        BUCKET.objects[self.get_key()] = self.read_body()
        self.send_body(b"")

    def do_POST(self) -> None:
        """Removes objects."""
        keys = [part.split("</Key>")[0] for part in self.read_body().decode().split("<Key>")[1:]]
        for key in keys:
            BUCKET.objects.pop(key, None)
        body = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        self.send_body(f"<DeleteResult>{body}</DeleteResult>".encode())

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()

    def log_message(self, format: str, *args: object) -> None:
        pass


def commit_row(node: Node) -> int:
    return int(node.run_command("COMMIT", "-", "PUT", "rows", "key", 1, "text", "value"))


def measure_start(node: Node, options: list[str], timeout_s: float) -> None:
    """Measures the time until a new commit is archived, and until the first audit has ended."""
    lsn, audit, BUCKET.listed_count = commit_row(node), BUCKET.objects["audit"], 0
    command = [WAYBILL, "backup", "--continuous", "--log-level", "warn", *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            start_s = wait_until(lambda: any(f"-{lsn}-" in key for key in [*BUCKET.objects]))
            audit_s = start_s + wait_until(lambda: BUCKET.objects["audit"] != audit, timeout_s)
            peak_mib = read_process_counters(process.pid)["VmHWM"] // 1024
            listed_count = BUCKET.listed_count
            process.terminate()
            assert process.wait() == 0
        finally:
            process.kill()
    print_result(
        " ".join(["backup", *options[4:]]),
        days=BUCKET.history_s // 86_400,
        start_s=start_s,
        audit_s=audit_s,
        peak_mib=peak_mib,
        listed_count=listed_count,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=int, nargs="+", default=[36, 365])
    parser.add_argument("--timeout", type=float, default=60, help="for an audit, in seconds")
    parser.add_argument("--port", type=int, default=7400)
    arguments = parser.parse_args()
    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="key", AWS_ALLOW_HTTP="true")
    os.environ["AWS_ENDPOINT"] = f"http://127.0.0.1:{server.server_port}"
    with tempfile.TemporaryDirectory() as directory:
        # A restored database has high LSNs, which leaves room for the old objects.
        first_repository = Path(directory, "repository")
        with Node(Path(directory, "first"), arguments.port) as node:
            run_tool("init", "--data-dir", node.directory)
            node.start()
            node.run_command("TABLE.CREATE", "rows", "text", "TEXT")
            run_tool("backup", "--address", node.address, "--repository", first_repository)
        with Node(Path(directory, "second"), arguments.port) as node:
            run_tool("restore", "--repository", first_repository, "--data-dir", node.directory)
            node.start()
            options = ["--address", node.address, "--repository", "s3://bucket"]
            commit_row(node)
            node.run_command("DB.CHECKPOINT")
            commit_row(node)
            run_tool("backup", *options)
            for days in arguments.days:
                BUCKET.history_s = days * 86_400
                for retention in ([], ["--keep-time", f"{days}d"]):
                    measure_start(node, options + retention, arguments.timeout)


if __name__ == "__main__":
    main()
