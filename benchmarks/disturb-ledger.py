#!/usr/bin/env python3
"""Runs measure-costs.py beside a second client of the primary, which starts with the measurement.

usage: DISTURBANCE=NAME GENERATOR=benchmarks/disturb-ledger.py benchmarks/ledger-load.sh [OPTION...]
  large-commits  one commit of 30,000 INCRs on rows of 100 bytes every 0.3 s
  index-build    two indexes on the shipments from the start, and the build of a third after 3 s
  history        beside a continuous backup: the undo of a DELETERANGE of 500,000 rows, a purge of
                 the shipments, a Parquet export, a snapshot for the feed, and an expiry by a column
  reconnect      closes all other connections after 3 s, and reports when as many are in use
"""

import os
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from node_counters import encode_command, open_connection

DELAY_SECONDS = 3
LARGE_COMMIT_ROW_COUNT = 30_000
LARGE_COMMIT_INTERVAL_SECONDS = 0.3
MANIFEST_ROW_COUNT = 500_000


class Connection:
    def __init__(self) -> None:
        self.socket = open_connection(os.environ["WAYBILL_ADDRESS"])
        self.reader = self.socket.makefile("rb")
        if password := os.environ.get("WAYBILL_PASSWORD"):
            self.run_command(f"AUTH {password}")

    def read_reply(self) -> str:
        """Returns the text of a reply. The elements of an array are joined by spaces."""
        line = self.reader.readline().decode().rstrip()
        kind, text = line[0], line[1:]
        if kind == "-":
            raise RuntimeError(text)
        if kind == "*":
            return " ".join(self.read_reply() for _ in range(int(text)))
        if kind == "$" and text != "-1":
            return self.reader.read(int(text) + 2).decode()[:-2]
        return text

    def run_command(self, command: str) -> str:
        self.socket.sendall(encode_command(command))
        return self.read_reply()


def create_counters(connection: Connection) -> None:
    connection.run_command("TABLE.CREATE counters count INT text TEXT")
    rows = (f"PUT counters {key} 1 text {'x' * 100}" for key in range(LARGE_COMMIT_ROW_COUNT))
    connection.run_command(f"COMMIT - {' '.join(rows)}")


def send_large_commits(connection: Connection, has_ended: threading.Event) -> str:
    rows = (f"INCR counters {key} count 1" for key in range(LARGE_COMMIT_ROW_COUNT))
    request, latencies = encode_command(f"COMMIT - {' '.join(rows)}"), [0.0]
    while not has_ended.wait(LARGE_COMMIT_INTERVAL_SECONDS - latencies[-1]):
        start_time = time.monotonic()
        connection.socket.sendall(request)
        connection.read_reply()
        latencies.append(time.monotonic() - start_time)
    return f"{len(latencies) - 1} large commits, p50 {statistics.median(latencies) * 1e3:.0f} ms"


def create_indexes(connection: Connection) -> None:
    # The generator repeats this definition. Each scan changes both indexes.
    columns = "scan_count INT status INT depot INT updated_at INT parties TEXT"
    connection.run_command(f"TABLE.CREATE shipments {columns}")
    connection.run_command("INDEX.CREATE - shipments by_depot 2 depot status")
    connection.run_command("INDEX.CREATE - shipments by_update 1 updated_at")


def build_index(connection: Connection, has_ended: threading.Event) -> str:
    time.sleep(DELAY_SECONDS)
    start_time = time.monotonic()
    connection.run_command("INDEX.CREATE - shipments by_scan_count 1 scan_count")
    while not has_ended.wait(0.05):
        try:
            connection.run_command("READ FIND shipments INDEX by_scan_count LIMIT 1")
            return f"built the third index in {time.monotonic() - start_time:.1f} s"
        except RuntimeError as error:
            if not str(error).startswith("TRYAGAIN"):
                raise
    return f"the third index is not built: {connection.run_command('INDEX.LIST')[-200:]}"


def start_command(arguments: str) -> subprocess.Popen[bytes]:
    """Runs a subcommand at a low priority and on any CPU, as if it had a machine of its own."""
    launcher = ["nice", "-n", "19", "taskset", "-c", f"0-{(os.cpu_count() or 1) - 1}"]
    command = [*launcher, os.environ["WAYBILL"], *arguments.split()]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)


def time_command(arguments: str, rows: bytes = b"") -> str:
    start_time, process = time.monotonic(), start_command(f"{arguments} --log-level warn")
    process.communicate(rows)
    if process.returncode != 0:
        raise RuntimeError(f"waybill {arguments} has exited with status {process.returncode}")
    return f"{arguments.split()[0]} {time.monotonic() - start_time:.1f} s"


def import_manifest(connection: Connection) -> None:
    connection.run_command("TABLE.CREATE manifest day INT text TEXT")
    rows = (f"M{key:07},{key % 10},{os.urandom(90).hex()}\n" for key in range(MANIFEST_ROW_COUNT))
    time_command("import manifest -", "".join(["key,day,text\n", *rows]).encode())


def use_history(connection: Connection, has_ended: threading.Event) -> str:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        options = f"--repository {directory}/backups --spool-dir {directory}"
        reports = [time_command(f"backup {options}")]
        lsn = connection.run_command("COMMIT - DELETERANGE manifest M N")
        reports.append(time_command(f"backup {options}"))
        backup = start_command(f"backup --continuous {options} --log-level warn")
        try:
            reports += [
                time_command(f"undo {options} --lsn {lsn}"),
                time_command("purge shipments"),
                time_command(f"export manifest {directory}/manifest.parquet"),
                time_command("tail --snapshot --once --table manifest"),
            ]
            start_time = time.monotonic()
            reply = connection.run_command("TABLE.EXPIRE - manifest COLUMN day BEFORE 1")
            if int(reply.split()[1]) != MANIFEST_ROW_COUNT // 10:
                raise RuntimeError(
                    f"the undo has not restored all rows: the expiry returned {reply}"
                )
            reports.append(f"expiry {time.monotonic() - start_time:.1f} s")
        finally:
            backup.terminate()
            backup.wait()
    return ", ".join(reports) + (", partly after the load" if has_ended.is_set() else "")


def close_connections(connection: Connection, has_ended: threading.Event) -> str:
    def list_active_ids() -> set[str]:
        clients = connection.run_command("CLIENT LIST")
        return set(re.findall(r"^id=(\d+) .*flags=N tot-cmds=[1-9]", clients, re.MULTILINE))

    connection.run_command("CLIENT SETNAME disturbance")
    time.sleep(DELAY_SECONDS)
    own_ids = re.findall(r"id=(\d+) \S+ name=disturbance", connection.run_command("CLIENT LIST"))
    closed_ids, start_time = list_active_ids() - set(own_ids), time.monotonic()
    connection.socket.sendall(b"".join(encode_command(f"CLIENT KILL ID {i}") for i in closed_ids))
    for _ in closed_ids:
        connection.read_reply()
    seconds = {}
    for percent in (1, 50, 99):
        while 100 * len(list_active_ids() - closed_ids) < percent * len(closed_ids):
            if has_ended.wait(0.02):
                return f"under {percent}% of the connections are back"
        seconds[percent] = round(time.monotonic() - start_time, 2)
    return f"seconds until a percentage of {len(closed_ids)} connections is back: {seconds}"


Disturbance = tuple[Callable[[Connection], None], Callable[[Connection, threading.Event], str]]
DISTURBANCES: dict[str, Disturbance] = {
    "large-commits": (create_counters, send_large_commits),
    "index-build": (create_indexes, build_index),
    "history": (import_manifest, use_history),
    "reconnect": (lambda _: None, close_connections),
}


def main() -> int:
    prepare, disturb = DISTURBANCES[os.environ["DISTURBANCE"]]
    connection, has_ended = Connection(), threading.Event()
    prepare(connection)
    thread = threading.Thread(target=lambda: print(disturb(connection, has_ended)))
    command = [str(Path(__file__).with_name("measure-costs.py")), *sys.argv[1:]]
    generator = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    assert generator.stderr
    for line in generator.stderr:
        print(line, end="", file=sys.stderr, flush=True)
        if line.startswith("measuring"):
            thread.start()
    has_ended.set()
    status = generator.wait()
    # The cluster is removed once this process exits.
    if thread.is_alive():
        thread.join()
    return status


if __name__ == "__main__":
    sys.exit(main())
