"""Reads what a local node and its machine have consumed."""

import os
import socket
import ssl
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

Counters = dict[str, float]
BYTE_COUNTERS: dict[str, str] = {
    "log": "log_written_bytes",
    "flushed": "store_flushed_bytes",
    "compacted": "store_compacted_bytes",
}
INFO_TIMEOUT_S = 2
SECTOR_BYTES = 512


def encode_command(command: str) -> bytes:
    words = command.encode().split()
    return b"*%d\r\n%b" % (
        len(words),
        b"".join(b"$%d\r\n%b\r\n" % (len(word), word) for word in words),
    )


def create_tls_context() -> ssl.SSLContext | None:
    ca_file = os.environ.get("WAYBILL_TLS_CA")
    return ssl.create_default_context(cafile=ca_file) if ca_file else None


def open_connection(address: str, timeout_s: float | None = None) -> socket.socket:
    host, port = address.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), timeout_s)
    tls_context = create_tls_context()
    return tls_context.wrap_socket(connection, server_hostname=host) if tls_context else connection


def read_info(address: str) -> dict[str, str]:
    with open_connection(address, INFO_TIMEOUT_S) as connection:
        stream = connection.makefile("rb")
        if password := os.environ.get("WAYBILL_PASSWORD"):
            connection.sendall(encode_command(f"AUTH {password}"))
            stream.readline()
        connection.sendall(encode_command("INFO"))
        header = stream.readline()
        if not header.startswith(b"$"):
            raise ConnectionError(f"{address} answered INFO with {header!r}")
        lines = stream.read(int(header[1:])).decode().splitlines()
    return dict(line.split(":", 1) for line in lines)


def read_node_counters(pid: str, address: str) -> Counters:
    """Returns bytes, and CPU microseconds."""
    lines = Path(f"/proc/{pid}/io").read_text().splitlines()
    fields = read_info(address) | dict(line.split(":", 1) for line in lines)
    names = BYTE_COUNTERS | {"device": "write_bytes", "read": "read_bytes"}
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    cpu_micros = sum(map(int, ticks)) * 1e6 / os.sysconf("SC_CLK_TCK")
    counters = {name: int(fields[field]) for name, field in names.items()} | {"cpu": cpu_micros}
    return Counter(counters | read_thread_counters(pid))


def read_thread_counters(pid: str) -> Counters:
    """Returns the CPU microseconds, context switches and written bytes of the threads, by name."""
    counters: Counters = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            name = (task / "comm").read_text().strip()
            cpu_nanos, _, switch_count = map(int, (task / "schedstat").read_text().split())
            counters[f"cpu:{name}"] += cpu_nanos / 1000
            counters[f"switches:{name}"] += switch_count
            counters[f"written:{name}"] += int((task / "io").read_text().split()[3])
    return counters


def read_machine_counters(directory: str) -> Counters:
    """Returns the CPU ticks, and the requests and bytes of the block device of `directory`."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    counters = {"seconds": time.monotonic(), "ticks": sum(ticks), "steal_ticks": ticks[7]}
    counters["idle_ticks"] = ticks[3] + ticks[4]
    device = os.stat(directory).st_dev
    # tmpfs has no block device.
    with suppress(FileNotFoundError):
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        disk = [int(field) for field in path.read_text().split()]
        counters |= {"reads": disk[0], "read": disk[2] * SECTOR_BYTES}
        counters |= {"writes": disk[4], "written": disk[6] * SECTOR_BYTES}
        counters["request_seconds"] = disk[10] / 1000
    return Counter(counters)
