"""Nodes that each have a network namespace and an ext4 volume.

The caller must be root in private network and mount namespaces, so no packet leaves them.
"""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from history import ADMIN_PASSWORD, PORT, Connection

BRIDGE_HOST = "198.18.0.1"
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
ENVIRONMENT = os.environ | {
    "WAYBILL_ADMIN_PASSWORD": ADMIN_PASSWORD.decode(),
    "WAYBILL_PASSWORD": ADMIN_PASSWORD.decode(),
    "WAYBILL_INSECURE_NO_TLS": "true",
}


def run_shell(command: str) -> None:
    subprocess.run(["sh", "-ec", command], check=True)


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def create_bridge() -> None:
    run_shell(f"""mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns; ip link set lo up
        ip link add hub address 02:00:00:00:00:01 type bridge
        ip address add {BRIDGE_HOST}/24 dev hub; ip link set hub up""")


def get_host(index: int) -> str:
    return f"198.18.0.{10 + index}"


class Node:
    def __init__(self, index: int, binary: Path, directory: Path, options: list[str]) -> None:
        self.name, self.host, self.binary = f"n{index}", get_host(index), binary
        self.address, self.options = f"{self.host}:{PORT}", options
        self.volume, self.image = directory / self.name, directory / f"{self.name}.image"
        self.data_directory, self.log_path = self.volume / "data", directory / f"{self.name}.log"
        self.process: subprocess.Popen[bytes] | None = None
        # Held by another thread while it reads the volume, which could not be unmounted then.
        self.volume_lock = threading.Lock()
        self.is_mounted = False
        self.volume.mkdir()
        self.mac_address = f"02:00:00:00:01:{index:02x}"
        self.create_network()
        self.format_volume()

    def create_network(self) -> None:
        run_shell(f"""ip netns add {self.name}
            ip link add {self.name} master hub up type veth peer name eth0 netns {self.name}
            ip -n {self.name} address add {self.host}/24 dev eth0
            ip -n {self.name} link set eth0 address {self.mac_address} up
            ip -n {self.name} link set lo up""")

    def mount_volume(self) -> None:
        run_shell(f"mount -o loop,discard {self.image} {self.volume}")
        self.is_mounted = True

    def unmount_volume(self) -> None:
        with self.volume_lock:
            if self.is_mounted:
                run_shell(f"umount {self.volume}")
            self.is_mounted = False

    def format_volume(self) -> None:
        self.unmount_volume()
        run_shell(f"""rm -f {self.image}; truncate -s 3G {self.image}
            mkfs.ext4 -q -m 0 -J size=16 -N 20000 {self.image}""")
        self.mount_volume()

    def save_snapshot(self) -> Path:
        snapshot = self.image.with_suffix(f".{time.monotonic_ns()}.snapshot")
        self.control_volume(FIFREEZE)
        run_shell(f"cp --sparse=always {self.image} {snapshot}")
        self.control_volume(FITHAW)
        return snapshot

    def restore_snapshot(self, snapshot: Path) -> None:
        self.unmount_volume()
        snapshot.replace(self.image)
        self.mount_volume()

    def control_volume(self, request: int, argument: int = 0) -> None:
        descriptor = os.open(self.volume, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)

    def drop_packets(self, to_hosts: list[str], from_hosts: list[str]) -> None:
        """Replaces the packet filter of this node."""
        rules = "flush ruleset; add table ip faults"
        for hook, side, hosts in ("output", "daddr", to_hosts), ("input", "saddr", from_hosts):
            rules += f"; add chain ip faults {hook} {{ type filter hook {hook} priority 0; }}"
            rules += "".join(f"; add rule ip faults {hook} ip {side} {h} drop" for h in hosts)
        run_shell(f"ip netns exec {self.name} nft '{rules}'")

    def start_process(self) -> None:
        command = ["nsenter", f"--net=/run/netns/{self.name}", str(self.binary), "serve"]
        command += ["--data-dir", str(self.data_directory), "--listen", self.address]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                command + self.options, stdout=log, stderr=log, env=ENVIRONMENT
            )

    def send_signal(self, signal_number: int) -> None:
        if self.process:
            self.process.send_signal(signal_number)

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait(120)

    def get_exit_status(self) -> int | None:
        return self.process.poll() if self.process else None

    def get_info(self) -> dict[str, str]:
        with contextlib.closing(Connection(self.host, timeout_s=1)) as connection:
            reply = connection.execute("INFO")
        lines = reply.decode().splitlines() if isinstance(reply, bytes) else []
        return dict(line.split(":", 1) for line in lines)

    def get_peak_memory_mib(self) -> int:
        with contextlib.suppress(OSError, IndexError):
            status = Path(f"/proc/{self.process and self.process.pid}/status").read_text()
            return int(status.split("VmHWM:")[1].split()[0]) >> 10
        return 0

    def destroy(self) -> None:
        with contextlib.suppress(OSError):
            if self.is_mounted:
                self.control_volume(FITHAW)
        self.stop_process()
        self.unmount_volume()
        self.image.unlink(missing_ok=True)


def cut_power(nodes: list[Node]) -> None:
    """Drops the packets and the unsynced writes of `nodes`, and kills them."""
    run_shell("; ".join(f"ip link set {node.name} nomaster" for node in nodes))
    for node in nodes:
        node.control_volume(EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH)
        node.send_signal(signal.SIGKILL)
    for node in nodes:
        node.stop_process()
        node.unmount_volume()
        node.mount_volume()


def restore_power(node: Node) -> None:
    """Starts `node` with a new network stack, which has no connection and no packet filter."""
    run_shell(f"ip link delete {node.name}; ip netns delete {node.name}")
    node.create_network()
    node.start_process()
