"""The faults, and the checks that need a node's process or files instead of its replies."""

import collections
import contextlib
import os
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from cluster import (
    BRIDGE_HOST,
    ENVIRONMENT,
    FIFREEZE,
    FITHAW,
    Node,
    cut_power,
    restore_power,
    run_shell,
    wait_until,
)
from history import Connection
from workload import Client, SharedState, create_commit_id

RECOVERY_TIMEOUT_S = 90
# These lose no disk, so they may overlap any other fault.
TRANSIENT_FAULTS = [
    *("kill", "terminate", "freeze", "power_loss", "power_loss_series", "partition"),
    *("hung_disk", "hung_disk_power_loss", "full_disk", "switchover"),
]
# These start on a healthy cluster, and end when it is healthy again.
EXCLUSIVE_FAULTS = [
    *("empty_disk", "old_disk", "forked_disk", "table_bit", "log_bit", "long_outage"),
    *("cloned_disk", "voter_change", "verify"),
]


class ClusterFailedError(Exception):
    """The cluster has not recovered, so no further fault is injected."""


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b", buffering=0) as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 4]), offset)
        os.fsync(file.fileno())


def find_bytes(directory: Path, data: bytes) -> Iterator[tuple[Path, int]]:
    for path in sorted(directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            if (offset := path.read_bytes().find(data)) >= 0:
                yield path, offset


class FaultInjector:
    def __init__(self, nodes: list[Node], shared: SharedState, sync_followers: int) -> None:
        self.nodes, self.shared, self.sync_followers = nodes, shared, sync_followers
        self.random = random.Random(shared.seed)
        self.client = Client("injector", shared, None)
        self.counts: collections.Counter[str] = collections.Counter()
        self.violations: dict[str, list[str]] = collections.defaultdict(list)
        self.damage_times: dict[str, float] = {}
        self.damaged_node: Node | None = None
        self.max_recovery_s = 0.0

    def log_event(self, message: str) -> None:
        with (self.shared.directory / "events.log").open("a") as log:
            clock = time.strftime("%H:%M:%S", time.gmtime())
            print(f"{time.monotonic():.3f} {clock} {message}", file=log)

    def build_command(self, *arguments: object) -> list[str]:
        return [str(self.nodes[0].binary), *map(str, arguments)]

    def get_address_option(self) -> str:
        return "--address=" + ",".join(node.address for node in self.nodes)

    def run_tool(self, *arguments: object) -> tuple[int, str]:
        command = self.build_command(*arguments)
        result = subprocess.run(
            command, capture_output=True, text=True, env=ENVIRONMENT, timeout=300, check=False
        )
        output = (result.stdout[-1500:] + result.stderr[-1500:]).strip()
        self.log_event(f"{' '.join(command[1:])}: status {result.returncode}: {output[-700:]}")
        self.counts[f"{arguments[0]} with status {result.returncode}"] += 1
        return result.returncode, output

    def find_primary(self) -> Node | None:
        infos = [(node.get_info(), node) for node in self.nodes]
        primaries = [(int(i["term"]), node) for i, node in infos if i.get("role") == "primary"]
        return max(primaries, key=lambda primary: primary[0])[1] if primaries else None

    def choose_node(self) -> Node:
        primary = self.find_primary()
        return primary if primary and self.random.random() < 0.6 else self.random.choice(self.nodes)

    def choose_follower(self) -> Node:
        primary = self.find_primary()
        return self.random.choice([node for node in self.nodes if node is not primary])

    def choose_nodes(self) -> list[Node]:
        first = self.choose_node()
        others = [node for node in self.nodes if node is not first]
        count = self.random.choice([0, 0, 1, 2, len(others)])
        nodes = [first, *self.random.sample(others, count)]
        self.log_event("on " + " ".join(node.name for node in nodes))
        return nodes

    def sleep_randomly(self) -> None:
        time.sleep(self.random.choice([0.02, 0.2, 0.5, 1, 2, 4]))

    def is_healthy(self) -> bool:
        for node in self.nodes:
            status = node.get_exit_status()
            if status == 3 and node is self.damaged_node:
                # docs/repair.md: a start refuses damaged range tombstones.
                self.counts["starts that refused a damaged table file"] += 1
                self.repair_node(node)
            elif status is not None:
                raise ClusterFailedError(f"{node.name} has exited with status {status}")
        infos = [node.get_info() for node in self.nodes]
        primaries = [info for info in infos if info.get("role") == "primary"]
        if len(primaries) != 1 or any(
            info.get("state") != "serving"
            or int(info["lag_ms"]) >= 1000
            or info["damaged_file_count"] != "0"
            for info in infos
        ):
            return False
        voters = [value for name, value in primaries[0].items() if re.fullmatch(r"voter\d+", name)]
        return (
            primaries[0]["voter_change_pending"] == "0"
            and int(primaries[0]["sync_followers"]) == self.sync_followers
            and len(voters) >= max(3, 2 * self.sync_followers + 1)
            and all(any(info["node_id"] in voter for info in infos) for voter in voters)
        )

    def wait_until_healthy(self) -> None:
        start_time = time.monotonic()
        if not wait_until(self.is_healthy, RECOVERY_TIMEOUT_S):
            for node in self.nodes:
                self.log_event(f"{node.name}: {node.get_info()}")
            raise ClusterFailedError(f"the cluster is not healthy after {RECOVERY_TIMEOUT_S} s")
        self.max_recovery_s = max(self.max_recovery_s, time.monotonic() - start_time)
        self.log_event("healthy")

    def inject_fault(self, name: str) -> None:
        is_exclusive = name not in TRANSIENT_FAULTS
        if is_exclusive:
            self.wait_until_healthy()
        is_flooding = self.random.random() < 0.15
        self.counts["floods"] += is_flooding
        if is_flooding:
            self.shared.is_flooding.value = True
            time.sleep(1.5)
            self.shared.is_flooding.value = False
        self.inject_fault_without_wait(name)
        if is_exclusive or self.random.random() < 0.5:
            self.wait_until_healthy()

    def inject_fault_without_wait(self, name: str) -> None:
        self.log_event(f"fault {name}")
        self.counts[f"fault {name}"] += 1
        getattr(self, f"inject_{name}")()

    def inject_overlapping_fault(self) -> None:
        if self.random.random() < 0.5:
            time.sleep(self.random.random())
            names = "kill", "partition", "freeze", "power_loss", "switchover"
            self.inject_fault_without_wait(self.random.choice(names))

    def disturb_nodes(self, start: Callable[[Node], object], end: Callable[[Node], object]) -> None:
        nodes = self.choose_nodes()
        for node in nodes:
            start(node)
        self.sleep_randomly()
        for node in nodes:
            end(node)

    def inject_kill(self) -> None:
        self.disturb_nodes(Node.stop_process, Node.start_process)

    def inject_terminate(self) -> None:
        self.disturb_nodes(lambda node: node.stop_process(signal.SIGTERM), Node.start_process)

    def inject_freeze(self) -> None:
        self.disturb_nodes(
            lambda node: node.send_signal(signal.SIGSTOP),
            lambda node: node.send_signal(signal.SIGCONT),
        )

    def inject_hung_disk(self) -> None:
        self.disturb_nodes(
            lambda node: node.control_volume(FIFREEZE), lambda node: node.control_volume(FITHAW)
        )

    def inject_hung_disk_power_loss(self) -> None:
        """Whatever the nodes hold only in memory while their writes block is lost."""
        nodes = self.choose_nodes()
        for node in nodes:
            node.control_volume(FIFREEZE)
        time.sleep(self.random.random())
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        for node in nodes:
            node.control_volume(FITHAW)
        cut_power(nodes)
        self.counts["power losses of a node"] += len(nodes)
        for node in nodes:
            restore_power(node)

    def inject_full_disk(self) -> None:
        def fill_volume(node: Node) -> None:
            with (node.volume / "ballast").open("wb") as file:
                offset = 0
                for length in 1 << 28, 1 << 24, 1 << 20, 1 << 12:
                    with contextlib.suppress(OSError):
                        while True:
                            os.posix_fallocate(file.fileno(), offset, length)
                            offset += length
            time.sleep(0.5)

        self.disturb_nodes(fill_volume, lambda node: (node.volume / "ballast").unlink())

    def inject_power_loss(self) -> None:
        cut_power(nodes := self.choose_nodes())
        self.counts["power losses of a node"] += len(nodes)
        self.sleep_randomly()
        for node in nodes:
            restore_power(node)

    def inject_power_loss_series(self) -> None:
        """Hits nodes that are still recovering, or have just been elected."""
        for _ in range(4):
            cut_power(nodes := self.choose_nodes())
            self.counts["power losses of a node"] += len(nodes)
            for node in nodes:
                restore_power(node)
            wait_until(self.find_primary, 2)
            time.sleep(self.random.choice([0, 0.05, 0.3]))

    def inject_partition(self) -> None:
        """The clients still reach both sides. A third of the partitions are one-way."""
        side = self.choose_nodes()[:2]
        hosts = [node.host for node in self.nodes if node not in side]
        if self.random.random() < 0.25:
            hosts = hosts[1:]
        directions = self.random.choice([(hosts, hosts)] * 4 + [(hosts, []), ([], hosts)])
        for node in side:
            node.drop_packets(*directions)
        time.sleep(0.5)
        self.sleep_randomly()
        for node in side:
            node.drop_packets([], [])

    def inject_switchover(self) -> None:
        self.run_tool("promote", "--address", self.choose_follower().address)

    def inject_voter_change(self) -> None:
        node = self.choose_follower()
        self.run_tool("member", "remove", node.address, self.get_address_option())
        self.inject_fault_without_wait(self.random.choice(["kill", "partition", "power_loss"]))
        arguments = "member", "add", node.address, self.get_address_option()
        for _ in range(10):
            if self.run_tool(*arguments)[0] == 0:
                break
            time.sleep(0.5)

    def inject_empty_disk(self) -> None:
        node = self.choose_node() if self.sync_followers else self.choose_follower()
        self.log_event(f"on {node.name}")
        old_node_id = node.get_info().get("node_id")
        cut_power([node])
        node.format_volume()
        restore_power(node)
        if self.sync_followers:
            self.inject_overlapping_fault()
        if not wait_until(self.is_healthy, 15):
            # The runbook of docs/failover.md, for a quorum that needs the lost voter.
            self.run_tool("member", "remove", old_node_id, "--lost", self.get_address_option())

    def roll_back_disk(self, node: Node, snapshot: Path) -> None:
        """Leaves `node` without power."""
        self.wait_until_healthy()
        if not self.sync_followers and node is self.find_primary():
            # With k = 0, only the commits that a follower has are promised to survive.
            node.drop_packets([BRIDGE_HOST], [])
            time.sleep(1.5)
        cut_power([node])
        node.restore_snapshot(snapshot)

    def inject_old_disk(self) -> None:
        node = self.choose_node()
        self.log_event(f"on {node.name}")
        snapshot = node.save_snapshot()
        self.sleep_randomly()
        if self.sync_followers:
            self.inject_overlapping_fault()
        self.roll_back_disk(node, snapshot)
        restore_power(node)
        self.inject_overlapping_fault()

    def inject_cloned_disk(self) -> None:
        """A node without a vote starts from a snapshot of another, beside the original."""
        original, primary = self.choose_node(), self.find_primary() or self.nodes[0]
        voters = str([value for name, value in primary.get_info().items() if "voter" in name])
        nodes = [node for node in self.nodes if node.address not in voters and node is not original]
        if not nodes or not self.sync_followers:
            self.counts["clones without a spare node"] += 1
            return
        self.log_event(f"of {original.name} on {nodes[0].name}")
        snapshot = original.save_snapshot()
        cut_power(nodes[:1])
        nodes[0].restore_snapshot(snapshot)
        self.sleep_randomly()
        if self.random.random() < 0.5:
            original.drop_packets(self.shared.hosts, self.shared.hosts)
        restore_power(nodes[0])
        self.sleep_randomly()
        original.drop_packets([], [])
        self.inject_overlapping_fault()

    def inject_forked_disk(self) -> None:
        """The primary returns from a snapshot with frames that its original has lost unsynced."""
        node = self.find_primary() or self.choose_node()
        self.log_event(f"on {node.name}")
        connection = Connection(node.host, timeout_s=0.5)
        connection.execute("PING")
        node.drop_packets([BRIDGE_HOST, *self.shared.hosts], [])
        snapshot = node.save_snapshot()
        run_shell(f"cp --sparse=always {snapshot} {snapshot}.original")
        connection.execute("COMMIT", "-", "PUT", "filler", "forked", 1, "data", time.time())
        cut_power([node])
        segments = {path: path.read_bytes() for path in node.data_directory.glob("wal/*.wal")}
        node.restore_snapshot(Path(f"{snapshot}.original"))
        restore_power(node)
        self.sleep_randomly()
        self.inject_overlapping_fault()
        self.wait_until_healthy()
        # With k = 0, a primary whose disk lacks its last term waits for an operator.
        while not self.sync_followers and node is self.find_primary():
            self.inject_fault_without_wait("switchover")
            self.wait_until_healthy()
        self.roll_back_disk(node, snapshot)
        for path, data in segments.items():
            if path.exists():
                path.write_bytes(data)
        restore_power(node)
        self.inject_overlapping_fault()

    def inject_table_bit(self) -> None:
        node = self.damaged_node = self.choose_node()
        self.damage_times.setdefault(node.host, time.monotonic())
        old_count = node.get_info().get("repaired_file_count")
        paths = sorted((node.data_directory / "store").glob("*.sst"))[:-3]
        damaged_paths = []
        for path in self.random.sample(paths, min(len(paths), self.random.choice([1, 3, 12]))):
            with contextlib.suppress(FileNotFoundError, ValueError, IndexError):
                flip_bit(path, offset := self.random.randrange(path.stat().st_size))
                damaged_paths.append(path)
                self.log_event(f"flipped a bit at {offset} of {path}")

        def is_detected() -> bool:
            info = node.get_info()
            return (
                info.get("repaired_file_count", old_count) != old_count
                or info.get("damaged_file_count", "0") != "0"
                or not any(path.exists() for path in damaged_paths)
            )

        self.counts["flipped bits in table files"] += len(damaged_paths)
        self.counts["undetected flips in table files"] += not wait_until(is_detected, 15)
        self.inject_overlapping_fault()

    def inject_log_bit(self) -> None:
        """Flips a bit of an acknowledged frame. A start must refuse it, and a repair restore it."""
        node, marker = self.choose_node(), os.urandom(16).hex()
        self.log_event(f"on {node.name}")
        lsn = self.client.execute_until_final("COMMIT", marker, "DELETE", "filler", "marker")
        if not wait_until(
            lambda: all(int(n.get_info().get("durable_lsn", 0)) >= lsn for n in self.nodes), 10
        ):
            return
        node.stop_process()
        location = next(find_bytes(node.data_directory / "wal", marker.encode()), None)
        if location:
            flip_bit(*location)
            self.damage_times.setdefault(node.host, time.monotonic())
        node.start_process()
        if not location:
            self.counts["markers that were not found in the log"] += 1
            return
        wait_until(lambda: node.get_exit_status() or node.get_info().get("state") == "serving", 60)
        self.counts[f"starts on a damaged log with status {node.get_exit_status()}"] += 1
        if node.get_exit_status() != 3:
            checkpoint_lsn = int(re.findall(r"checkpoint_lsn=(\d+)", node.log_path.read_text())[-1])
            if checkpoint_lsn < lsn:
                self.violations["log_damage"].append(f"{node.name} starts despite LSN {lsn}")
            node.stop_process()
        self.repair_node(node)

    def repair_node(self, node: Node) -> None:
        for _ in range(5):
            arguments = "repair", "--data-dir", node.data_directory, self.get_address_option()
            status, output = self.run_tool(*arguments)
            if status == 0:
                break
            time.sleep(1)
        else:
            raise ClusterFailedError(f"the repair of {node.name} is refused: {output}")
        run_shell(f"rm -rf {node.data_directory}/damaged-[0-9]*")
        node.start_process()

    def inject_long_outage(self) -> None:
        """Stops a follower for longer than the log is retained, while other faults go on."""
        node = self.choose_follower()
        self.log_event(f"on {node.name}")
        node.send_signal(signal.SIGSTOP)
        self.shared.is_flooding.value = True
        time.sleep(3)
        self.shared.is_flooding.value = False
        time.sleep(19)
        node.send_signal(signal.SIGCONT)
        self.inject_overlapping_fault()

    def inject_verify(self) -> None:
        status, output = self.run_tool("verify", self.get_address_option())
        # A digest can be the first to read a flipped bit, whose repair then starts.
        for _ in range(12):
            match = re.search(r"([\d.]+):\d+ has no digest: CORRUPT .*checksum", output)
            if not match or match[1] not in self.damage_times:
                break
            self.wait_until_healthy()
            status, output = self.run_tool("verify", self.get_address_option())
        if status:
            self.violations["verify"].append(output)

    def inject_undeclared_loss(self) -> None:
        """A negative control for k = 0: discards acknowledged commits, so the check must fail."""
        primary, successor = self.find_primary(), self.choose_follower()
        assert primary
        hosts = [node.host for node in self.nodes]
        primary.drop_packets(hosts, hosts)
        time.sleep(1)
        self.run_tool("promote", "--address", successor.address, "--accept-data-loss")
        primary.drop_packets([], [])

    def check_erasure(self, is_running: Callable[[], bool]) -> None:
        """Deletes a value and purges it. No node may have it in `store` after exit status 0."""
        client, key = Client("eraser", self.shared, None), create_commit_id()
        # An index would escape the bytes 0 and 1.
        value = bytes(random.sample(range(2, 256), 48))
        client.execute_until_final("INDEX.CREATE", "-", "erased", "by_data", 1, "data")
        # The second row keeps the file alive, so that only the purge removes the value.
        puts = ["PUT", "erased", key, 1, "data", value, "PUT", "erased", f"{key}+", 1, "data", 1]
        client.execute_until_final("COMMIT", key, *puts, "RETURN", "erased", key, 1, "data")
        client.execute_until_final("DB.CHECKPOINT")
        was_stored = any(self.find_stored_value(value))
        deletion = random.choice(
            [("DELETE", "erased", key), ("DELETERANGE", "erased", key, f"{key}!")]
        )
        client.execute_until_final("COMMIT", create_commit_id(), *deletion)
        while is_running():
            if (
                self.run_tool("purge", "erased", "--timeout=100s", self.get_address_option())[0]
                == 0
            ):
                self.counts["purges of a value that was found before"] += was_stored
                for path in self.find_stored_value(value):
                    self.violations["erasure"].append(f"{path} has the value after the purge")
                return
            time.sleep(1)

    def find_stored_value(self, value: bytes) -> list[str]:
        paths = []
        for node in self.nodes:
            with node.volume_lock, contextlib.suppress(OSError):
                paths += [str(p) for p, _ in find_bytes(node.data_directory / "store", value[8:])]
        return paths
