"""Times imports and exports, or the clients, each run on a new primary with one follower.

Usage: run.py transfer|clients [REPEAT_COUNT]

It needs `cargo build --release --bins --example throughput`, and the environment that
`scripts/test-clients.sh` creates: run it with `target/python/bin/python`.
"""

import base64
import csv
import json
import os
import random
import resource
import socket
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import hiredis

from waybill import Client, Table

REPOSITORY = Path(__file__).resolve().parents[2]
RELEASE_DIRECTORY = REPOSITORY / "target/release"
WAYBILL = RELEASE_DIRECTORY / "waybill"
ROW_COUNT = 1_000_000
ROWS_PER_PART = 800
THROUGHPUT_COMMANDS = {
    "Rust": [RELEASE_DIRECTORY / "examples/throughput"],
    "Python": [sys.executable, "examples/python/throughput.py"],
    "node-redis": ["node", "examples/node/throughput.js"],
    "Redigo": ["go", "run", "examples/go/throughput/main.go"],
}


@dataclass
class Shipment:
    scan_count: int
    status: int
    depot: int
    updated_at: int
    parties: str


@dataclass
class Counter:
    n: int


SHIPMENTS = Table("shipments", Shipment)


@contextmanager
def run_cluster():
    """Yields the addresses of the primary and the follower."""
    with tempfile.TemporaryDirectory() as directory:
        command = [WAYBILL, "cluster", "--data-dir", directory, "--followers=1", "--base-port=0"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as supervisor:
            try:
                lines = [supervisor.stdout.readline() for _ in range(3)]
                addresses = [line.split()[1] for line in lines[1:]]
                assert any(line.startswith("cluster is ready") for line in supervisor.stdout)
                with Client(addresses) as client:
                    client.create_table(SHIPMENTS)
                    client.create_table(Table("counters", Counter))
                yield addresses
            finally:
                supervisor.terminate()


def generate_rows():
    """Returns unsorted rows of about 200 bytes."""
    generator = random.Random(0)
    rows = []
    for index in range(ROW_COUNT):
        parties = base64.b64encode(generator.randbytes(117)).decode().replace("+", " ")
        shipment = Shipment(0, 0, index % 300, 1_800_000_000_000_000 + index, "a" + parties)
        rows.append((f"SP{generator.getrandbits(64):016X}", shipment))
    return rows


def write_files(rows, directory):
    with (
        open(directory / "in.csv", "w") as csv_file,
        open(directory / "in.jsonl", "w") as json_file,
    ):
        writer = csv.writer(csv_file)
        writer.writerow(["key", *vars(rows[0][1])])
        for key, row in rows:
            writer.writerow([key, *vars(row).values()])
            print(json.dumps({"key": key, **vars(row)}), file=json_file)


def encode_parts(rows):
    """Returns the argument count and the encoded operations of each part."""
    parts = []
    for start in range(0, len(rows), ROWS_PER_PART):
        arguments = []
        for key, row in rows[start : start + ROWS_PER_PART]:
            arguments += ["PUT", "shipments", key, *SHIPMENTS.encode_row(row)]
        parts.append((len(arguments), hiredis.pack_command(tuple(arguments)).partition(b"\n")[2]))
    return parts


def send_encoded_parts(address, parts):
    """The protocol's import time: the client only writes prepared bytes."""
    host, port = address.split(":")
    with socket.create_connection((host, int(port))) as connection:
        replies = connection.makefile("rb")
        connection.sendall(hiredis.pack_command(("IMPORT.BEGIN",)))
        import_id = int(replies.readline()[1:])
        for index, (argument_count, operations) in enumerate(parts):
            header = hiredis.pack_command(("IMPORT.PART", import_id, index)).partition(b"\n")[2]
            connection.sendall(b"*%d\r\n%s" % (3 + argument_count, header))
            connection.sendall(operations)
        connection.sendall(hiredis.pack_command(("COMMIT", "-", "IMPORT", import_id, len(parts))))
        assert all(replies.readline() == b"+OK\r\n" for _ in parts)
        assert replies.readline().startswith(b":")


def import_with_python_client(address, rows):
    with Client(address) as client, client.begin_import() as manifest:
        for key, row in rows:
            manifest.put(SHIPMENTS, key, row)
        manifest.commit()


def run_transfer(address, subcommand, path):
    command = [WAYBILL, subcommand, "shipments", path, "--address", address]
    assert f"ed {ROW_COUNT} rows" in subprocess.check_output(command, text=True)


def get_cpu_time():
    """Includes the child processes that have exited, and so not a running cluster."""
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)


def measure_time(function, *arguments):
    start, cpu_start = time.perf_counter(), get_cpu_time()
    function(*arguments)
    return f"{time.perf_counter() - start:.2f} s ({get_cpu_time() - cpu_start:.2f} s CPU)"


def measure_transfers(repeat_count):
    rows = generate_rows()
    parts = encode_parts(rows)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_files(rows, directory)
        for _ in range(repeat_count):
            with run_cluster() as (primary, _):
                yield "protocol import", measure_time(send_encoded_parts, primary, parts)
            for suffix in ("csv", "jsonl"):
                with run_cluster() as (primary, _):
                    for subcommand, stem in (("import", "in"), ("export", "out")):
                        path = directory / f"{stem}.{suffix}"
                        result = measure_time(run_transfer, primary, subcommand, path)
                        yield f"{subcommand} {suffix}, {path.stat().st_size / 1e6:.0f} MB", result
            with run_cluster() as (primary, _):
                yield "Python import", measure_time(import_with_python_client, primary, rows)


def measure_clients(repeat_count):
    environment = {**os.environ, "GO111MODULE": "off", "GOPATH": "/usr/share/gocode"}
    for _ in range(repeat_count):
        for name, command in THROUGHPUT_COMMANDS.items():
            with run_cluster() as addresses:
                for concurrency in ("1", "64"):
                    arguments = [*command, *addresses, concurrency]
                    output = subprocess.check_output(arguments, cwd=REPOSITORY, env=environment)
                    for rate, unit in map(str.split, output.decode().splitlines()):
                        yield f"{name}, {concurrency} in flight, {unit}", rate


def main():
    measure = {"transfer": measure_transfers, "clients": measure_clients}[sys.argv[1]]
    results = defaultdict(list)
    for name, result in measure(int(sys.argv[2]) if len(sys.argv) > 2 else 3):
        results[name].append(result)
    for name, values in results.items():
        print(f"{name}: {', '.join(values)}")


if __name__ == "__main__":
    main()
