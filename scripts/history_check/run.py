#!/usr/bin/env python3
"""Records what clients send and receive while nodes fail under load, and checks the promises.

It needs root, loop devices, `nft` and the Python package `hiredis`, and runs in private network
and mount namespaces. DIRECTORY keeps the history and the logs; put it on a tmpfs with 5 GB free.
The exit status is 0 without a violation, 1 with one, and 2 without a verdict.
See journal/final-check.md.
"""

import argparse
import gc
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from check import MAX_LSN, HistoryCheck, NoVerdictError
from cluster import ENVIRONMENT, Node, create_bridge, get_host, wait_until
from faults import EXCLUSIVE_FAULTS, TRANSIENT_FAULTS, ClusterFailedError, FaultInjector
from history import (
    ADMIN,
    COMMIT_ID_RETENTION_S,
    PORT,
    Connection,
    Exchange,
    Recorder,
    encode_words,
    load_history,
)
from model import INDEXED_TABLES, INDEXES, REBUILT_INDEX, TABLES
from workload import Client, SharedState, read_pages, start_load

MEMORY_LIMIT_MIB = 512
NODE_OPTIONS = [
    *(f"--memory-limit={MEMORY_LIMIT_MIB}MiB", "--io-threads=2", "--disk-reserve=64MiB"),
    *("--log-retention=32MiB", "--log-retention-time=15s", "--checkpoint-interval=16MiB"),
    *(f"--commit-id-retention={COMMIT_ID_RETENTION_S}s", "--scrub-interval=3s"),
    *("--import-timeout=10s", "--snapshot-timeout=10s"),
]
LOG_EVENTS = {
    "elections": "won the election",
    "seeds": "switched to the seed",
    "rejoins that saved frames": "diverged/",
    "online repairs": "repaired damaged table files",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--sync-followers", type=int, help="k [default: the option is not passed]")
    parser.add_argument("--relay", action="store_true", help="the last node follows a follower")
    parser.add_argument("--large", action="store_true", help="add 60 MB imports and evictions")
    parser.add_argument("--faults", default=",".join(TRANSIENT_FAULTS + EXCLUSIVE_FAULTS))
    parser.add_argument("--check-only", action="store_true", help="check DIRECTORY again")
    return parser.parse_args()


def read_all_rows(host: str, recorder: Recorder, lsn: int) -> None:
    """Reads each table and index of an idle node, which must have the state at `lsn`."""
    connection = Connection(host, recorder, timeout_s=60)
    selections: list[list[object]] = [[table] for table in TABLES]
    for table in INDEXED_TABLES:
        selections += [[table, "INDEX", index] for index in INDEXES if index != REBUILT_INDEX]
    for selection in selections:
        if not read_pages(connection, ["LATEST", "TIMEOUT", 30_000], lsn, selection):
            raise NoVerdictError(f"the final read of {selection} on {host} has failed")


def is_restored_node_serving() -> bool:
    return isinstance(Connection("127.0.0.1").execute("TABLE.LIST"), list)


class Run:
    def __init__(self, arguments: argparse.Namespace, nodes: list[Node]) -> None:
        self.arguments, self.nodes = arguments, nodes
        self.shared = SharedState([n.host for n in nodes], arguments.directory, arguments.seed)
        sync_followers = 1 if arguments.sync_followers is None else arguments.sync_followers
        self.injector = FaultInjector(nodes, self.shared, sync_followers)
        self.repository = arguments.directory / "repository"
        self.backup_options = [f"--repository={self.repository}", "--allow-gaps"]
        self.backup_options.append(self.injector.get_address_option())
        self.recorder = Recorder(arguments.directory)
        self.peak_memory_mib = 0
        self.undone_lsn = 0
        self.observed_lsns: list[int] = []

    def is_running(self) -> bool:
        return bool(self.shared.is_running.value)

    def repeat_task(self, task: Callable[[], None]) -> None:
        try:
            while self.is_running():
                task()
        except Exception:
            self.shared.has_failed.value = True
            traceback.print_exc()

    def sample_nodes(self) -> None:
        peaks = [node.get_peak_memory_mib() for node in self.nodes]
        self.peak_memory_mib = max(self.peak_memory_mib, *peaks)
        self.observed_lsns.append(self.shared.acknowledged_lsn.value)
        time.sleep(0.1)

    def run_backup(self) -> None:
        """Runs a continuous backup, and kills it after 40 s."""
        options = "--continuous", "--checkpoint-interval=30s", *self.backup_options
        with (self.arguments.directory / "backup.log").open("ab") as log:
            command = self.injector.build_command("backup", *options)
            command.append(f"--spool-dir={self.arguments.directory}")
            process = subprocess.Popen(command, stdout=log, stderr=log, env=ENVIRONMENT)
        wait_until(lambda: process.poll() is not None or not self.is_running(), 40)
        process.kill()
        self.injector.counts[f"continuous backups with status {process.wait()}"] += 1
        time.sleep(0.5)

    def run_undo(self) -> None:
        """Undoes an import that is newer than the previous undo, so that no two interact."""
        lsn = self.shared.import_lsn.value
        time.sleep(2.5)
        if lsn > self.undone_lsn:
            options = [f"--repository={self.repository}", f"--lsn={lsn}", "--skip-conflicts"]
            options += [self.injector.get_address_option(), f"--spool-dir={self.repository.parent}"]
            self.injector.run_tool("undo", *options)
            time.sleep(4)
            self.undone_lsn = self.shared.acknowledged_lsn.value

    def run_export(self) -> None:
        """Records an export as a read: a LATEST one, or from the backup one of an earlier LSN."""
        time.sleep(5)
        path, lsn = self.arguments.directory / "export.jsonl", random.choice(self.observed_lsns)
        is_archived, start_time = random.random() < 0.3, time.monotonic()
        archive_options = [f"--repository={self.repository}", f"--lsn={lsn}"]
        archive_options.append(f"--spool-dir={path.parent}")
        options = archive_options if is_archived else [self.injector.get_address_option()]
        if self.injector.run_tool("export", "parcels", path, "--row-versions", *options)[0]:
            return
        rows = []
        for columns in map(json.loads, path.read_text().splitlines()):
            key, version = columns.pop("key").encode(), int(columns.pop("waybill_version"))
            pairs = [word for pair in columns.items() if pair[1] is not None for word in pair]
            rows.append([key, version, encode_words(*pairs)])
        reply = [json.loads(Path(f"{path}.waybill-manifest").read_text())["lsn"], [rows]]
        request = encode_words("READ", "LATEST", "SCAN", "parcels", "LIMIT", len(rows) + 1)
        times, context = (start_time, time.monotonic()), (lsn, 0) if is_archived else None
        exchange = Exchange("export", 0, ADMIN, *times, request, reply, context)
        self.recorder.append_exchanges([exchange])

    def check_restores(self, last_lsn: int) -> None:
        injector, directory = self.injector, self.arguments.directory / "restored"
        status, output = injector.run_tool("backup", *self.backup_options)
        if status:
            injector.violations["backup"].append(output)
        for lsn in None, *injector.random.sample(self.observed_lsns, 2):
            options = [f"--lsn={lsn}"] if lsn else []
            status, output = injector.run_tool(
                "restore", f"--repository={self.repository}", f"--data-dir={directory}", *options
            )
            if status == 0:
                command = injector.build_command("serve", f"--data-dir={directory}", *NODE_OPTIONS)
                with (self.arguments.directory / "restored.log").open("ab") as log:
                    process = subprocess.Popen(command, stdout=log, stderr=log, env=ENVIRONMENT)
                try:
                    wait_until(is_restored_node_serving, 60)
                    read_all_rows("127.0.0.1", self.recorder, lsn or last_lsn)
                finally:
                    process.kill()
                    process.wait()
            elif status != 1 or not lsn:
                injector.violations["restore"].append(output)
            shutil.rmtree(directory, ignore_errors=True)

    def inject_faults(self) -> None:
        names = self.arguments.faults.split(",")
        deadline = time.monotonic() + self.arguments.seconds
        time.sleep(4)
        while time.monotonic() < deadline:
            for name in self.injector.random.sample(names, len(names)):
                if time.monotonic() < deadline:
                    self.injector.inject_fault(name)
                    time.sleep(self.injector.random.random() * 2)
        self.injector.wait_until_healthy()

    def record_history(self) -> None:
        injector, shared = self.injector, self.shared
        injector.run_tool("init", "--data-dir", self.nodes[0].data_directory)
        for node in self.nodes:
            node.start_process()
        injector.wait_until_healthy()
        injector.client.create_schema()
        lsn = injector.client.execute_until_final("INDEX.LIST")[0]
        for host in shared.hosts:
            Connection(host).execute("READ", "MINLSN", lsn, "GET", "counters", "first")
        injector.client.connection.close()
        *clients, consumer = start_load(shared, self.arguments.large)
        tasks: list[Callable[[], None]] = [self.sample_nodes, self.run_backup, self.run_undo]
        tasks += [self.run_export, lambda: injector.check_erasure(self.is_running)]
        threads = [threading.Thread(target=self.repeat_task, args=(task,)) for task in tasks]
        for thread in threads:
            thread.start()
        try:
            self.inject_faults()
        except BaseException:
            shared.is_aborted.value = True
            raise
        finally:
            shared.is_running.value = False
            for process in clients:
                process.join()
            client = Client("last", shared, self.recorder)
            for thread in threads:
                thread.join()
            reply = client.execute_until_final("COMMIT", "last", "INCR", "counters", "last", "n", 1)
            last_lsn = reply if isinstance(reply, int) else MAX_LSN
            is_feed_complete = wait_until(lambda: shared.feed_lsn.value >= last_lsn, 30)
            shared.is_feed_running.value = False
            consumer.join()
        if not is_feed_complete:
            raise NoVerdictError(f"the feed ends at {shared.feed_lsn.value}, before {last_lsn}")
        injector.inject_verify()
        for host in shared.hosts:
            read_all_rows(host, self.recorder, last_lsn)
        self.check_restores(last_lsn)

    def check_processes(self) -> None:
        counts, violations = self.injector.counts, self.injector.violations
        counts["peak memory in MiB"] = self.peak_memory_mib
        counts["slowest recovery in s"] = round(self.injector.max_recovery_s)
        if self.peak_memory_mib > MEMORY_LIMIT_MIB:
            violations["memory_limit"].append(f"a node had {self.peak_memory_mib} MiB")
        for path in self.arguments.directory.glob("*.log"):
            text = path.read_text(errors="replace")
            for line in re.findall(r".*panicked.*\n.*", text):
                violations["panic"].append(f"{path.name}: {line}")
            if path in [node.log_path for node in self.nodes]:
                counts.update({name: text.count(line) for name, line in LOG_EVENTS.items()})


def record_run(arguments: argparse.Namespace) -> None:
    """Writes the history, and the results of the fault injector to run.json."""
    arguments.directory.mkdir()
    create_bridge()
    addresses = [f"{get_host(index)}:{PORT}" for index in range(arguments.nodes)]
    nodes, errors = [], []
    try:
        for index in range(arguments.nodes):
            is_leaf = arguments.relay and index == arguments.nodes - 1
            upstream = f"--follow={addresses[-2]}" if is_leaf else f"--peers={','.join(addresses)}"
            options = [*NODE_OPTIONS, upstream]
            if arguments.sync_followers is not None:
                options.append(f"--sync-followers={arguments.sync_followers}")
            nodes.append(Node(index, arguments.binary, arguments.directory, options))
        run = Run(arguments, nodes)
        try:
            run.record_history()
        except ClusterFailedError as error:
            run.injector.violations["recovery"].append(str(error))
        except Exception:
            errors.append(traceback.format_exc())
        if run.shared.has_failed.value:
            errors.append("a client or a task has raised an exception")
        run.check_processes()
        names = "counts", "violations", "damage_times"
        result = {name: getattr(run.injector, name) for name in names} | {"errors": errors}
        (arguments.directory / "run.json").write_text(json.dumps(result))
    finally:
        for node in nodes:
            node.destroy()


def main() -> int:
    arguments = parse_arguments()
    if not arguments.check_only:
        if "HISTORY_CHECK_NAMESPACE" not in os.environ:
            os.environ["HISTORY_CHECK_NAMESPACE"] = "1"
            os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        record_run(arguments)
    gc.disable()
    result = json.loads((arguments.directory / "run.json").read_text())
    check = HistoryCheck(load_history(arguments.directory), result["damage_times"])
    try:
        check.run_checks()
    except Exception:
        result["errors"].append(traceback.format_exc())
    violations = result["violations"] | check.violations
    print("COUNTS", json.dumps(result["counts"] | check.counts, sort_keys=True))
    for kind, messages in violations.items():
        print(f"VIOLATION {kind}: {len(messages)}", *[m[:900] for m in messages[:3]], sep="\n  ")
    for error in result["errors"]:
        print("NO VERDICT", error)
    status = 2 if result["errors"] else 1 if violations else 0
    print("RESULT", ["passed", "failed", "no verdict"][status], *sys.argv[1:])
    return status


if __name__ == "__main__":
    sys.exit(main())
