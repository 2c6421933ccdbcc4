#!/usr/bin/env python3
"""Compares Waybill with PostgreSQL on one ledger with the same four indexes, and prints CSV.

Each system is one node that syncs every commit. It needs the Python packages `waybill` and
`psycopg`, `redis-cli`, and `micromamba` to install PostgreSQL. Both must give the same answer to
each question. One for rows is timed until its bytes are `received`, through each system's `cli`, as
plain Python `values`, and as a dataclass for each row.
"""

import argparse
import csv
import hashlib
import itertools
import os
import random
import re
import selectors
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import astuple, dataclass
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import psycopg
from clusters import PeerCluster, Settings, WaybillCluster
from psycopg.rows import args_row

from waybill import Client, Count, Find, Table, Transaction

DEPOTS = [f"D{number:03}" for number in range(300)]
MOVING_STATUSES = ["accepted", "sorted", "departed", "loading"]
START_TIME = datetime(2027, 1, 1, tzinfo=timezone.utc)
STUCK_BEFORE = START_TIME - timedelta(days=6)
INDEXES = {
    "by_customer": ["customer"],
    "by_order": ["order_ref"],
    "by_depot": ["depot", "status"],
    "by_idle_time": ["idle_since"],
}
UNIQUE_INDEX = "by_order"
# Each question that returns rows: an index and the values of its columns.
ROW_QUESTIONS = {
    "small_customer": ("by_customer", ["C0500"]),
    "large_customer": ("by_customer", ["C0002"]),
    "order": ("by_order", ["ORDER-000000004711"]),
    "depot_and_status": ("by_depot", ["D007", "sorted"]),
}
# The planner's defaults, which peers.sh changes, and the usual settings for an SSD.
POSTGRES_CONFIG = """enable_seqscan = on
enable_bitmapscan = on
plan_cache_mode = auto
random_page_cost = 1.1
maintenance_work_mem = 1GB
work_mem = 64MB"""
POSTGRES_SCAN = """WITH event AS (
    INSERT INTO events VALUES ({key}, {time}, {scanner}, {status}, {depot}) RETURNING time
) UPDATE shipments SET scan_count = scan_count + 1, last_scan = greatest(last_scan, event.time),
    idle_since = CASE WHEN last_scan < event.time THEN event.time ELSE idle_since END,
    status = CASE WHEN last_scan < event.time THEN {status} ELSE status END,
    depot = CASE WHEN last_scan < event.time THEN {depot} ELSE depot END
FROM event WHERE key = {key}"""


@dataclass
class Shipment:
    customer: str
    order_ref: str
    recipient: str
    address: str
    grams: int
    status: str | None
    depot: str | None
    last_scan: datetime | None
    idle_since: datetime | None
    scan_count: int | None


@dataclass
class Event:
    status: str
    depot: str


SHIPMENTS, EVENTS = Table("shipments", Shipment), Table("events", Event)


def generate_rows(first_number: int, is_scanned: bool) -> Iterator[list[object]]:
    """Customers follow Zipf's law. 70% of the scanned parcels are delivered."""
    generator = random.Random(first_number)
    for number in itertools.count(first_number):
        customer = int(5000 ** generator.random())
        text = generator.randbytes(66).hex()
        row: list[object] = [f"SP{number:012}", f"C{customer:04}", f"ORDER-{number:012}"]
        row += [text[:32], text[32:], generator.randrange(100, 30_000)]
        if is_scanned:
            status = generator.choice(MOVING_STATUSES) if number % 10 < 3 else "delivered"
            last_scan = (START_TIME - timedelta(seconds=generator.randrange(7 * 86400))).isoformat()
            idle_since = None if status == "delivered" else last_scan
            row += [status, generator.choice(DEPOTS), last_scan, idle_since, 1]
        yield row + [None] * (11 - len(row))


def write_file(path: Path, rows: Iterator[list[object]]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["key", *Shipment.__annotations__])
        writer.writerows(rows)


def generate_scan(row_count: int) -> dict[str, Any]:
    return {
        "key": f"SP{random.randrange(row_count):012}",
        "time": datetime.now(timezone.utc) + timedelta(days=36500),
        "scanner": random.getrandbits(62),
        "status": random.choice(MOVING_STATUSES),
        "depot": random.choice(DEPOTS),
    }


def encode_request(words: list[str]) -> bytes:
    return (f"*{len(words)}\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in words)).encode()


PING = encode_request(["PING"])


def encode_scan(row_count: int) -> bytes:
    key, scan_time, scanner, status, depot = generate_scan(row_count).values()
    scan_time, place = scan_time.isoformat(), f"status {status} depot {depot}"
    words = (
        f"COMMIT {scanner} INSERT events {key}/{scan_time}/{scanner} 2 {place} "
        f"INCR shipments {key} scan_count 1 IF shipments {key} last_scan LT {scan_time} 1 "
        f"UPDATE shipments {key} 4 {place} last_scan {scan_time} idle_since {scan_time}"
    ).split()
    return encode_request(words)


def send_scans(port: int, connection_count: int, row_count: int, seconds: int) -> int:
    """As pgbench does, keeps one commit in flight on each connection. Returns their number."""
    random.seed()
    commit_count, deadline = 0, time.monotonic() + seconds
    with selectors.DefaultSelector() as selector:
        for _ in range(connection_count):
            connection = socket.create_connection(("127.0.0.1", port))
            selector.register(connection, selectors.EVENT_READ, connection)
            connection.sendall(encode_scan(row_count))
        while time.monotonic() < deadline:
            for key, _ in selector.select():
                if not (reply := key.data.recv(4096)).startswith(b":"):
                    raise RuntimeError(f"expected an LSN, got {reply!r}")
                commit_count += 1
                key.data.sendall(encode_scan(row_count))
        for key in selector.get_map().values():
            key.data.close()
    return commit_count


class Waybill:
    def __init__(self, settings: Settings, options: argparse.Namespace) -> None:
        self.cluster, self.options = WaybillCluster(settings), options

    def create_tables(self) -> None:
        self.client = Client(self.cluster.addresses)
        self.socket = socket.create_connection(("127.0.0.1", self.options.port))
        self.client.create_table(SHIPMENTS)
        self.client.create_table(EVENTS)

    def import_file(self, path: Path) -> None:
        command = [self.options.waybill, "import", "shipments", path, "--key", "key"]
        environment = os.environ | {"WAYBILL_ADDRESS": self.cluster.addresses[0]}
        subprocess.run(command, env=environment, check=True, stdout=sys.stderr)

    def create_indexes(self) -> None:
        for name, columns in INDEXES.items():
            self.client.create_index(SHIPMENTS, name, *columns, unique=name == UNIQUE_INDEX)

    def run_scans(self, seconds: int) -> float:
        options = self.options
        arguments = (options.port, options.connections // options.jobs, options.rows, seconds)
        with ProcessPoolExecutor(options.jobs) as pool:
            futures = [pool.submit(send_scans, *arguments) for _ in range(options.jobs)]
        return sum(future.result() for future in futures) / seconds

    def open_scanner(self) -> Callable[..., object]:
        def commit_scan(key: str, time: datetime, scanner: int, status: str, depot: str) -> None:
            move = Transaction().update(
                SHIPMENTS, key, status=status, depot=depot, last_scan=time, idle_since=time
            )
            event_key = f"{key}/{time.isoformat()}/{scanner}"
            scan = Transaction().insert(EVENTS, event_key, Event(status, depot))
            scan.increment(SHIPMENTS, key, "scan_count")
            self.client.commit(scan.apply_if(SHIPMENTS, key, ("last_scan", "LT", time), move))

        return commit_scan

    def settle(self) -> None:
        """Does nothing: the node sweeps and merges by itself."""

    def find_rows(self, index: str, values: list[str]) -> list[Any]:
        return self.client.find(Find(SHIPMENTS, index=index, equal=values))

    def find_values(self, index: str, values: list[str]) -> object:
        return self.client.find_columns(Find(SHIPMENTS, index=index, equal=values))

    def run_client(self, index: str, values: list[str]) -> None:
        find = Find(SHIPMENTS, index=index, equal=values).encode_selection()
        command = ["redis-cli", "-p", str(self.options.port), "READ", *map(bytes.decode, find)]
        subprocess.run([*command, "LIMIT", "100000"], check=True, stdout=subprocess.DEVNULL)

    def receive_rows(self, index: str, values: list[str]) -> None:
        """Receives the reply to the request of `find_rows`, up to that to a following `PING`."""
        arguments = Find(SHIPMENTS, index=index, equal=values).encode_arguments()
        self.socket.sendall(encode_request(["READ", *map(bytes.decode, arguments)]) + PING)
        tail = b""
        while not tail.endswith(b"+PONG\r\n"):
            tail = tail[-8:] + self.socket.recv(1 << 16)[-8:]

    def convert_row(self, row: Any) -> tuple[Any, ...]:
        return (row.key.decode(), *astuple(row.value))

    def count_stuck(self) -> list[int]:
        return [self.client.count(Find(SHIPMENTS, index="by_idle_time", end_before=STUCK_BEFORE))]

    def count_by_depot(self) -> list[int]:
        counts = [Count(Find(SHIPMENTS, index="by_depot", equal=[depot])) for depot in DEPOTS]
        reply = self.client.read(*counts)
        if any(reply[count].cursor for count in counts):
            raise RuntimeError("a depot has too many rows for one FIND; use fewer --rows")
        return [reply[count].count for count in counts]


class Postgres:
    def __init__(self, settings: Settings, options: argparse.Namespace) -> None:
        os.environ["PRIMARY_CONFIG"] = POSTGRES_CONFIG
        self.cluster, self.options = PeerCluster("postgres", settings), options
        self.cluster.install_binaries()
        self.binaries = settings.work_directory / "peers/postgres/bin"
        self.url = f"postgresql://postgres@{self.cluster.addresses[0]}/postgres"

    def create_tables(self) -> None:
        self.connection = psycopg.connect(self.url, autocommit=True)
        self.connection.execute(
            """CREATE TABLE shipments (key text PRIMARY KEY, customer text, order_ref text,
                recipient text, address text, grams bigint, status text, depot text,
                last_scan timestamptz, idle_since timestamptz, scan_count bigint);
            CREATE TABLE events (shipment text, time timestamptz, scanner bigint, status text,
                depot text, PRIMARY KEY (shipment, time, scanner))"""
        )

    def import_file(self, path: Path) -> None:
        copy = f"\\copy shipments FROM '{path}' CSV HEADER"
        subprocess.run(
            [self.binaries / "psql", self.url, "-Xc", copy], check=True, stdout=sys.stderr
        )

    def create_indexes(self) -> None:
        """Like Waybill's, they build beside writes and omit the rows with a null."""
        for name, columns in INDEXES.items():
            definition = f"({', '.join(columns)}) WHERE {columns[0]} IS NOT NULL"
            kind = "UNIQUE INDEX" if name == UNIQUE_INDEX else "INDEX"
            self.connection.execute(f"CREATE {kind} CONCURRENTLY {name} ON shipments {definition}")

    def run_scans(self, seconds: int) -> float:
        options = self.options
        scan = POSTGRES_SCAN.format(
            key="'SP' || lpad(:number::text, 12, '0')",
            time="now() + interval '36500 days'",
            scanner=":scanner::bigint",
            status=f"(ARRAY{MOVING_STATUSES})[:status::int]",
            depot="'D' || lpad(:depot::text, 3, '0')",
        )
        ranges = {
            "number": (0, options.rows - 1),
            "scanner": (0, 2**62),
            "status": (1, len(MOVING_STATUSES)),
            "depot": (0, len(DEPOTS) - 1),
        }
        script = "".join(f"\\set {name} random{bounds}\n" for name, bounds in ranges.items())
        command = [self.binaries / "pgbench", "--no-vacuum", "--protocol=prepared", "--file=-"]
        command += [f"--client={options.connections}", f"--jobs={options.jobs}"]
        command += [f"--time={seconds}", self.url]
        output = subprocess.check_output(command, input=f"{script}{scan};\n", text=True)
        return float(re.findall(r"tps = ([\d.]+)", output)[0])

    def open_scanner(self) -> Callable[..., object]:
        connection = psycopg.connect(self.url, autocommit=True)
        scan = POSTGRES_SCAN.replace("{", "%(").replace("}", ")s")
        return lambda **values: connection.execute(scan, values)

    def settle(self) -> None:
        """Permits index-only scans, as autovacuum would after some time."""
        self.connection.execute("VACUUM ANALYZE shipments")

    def find_rows(self, index: str, values: list[str]) -> list[Any]:
        cursor = self.receive_rows(index, values)
        cursor.row_factory = args_row(lambda key, *fields: (key, Shipment(*fields)))
        return list(cursor.fetchall())

    def find_values(self, index: str, values: list[str]) -> object:
        return self.receive_rows(index, values).fetchall()

    def run_client(self, index: str, values: list[str]) -> None:
        pairs = zip(INDEXES[index], values, strict=True)
        condition = " AND ".join(f"{column} = '{value}'" for column, value in pairs)
        command = [self.binaries / "psql", self.url, "-XAtc"]
        query = f"SELECT * FROM shipments WHERE {condition}"
        subprocess.run([*command, query], check=True, stdout=subprocess.DEVNULL)

    def receive_rows(self, index: str, values: list[str]) -> Any:
        condition = " AND ".join(f"{column} = %s" for column in INDEXES[index])
        return self.connection.execute(f"SELECT * FROM shipments WHERE {condition}", values)

    def convert_row(self, row: Any) -> tuple[Any, ...]:
        values = (row[0], *astuple(row[1]))
        return tuple(v.astimezone(timezone.utc) if isinstance(v, datetime) else v for v in values)

    def count_stuck(self) -> list[int]:
        query = "SELECT count(*) FROM shipments WHERE idle_since < %s"
        return [count for (count,) in self.connection.execute(query, [STUCK_BEFORE])]

    def count_by_depot(self) -> list[int]:
        query = (
            "SELECT count(*) FROM shipments WHERE depot IS NOT NULL GROUP BY depot ORDER BY depot"
        )
        return [count for (count,) in self.connection.execute(query)]


def measure_seconds(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.perf_counter()
    function(*arguments)
    return time.perf_counter() - start_time


def measure_python_scans(system: Waybill | Postgres, thread_count: int) -> float:
    def run_thread(commit_scan: Callable[..., object]) -> int:
        commit_count = 0
        while time.monotonic() < deadline:
            commit_scan(**generate_scan(system.options.rows))
            commit_count += 1
        return commit_count

    scanners = [system.open_scanner() for _ in range(thread_count)]
    deadline = time.monotonic() + system.options.seconds
    with ThreadPoolExecutor(thread_count) as pool:
        return float(sum(pool.map(run_thread, scanners)) / system.options.seconds)


def measure_median_ms(function: Callable[..., object], *arguments: object) -> float:
    return 1000 * statistics.median(measure_seconds(function, *arguments) for _ in range(15))


def measure_questions(system: Waybill | Postgres) -> Iterator[tuple[str, float, int, list[Any]]]:
    """Yields the name, the median time in ms, the row count and the answer of each question."""
    for name, arguments in ROW_QUESTIONS.items():
        row_count = len(system.find_rows(*arguments))
        yield f"{name}_received", measure_median_ms(system.receive_rows, *arguments), row_count, []
        yield f"{name}_cli", measure_median_ms(system.run_client, *arguments), row_count, []
        yield f"{name}_values", measure_median_ms(system.find_values, *arguments), row_count, []
        milliseconds = measure_median_ms(system.find_rows, *arguments)
        rows = sorted(map(system.convert_row, system.find_rows(*arguments)))
        yield name, milliseconds, row_count, [hashlib.sha256(repr(rows).encode()).digest()]
        # They would lengthen the garbage collections of the next question.
        del rows
    for name, count in ("stuck_count", system.count_stuck), ("depot_counts", system.count_by_depot):
        counts = count()
        yield name, measure_median_ms(count), sum(counts), counts


def measure_system(
    system: Waybill | Postgres, answers: dict[str, list[Any]]
) -> Iterator[tuple[str, float, object]]:
    """Yields each figure, its value and a detail. `answers` has those of the other system."""
    options = system.options
    system.create_tables()
    system.import_file(options.directory / "shipments.csv")
    yield "index_builds_s", measure_seconds(system.create_indexes), ""
    system.settle()
    for name, milliseconds, row_count, answer in measure_questions(system):
        if answers.setdefault(name, answer) != answer:
            raise RuntimeError(f"the answers to {name} differ")
        yield f"{name}_ms", milliseconds, f"{row_count} rows"
    if options.seconds == 0:
        return
    yield "scans_per_s", system.run_scans(options.seconds), f"{options.connections} connections"
    yield "python_scans_per_s", measure_python_scans(system, 16), "16 threads"
    with ThreadPoolExecutor(1) as pool:
        rates = []
        duration = pool.submit(
            measure_seconds, system.import_file, options.directory / "manifest.csv"
        )
        while not duration.done():
            rates.append(system.run_scans(3))
    yield "import_s", duration.result(), f"beside {statistics.mean(rates):.0f} scans/s"
    for name, milliseconds, row_count, _ in measure_questions(system):
        yield f"{name}_after_import_ms", milliseconds, f"{row_count} rows"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda path: Path(path).resolve(), help="needs 8 GB")
    parser.add_argument("--waybill", type=Path, default=Path("target/release/waybill"))
    parser.add_argument("--systems", default="waybill,postgres")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--rows", type=int, default=1_000_000, help="shipments at the start")
    parser.add_argument("--manifest-rows", type=int, default=1_080_000, help="default: 200 MB")
    parser.add_argument("--connections", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=10, help="processes or threads that send scans")
    parser.add_argument("--seconds", type=int, default=20, help="0 only asks the questions")
    parser.add_argument("--port", type=int, default=24300)
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    for name, rows in (
        ("shipments.csv", itertools.islice(generate_rows(0, True), options.rows)),
        (
            "manifest.csv",
            itertools.islice(generate_rows(options.rows, False), options.manifest_rows),
        ),
    ):
        write_file(options.directory / name, rows)
    settings = Settings(options.directory, options.port, 0, [], options.waybill)
    answers: dict[str, list[Any]] = {}
    print("round,system,figure,value,detail")
    for round_index, name in itertools.product(range(options.rounds), options.systems.split(",")):
        system = {"waybill": Waybill, "postgres": Postgres}[name](settings, options)
        try:
            system.cluster.destroy()
            system.cluster.start_nodes()
            for figure, value, detail in measure_system(system, answers):
                print(f"{round_index},{name},{figure},{value:.2f},{detail}", flush=True)
        finally:
            system.cluster.destroy()


if __name__ == "__main__":
    main()
