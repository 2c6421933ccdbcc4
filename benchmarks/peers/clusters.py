"""Starts, stops and inspects a loopback cluster of each compared system."""

import os
import shutil
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

PEERS_SCRIPT = Path(__file__).with_name("peers.sh")
SCRIPT_TIMEOUT_S = 300
HUGE_PAGE_COUNT_PATH = Path("/sys/kernel/mm/hugepages/hugepages-2048kB/nr_hugepages")
# The shared memory of one node with the settings of peers.sh.
POSTGRES_HUGE_PAGE_COUNT = 2300


@dataclass
class Settings:
    work_directory: Path
    base_port: int
    follower_count: int
    # One taskset list per node, primary first; empty for no affinity.
    node_cpu_lists: list[str]
    waybill_binary: Path
    # The followers that must have synced a commit before its reply: 0 or 1.
    sync_follower_count: int = 0


def pin_command(command, cpu_list):
    return ["taskset", "-c", cpu_list, *command] if cpu_list else command


def parse_cpu_list(cpu_list):
    """Returns the CPUs of a taskset list such as "0-3,8"."""
    ranges = [part.split("-") for part in cpu_list.split(",") if part]
    return {cpu for bounds in ranges for cpu in range(int(bounds[0]), int(bounds[-1]) + 1)}


@contextmanager
def reserve_postgres_huge_pages(node_count):
    """Adds huge pages for `node_count` nodes to the kernel's pool, and removes them afterwards."""
    if not os.access(HUGE_PAGE_COUNT_PATH, os.W_OK):
        print(f"cannot write {HUGE_PAGE_COUNT_PATH}; PostgreSQL may be slower", file=sys.stderr)
        yield
        return
    initial_count = int(HUGE_PAGE_COUNT_PATH.read_text())
    expected_count = initial_count + node_count * POSTGRES_HUGE_PAGE_COUNT
    try:
        HUGE_PAGE_COUNT_PATH.write_text(str(expected_count))
        if (count := int(HUGE_PAGE_COUNT_PATH.read_text())) < expected_count:
            print(f"got {count} of {expected_count} huge pages for PostgreSQL", file=sys.stderr)
        yield
    finally:
        HUGE_PAGE_COUNT_PATH.write_text(str(initial_count))


def list_process_tree(pid):
    """Returns `pid` and the pids of its live children."""
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return [pid, *map(int, children)]


class Cluster:
    """A primary (node 0) and its followers. Subclasses manage the processes."""

    def __init__(self, system, settings):
        self.system = system
        self.settings = settings
        self.data_directory = settings.work_directory / "data" / system
        node_count = settings.follower_count + 1
        self.addresses = [f"127.0.0.1:{settings.base_port + index}" for index in range(node_count)]

    def destroy(self):
        self.kill_nodes()
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def signal_node(self, index, signal_number):
        for pid in list_process_tree(self.get_pid(index)):
            os.kill(pid, signal_number)

    def assign_primary_cpus(self, has_reads):
        """Without reads, PostgreSQL's primary also gets the followers' CPUs, as only it can use
        more than its own."""
        cpu_lists = self.settings.node_cpu_lists
        if self.system == "postgres" and cpu_lists:
            cpus = parse_cpu_list(cpu_lists[0] if has_reads else ",".join(cpu_lists))
            for pid in list_process_tree(self.get_pid(0)):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(pid, cpus)

    def get_usage(self, indexes):
        """Returns the CPU seconds and the written bytes of nodes, with their exited children."""
        tick_count = written_bytes = 0
        for index in indexes:
            for pid in list_process_tree(self.get_pid(index)):
                try:
                    stat = Path(f"/proc/{pid}/stat").read_text()
                    io_lines = Path(f"/proc/{pid}/io").read_text().splitlines()
                except (FileNotFoundError, ProcessLookupError):
                    continue
                tick_count += sum(map(int, stat.rpartition(")")[2].split()[11:15]))
                written_bytes += int(dict(line.split(": ") for line in io_lines)["write_bytes"])
        return tick_count / os.sysconf("SC_CLK_TCK"), written_bytes


class PeerCluster(Cluster):
    """Another database, through peers.sh."""

    def install_binaries(self):
        if not (self.settings.work_directory / "peers" / self.system).exists():
            self.run_script("install")

    def start_nodes(self):
        self.run_script("start")

    def kill_nodes(self):
        self.run_script("kill")

    def kill_primary(self):
        self.run_script("kill-primary")

    def truncate_log(self):
        self.run_script("checkpoint")

    def get_pid(self, index):
        return int((self.data_directory / f"node{index}.pid").read_text())

    def run_script(self, command):
        prefix = self.settings.work_directory / "peers"
        environment = os.environ | {
            "BASE_PORT": str(self.settings.base_port),
            "REPLICA_COUNT": str(self.settings.follower_count),
            "SYNC_REPLICAS": str(self.settings.sync_follower_count),
            "CPU_LISTS": " ".join(self.settings.node_cpu_lists),
        }
        arguments = [PEERS_SCRIPT, command, self.system, prefix, self.data_directory.parent]
        subprocess.run(
            arguments,
            env=environment,
            stdout=subprocess.DEVNULL,
            check=True,
            timeout=SCRIPT_TIMEOUT_S,
        )


class WaybillCluster(Cluster):
    """Waybill with its default settings, apart from the number of synchronous followers."""

    def __init__(self, settings):
        super().__init__("waybill", settings)
        self.serve_options = [f"--sync-followers={settings.sync_follower_count}"]
        self.processes = {}

    def start_nodes(self):
        binary = self.settings.waybill_binary
        primary_directory = self.data_directory / "node0"
        if not primary_directory.exists():
            command = [binary, "init", "--data-dir", primary_directory]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        for index in range(len(self.addresses)):
            if index not in self.processes:
                self.start_node(index)

    def start_node(self, index):
        directory = self.data_directory / f"node{index}"
        command = [self.settings.waybill_binary, "serve", "--data-dir", directory]
        command += ["--listen", self.addresses[index], *self.serve_options]
        command += ["--follow", self.addresses[0]] if index else []
        cpu_lists = self.settings.node_cpu_lists
        command = pin_command(command, cpu_lists[index] if cpu_lists else None)
        with directory.with_suffix(".log").open("a") as log:
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        self.processes[index] = process
        if not process.stdout.readline():
            raise RuntimeError(f"node {index} exited: {Path(log.name).read_text()[-500:]}")

    def kill_nodes(self):
        for process in self.processes.values():
            process.kill()
        while self.processes:
            self.processes.popitem()[1].communicate()

    def kill_primary(self):
        process = self.processes.pop(0)
        process.send_signal(signal.SIGKILL)
        process.communicate()

    def truncate_log(self):
        """Does nothing: Waybill checkpoints and truncates during the measurements."""

    def get_pid(self, index):
        return self.processes[index].pid
