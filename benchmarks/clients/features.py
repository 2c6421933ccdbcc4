"""Times the command-line tools and long reads on inputs of many shapes, and checks their output.

Usage: features.py [--scenarios REGEX] [--rounds N] [--serve-options TEXT] NAME=BINARY ...

Each scenario runs on a new primary with one follower, alternately for each binary. A cell of the
result has the seconds of each run, and the median CPU seconds of the client and of the nodes.
It needs the environment that `scripts/test-clients.sh` creates: run it with
`target/python/bin/python`.
"""

import argparse
import csv
import dataclasses
import filecmp
import functools
import gc
import gzip
import json
import os
import random
import re
import shutil
import statistics
import subprocess
import tempfile
import time
import uuid
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import hiredis
import redis
from run import get_cpu_time

from waybill import Client, Get, Scan, Table, Transaction

WORDS = [f"{a}{b}{c}" for a in "bdfgklmnprst" for b in ("an", "el", "ou") for c in ("", "ter", "s")]
READY_TIMEOUT_S = 120


class Cluster:
    def __init__(self, binary, directory, options, report_step):
        self.binary, self.directory, self.options = binary, directory, options
        self.report_step = report_step
        self.processes = {}
        self.addresses = [f"127.0.0.1:{options.base_port + index}" for index in range(3)]
        self.connections = [
            redis.Redis(port=options.base_port + index, socket_timeout=None, retry=None)
            for index in range(3)
        ]
        self.execute_command = self.connections[0].execute_command

    def start_node(self, index):
        """Node 0 is the primary, node 1 its follower, and node 2 a restored primary."""
        command = [self.binary, "serve", "--data-dir", self.directory / str(index)]
        command += ["--listen", self.addresses[index], "--log-level", "error"]
        command += ["--follow", self.addresses[0]] if index == 1 else []
        command += self.options.serve_options.split()
        self.processes[index] = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        deadline = time.monotonic() + READY_TIMEOUT_S
        while True:
            try:
                return self.connections[index].execute_command("TABLE.LIST")
            except redis.RedisError:
                assert time.monotonic() < deadline
                assert self.processes[index].poll() is None
                time.sleep(0.01)

    def kill_node(self, index):
        process = self.processes.pop(index)
        process.kill()
        process.wait()

    def get_node_cpu_time(self):
        paths = [Path(f"/proc/{process.pid}/stat") for process in self.processes.values()]
        ticks = sum(int(field) for path in paths for field in path.read_text().split()[13:15])
        return ticks / os.sysconf("SC_CLK_TCK")

    @contextmanager
    def measure_step(self, name):
        def get_times():
            return time.perf_counter(), get_cpu_time(), self.get_node_cpu_time()

        start_times = get_times()
        yield
        self.report_step(name, [b - a for a, b in zip(start_times, get_times(), strict=True)])

    def run_tool(self, *arguments, stdout=subprocess.DEVNULL):
        environment = {**os.environ, "WAYBILL_ADDRESS": self.addresses[0]}
        subprocess.run([self.binary, *arguments], env=environment, stdout=stdout, check=True)

    def has_feature(self, subcommand, help_text):
        return help_text in subprocess.check_output([self.binary, subcommand, "--help"], text=True)

    def measure_tool(self, name, *arguments, **keywords):
        with self.measure_step(name):
            self.run_tool(*arguments, **keywords)

    def execute_pipelined(self, commands):
        """Returns the replies to `commands`, of which 1,000 are in flight at once."""
        pool = self.connections[0].connection_pool
        connection, replies = pool.get_connection(), []
        for start in range(0, len(commands), 1000):
            batch = commands[start : start + 1000]
            connection.send_packed_command([b"".join(map(hiredis.pack_command, batch))])
            replies += [connection.read_response() for _ in batch]
        return replies

    def compute_digest(self, index):
        return self.connections[index].execute_command("DB.DIGEST")[1]


def generate_text(generator, word_count):
    return " ".join(generator.choices(WORDS, k=word_count))


def generate_rows(shape):
    """Returns rows of a key and column values, in the order of their file."""
    generator = random.Random(shape)

    def generate_order(key):
        amounts = generator.randrange(10**6), generator.randrange(50)
        return [key, *amounts, generator.choice(WORDS), generate_text(generator, 14)]

    match shape:
        case "sorted":
            return [generate_order(f"order{index:09}") for index in range(1_000_000)]
        case "reversed":
            return generate_rows("sorted")[::-1]
        case "uuid":
            keys = (str(uuid.UUID(int=generator.getrandbits(128))) for _ in range(1_000_000))
            return list(map(generate_order, keys))
        case "composite":
            template = "tenant-{:04}/region-europe-west/warehouse-{:03}/" + "segment/" * 16 + "{}"
            keys = (template.format(i * 7919 % 500, i % 37, i) for i in range(500_000))
            return list(map(generate_order, keys))
        case "tiny":
            return [[f"k{index * 7919 % 3_000_000:x}", index % 10] for index in range(3_000_000)]
        case "wide" | "sparse":
            null_share = 0.8 if shape == "sparse" else 0
            rows = [[f"w{index * 7919 % 100_000}"] for index in range(100_000)]
            for row in rows:
                values = generator.choices(range(10**5), k=50) + generator.choices(WORDS, k=50)
                is_first = row is rows[0]
                row += [v if is_first or generator.random() >= null_share else None for v in values]
            return rows
        case "large":
            text = generate_text(generator, 500_000).replace(" ", "_")
            offsets = generator.sample(range(len(text) - 100_000), 3000)
            return [[f"d{offset}", text[offset : offset + 100_000]] for offset in offsets]


def write_csv(path, header, rows):
    with open(path, "w") as file:
        csv.writer(file, lineterminator="\n").writerows([header, *rows])


def prepare_inputs(options, shape):
    """Returns the directory with the files of `shape`, which it writes unless they exist."""
    directory = options.input_directory / shape
    if (directory / "columns").exists():
        return directory
    directory.mkdir(parents=True, exist_ok=True)
    rows = generate_rows(shape)
    header = ["key", *(f"column_{index}" for index in range(1, len(rows[0])))]
    write_csv(directory / "in.csv", header, rows)
    write_csv(directory / "expected.csv", header, sorted(rows))
    (directory / "in.csv.gz").write_bytes(gzip.compress((directory / "in.csv").read_bytes(), 1))
    with open(directory / "in.jsonl", "w") as file:
        for row in rows:
            members = {name: v for name, v in zip(header, row, strict=True) if v is not None}
            print(json.dumps(members), file=file)
    types = ["INT" if isinstance(value, int) else "TEXT" for value in rows[0]]
    columns = [f"{name} {column_type}" for name, column_type in zip(header, types, strict=True)]
    (directory / "columns").write_text(" ".join(columns[1:]))
    return directory


def create_table(cluster, table, shape):
    inputs = prepare_inputs(cluster.options, shape)
    cluster.execute_command("TABLE.CREATE", table, *(inputs / "columns").read_text().split())
    return inputs


def measure_scans(cluster, suffix, expected_count, limit=1000):
    for name, direction, bound in (("scan", [], "AFTER"), ("reverse scan", ["REV"], "BEFORE")):
        with cluster.measure_step(f"redis-py {name}{suffix}"):
            row_count, start = 0, []
            while rows := cluster.execute_command(
                "READ", "SCAN", "t", *start, *direction, "LIMIT", limit
            )[1][0]:
                row_count, start = row_count + len(rows), [bound, rows[-1][0]]
        assert row_count == expected_count


def count_lines(path):
    with open(path, "rb") as file:
        return sum(1 for _ in file)


def measure_tail(cluster, expected_count):
    output = cluster.directory / "tail.jsonl"
    with open(output, "w") as file:
        cluster.measure_tool("tail", "tail", "--after=0", "--once", "--table=t", stdout=file)
    assert count_lines(output) == 1 + expected_count
    output.unlink()


def measure_maintenance(cluster):
    """Every step must leave a node with the primary's digest."""
    with cluster.measure_step("digest"):
        digest = cluster.compute_digest(0)
    repository = f"--repository={cluster.directory / 'backup'}"
    cluster.measure_tool("backup", "backup", repository, "--log-level=warn")
    restored = f"--data-dir={cluster.directory / '2'}"
    cluster.measure_tool("restore", "restore", repository, restored, "--log-level=warn")
    cluster.start_node(2)
    assert cluster.compute_digest(2) == digest
    cluster.kill_node(2)
    cluster.kill_node(0)
    cluster.measure_tool("wal verify", "wal", "verify", "--data-dir", cluster.directory / "0")
    with cluster.measure_step("restart"):
        cluster.start_node(0)
    cluster.kill_node(1)
    shutil.rmtree(cluster.directory / "1")
    with cluster.measure_step("seed"):
        cluster.start_node(1)
    assert cluster.compute_digest(0) == cluster.compute_digest(1) == digest


def run_shape(shape, cluster):
    inputs = create_table(cluster, "t", shape)
    row_count = count_lines(inputs / "in.csv") - 1
    output = cluster.directory / "out.csv"
    cluster.measure_tool("import csv", "import", "t", inputs / "in.csv")
    cluster.measure_tool("import again", "import", "t", inputs / "in.csv")
    suffixes = ["csv", "jsonl"] + ["csv.gz"] * cluster.has_feature("export", ".gz")
    for suffix in suffixes:
        cluster.measure_tool(f"export {suffix}", "export", "t", cluster.directory / f"out.{suffix}")
    assert filecmp.cmp(output, inputs / "expected.csv", shallow=False)
    for path in cluster.directory.glob("out.csv.gz"):
        assert gzip.decompress(path.read_bytes()) == output.read_bytes()
    assert count_lines(cluster.directory / "out.jsonl") == row_count
    measure_scans(cluster, "", row_count, limit=100 if shape == "large" else 1000)
    measure_tail(cluster, row_count)
    measure_maintenance(cluster)
    for suffix in suffixes[1:]:
        create_table(cluster, suffix, shape)
        arguments = suffix, inputs / f"in.{suffix}", "--erase-missing-columns"
        cluster.measure_tool(f"import {suffix}", "import", *arguments)
        cluster.run_tool("export", suffix, output)
        assert filecmp.cmp(output, inputs / "expected.csv", shallow=False)


def run_patches(cluster):
    if not cluster.has_feature("import", "--if-exists"):
        return
    inputs = create_table(cluster, "t", "sorted")
    cluster.run_tool("import", "t", inputs / "in.csv")
    paths = [cluster.directory / f"patch-{value}.csv" for value in range(8)]
    for value, path in enumerate(paths):
        rows = ([f"order{index:09}", 100 + value] for index in range(0, 1_000_000, 2))
        write_csv(path, ["key", "column_2"], rows)
    with cluster.measure_step("8 merging imports"):
        for path in paths:
            cluster.run_tool("import", "t", path, "--if-exists=merge")
    cluster.measure_tool("export csv", "export", "t", cluster.directory / "out.csv")
    with open(cluster.directory / "out.csv") as file:
        assert sum(line.split(",")[2] == "107" for line in file) == 500_000
    measure_scans(cluster, "", 1_000_000)
    measure_maintenance(cluster)


def run_deletes(cluster):
    inputs = create_table(cluster, "t", "sorted")
    cluster.run_tool("import", "t", inputs / "in.csv")
    snapshot_id = cluster.execute_command("SNAPSHOT.OPEN")[1]
    commits = []
    for start in range(0, 1_000_000, 100):
        deletes = (("DELETE", "t", f"order{start + offset:09}") for offset in range(99))
        commits.append(("COMMIT", "-", *(word for delete in deletes for word in delete)))
    with cluster.measure_step("delete 99% under a snapshot"):
        cluster.execute_pipelined(commits)
    query = "GET", "t", "order000000000"
    assert cluster.execute_command("READ", "SNAPSHOT", snapshot_id, *query)[1] != [None]
    cluster.measure_tool("export csv", "export", "t", cluster.directory / "out.csv")
    assert count_lines(cluster.directory / "out.csv") == 1 + 10_000
    measure_scans(cluster, "", 10_000)
    measure_maintenance(cluster)


def run_queue(cluster):
    cluster.execute_command("TABLE.CREATE", "t", "body", "TEXT")
    commit_count, queue_length, commands = 500_000, 1000, []
    for index in range(commit_count):
        insert = "INSERT", "t", f"{index + queue_length:09}", 1, "body", f"job {index} " * 8
        commands.append(("COMMIT", f"job-{index}", *insert, "DELETE", "t", f"{index:09}"))
        if index % 500 == 499:
            commands.append(("READ", "SCAN", "t", "LIMIT", 1))
    with cluster.measure_step("500,000 commits"):
        replies = cluster.execute_pipelined(commands)
    assert int(replies[-1][1][0][0][0]) == commit_count
    measure_scans(cluster, "", queue_length)
    measure_tail(cluster, 2 * commit_count)
    with cluster.measure_step("2,000 feed pages of 10"):
        cursor = replies[len(replies) // 2 + 1]
        for _ in range(2000):
            cursor, transactions = cluster.execute_command("FEED.READ", cursor, "LIMIT", 10)
            assert len(transactions) == 5
    with cluster.measure_step("2,000 commits, each read from the feed"):
        for index in range(2000):
            lsn = cluster.execute_command("COMMIT", "-", "PUT", "t", "live", 1, "body", index)
            assert cluster.execute_command("FEED.READ", lsn - 1)[1][0][0] == lsn
    measure_maintenance(cluster)


def run_small_inputs(cluster):
    cluster.execute_command("TABLE.CREATE", "t", "n", "INT")
    paths = [cluster.directory / f"small-{index}.csv" for index in range(200)]
    for index, path in enumerate(paths):
        write_csv(path, ["key", "n"], ([f"{row}/{index}", row] for row in range(100)))
    with cluster.measure_step("200 imports"):
        for path in paths:
            cluster.run_tool("import", "t", path)
    with cluster.measure_step("100 exports"):
        for row in range(100):
            cluster.run_tool("export", "t", paths[row], f"--prefix={row}/")
    assert all(count_lines(path) == 1 + 200 for path in paths[:100])
    measure_scans(cluster, "", 20_000)
    measure_tail(cluster, 20_000)
    measure_maintenance(cluster)


def run_python_client(shape, row_count, cluster):
    rows = generate_rows(shape)[:row_count]
    fields = [(f"column_{index}", type(value)) for index, value in enumerate(rows[0][1:])]
    row_type = dataclasses.make_dataclass("Value", fields)
    table, values = Table("t", row_type), {row[0].encode(): row_type(*row[1:]) for row in rows}
    keys = list(values)[:10_000]
    # A full collection of these rows would be charged to whichever step triggers it.
    gc.freeze()
    with Client(cluster.addresses[:2]) as client:
        lsn = client.create_table(table)
        with cluster.measure_step("import"), client.begin_import() as upload:
            for key, value in values.items():
                upload.put(table, key, value)
            upload.commit()
        with cluster.measure_step("scan"), client.open_snapshot() as snapshot:
            scanned = snapshot.scan_all(Scan(table, limit=1000))
            assert sum(values[row.key] == row.value for row in scanned) == row_count
        with cluster.measure_step("feed"):
            feed, change_count = client.open_feed(lsn), 0
            while change_count < row_count:
                change_count += sum(len(part.changes) for part in feed.read_page())
        with cluster.measure_step("10,000 gets"):
            assert all(client.get(table, key).value == values[key] for key in keys)
        with cluster.measure_step("10,000 gets in one read"):
            queries = [Get(table, key) for key in keys]
            reply = client.read(*queries)
            assert all(reply[query].value == values[query.key] for query in queries)
        with cluster.measure_step("10,000 pipelined commits"):
            client.commit_many(Transaction().put(table, key, values[key]) for key in keys)


SHAPES = "sorted", "reversed", "uuid", "composite", "tiny", "wide", "sparse", "large"
SCENARIOS = {shape: functools.partial(run_shape, shape) for shape in SHAPES} | {
    "patches": run_patches,
    "deletes": run_deletes,
    "queue": run_queue,
    "small": run_small_inputs,
    "python-narrow": functools.partial(run_python_client, "composite", 500_000),
    "python-wide": functools.partial(run_python_client, "wide", 30_000),
}


def run_scenario(scenario, binary, options):
    """Returns the times of each step."""
    steps = {}
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(binary, Path(directory), options, steps.__setitem__)
        try:
            cluster.run_tool("init", "--data-dir", cluster.directory / "0")
            cluster.start_node(0)
            cluster.start_node(1)
            SCENARIOS[scenario](cluster)
        finally:
            for index in list(cluster.processes):
                cluster.kill_node(index)
    return steps


def format_runs(runs):
    wall_times, client_times, node_times = zip(*runs, strict=True)
    medians = (f"{statistics.median(times):.2f}" for times in (client_times, node_times))
    return f"{', '.join(f'{seconds:.2f}' for seconds in wall_times)} ({' + '.join(medians)})"


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("binaries", nargs="+", metavar="NAME=BINARY")
    parser.add_argument("--scenarios", default="", help="a regular expression")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--serve-options", default="")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--input-directory", type=Path, default=Path("target/feature-inputs"))
    options = parser.parse_args()
    binaries = dict(binary.split("=") for binary in options.binaries)
    print("| Scenario | Step |", " | ".join(binaries), "|")
    for scenario in filter(re.compile(options.scenarios).match, SCENARIOS):
        results = defaultdict(lambda: defaultdict(list))
        for _ in range(options.rounds):
            for name, binary in binaries.items():
                for step, times in run_scenario(scenario, binary, options).items():
                    results[step][name].append(times)
        for step, runs in results.items():
            cells = " | ".join(format_runs(runs[name]) if runs[name] else "" for name in binaries)
            print(f"| {scenario} | {step} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
