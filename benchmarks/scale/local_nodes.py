"""Runs local nodes and subcommands. WAYBILL names the binary. Needs `pip install redis`."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import redis

WAYBILL = os.environ.get("WAYBILL", "target/release/waybill")
# A node merges more eagerly after this time without commits.
IDLE_DELAY_S = 5
Record = dict[str, Any]


def print_result(step: str, **fields: Any) -> None:
    rounded = {
        name: round(value, 3) if isinstance(value, float) else value
        for name, value in fields.items()
    }
    print(json.dumps({"step": step, **rounded}), flush=True)


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def wait_until(condition: Callable[[], object], timeout_s: float = 600) -> float:
    """Returns the seconds until `condition` was true."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > timeout_s:
            raise TimeoutError(f"the condition is still false after timeout_s={timeout_s}")
        time.sleep(0.01)
    return time.monotonic() - start_time


def summarize_ms(durations_s: list[float]) -> dict[str, float]:
    ordered = sorted(durations_s)
    shares = {"p50": 0.5, "p99": 0.99, "max": 1}
    return {
        name: round(ordered[int(share * (len(ordered) - 1))] * 1000, 2)
        for name, share in shares.items()
    }


def sum_file_bytes(directory: Path, pattern: str = "**/*") -> int:
    total_bytes = 0
    with suppress(FileNotFoundError):
        for path in directory.glob(pattern):
            with suppress(FileNotFoundError):
                total_bytes += path.stat().st_size if path.is_file() else 0
    return total_bytes


def evict_page_cache(directory: Path) -> None:
    for path in directory.glob("**/*"):
        with suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_process_counters(pid: int) -> dict[str, int]:
    """Returns the fields of /proc/PID/io, and the memory fields of /proc/PID/status in KiB."""
    lines = (Path(f"/proc/{pid}/{name}").read_text().splitlines() for name in ("io", "status"))
    fields = (line.split() for part in lines for line in part)
    return {words[0][:-1]: int(words[1]) for words in fields if words[1:] and words[1].isdigit()}


@dataclass
class ToolResult:
    duration_s: float
    read_bytes: int
    written_bytes: int
    peak_resident_mib: int


def run_tool(*arguments: object) -> ToolResult:
    """Runs a subcommand, which must succeed. The bytes are those of `read` and `write` calls."""
    start_time = time.monotonic()
    command = [WAYBILL, *map(str, arguments), "--log-level", "warn"]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
    duration_s, counters = time.monotonic() - start_time, read_process_counters(process.pid)
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    assert process.returncode == 0, f"{arguments} has exited with {process.returncode}"
    return ToolResult(duration_s, counters["rchar"], counters["wchar"], usage.ru_maxrss // 1024)


class Node:
    """`waybill serve`, with its log in DIRECTORY.log. It is killed at the end of a `with` block."""

    def __init__(self, directory: Path, port: int, *options: object, wrapper: Sequence[str] = ()):
        self.directory, self.address = directory, f"127.0.0.1:{port}"
        self.command = [*wrapper, WAYBILL, "serve", "--data-dir", str(directory)]
        self.command += ["--listen", self.address, *map(str, options)]
        self.connection = redis.Connection(
            host="127.0.0.1", port=port, protocol=2, socket_timeout=None
        )
        self.process: subprocess.Popen[bytes] | None = None

    def __enter__(self) -> "Node":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop(signal.SIGKILL)

    def spawn(self, *options: object) -> None:
        with self.directory.with_suffix(".log").open("a") as log:
            command = [*self.command, *map(str, options)]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def start(self, *options: object) -> float:
        """Returns the seconds until the node serves."""
        self.spawn(*options)
        return wait_until(self.is_serving)

    def stop(self, signal_number: int = signal.SIGTERM) -> None:
        self.connection.disconnect()
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()

    def run_command(self, *words: object) -> Any:
        self.connection.send_command(*words)
        return self.connection.read_response()

    def get_info(self) -> dict[str, str]:
        return dict(line.split(":", 1) for line in self.run_command("INFO").decode().splitlines())

    def get_number(self, field: str) -> int:
        return int(self.get_info()[field])

    def get_counters(self) -> dict[str, int]:
        assert self.process
        return read_process_counters(self.process.pid)

    def read_log(self) -> str:
        return self.directory.with_suffix(".log").read_text()

    def settle_files(self) -> None:
        """Takes a checkpoint, and waits until the idle node has ended its merges."""
        self.run_command("DB.CHECKPOINT")
        store = self.directory / "store"

        def is_settled() -> bool:
            file_bytes = sum_file_bytes(store, "*.sst")
            time.sleep(IDLE_DELAY_S + 1)
            return file_bytes == self.get_number("store_file_bytes")

        wait_until(is_settled)

    def is_serving(self) -> bool:
        assert self.process
        assert self.process.poll() is None, f"{self.directory} has exited; see its log"
        with suppress(redis.ConnectionError):
            return self.get_info()["state"] == "serving"
        return False


@contextmanager
def run_ledger_load(
    nodes: Sequence[Node], *options: object, damaged_path: Path | None = None
) -> Iterator[Record]:
    """Runs `waybill bench` beside the block, and then until its end. Fills in its summary.

    `bench` counts `CORRUPT` as a wrong answer and quotes only the first, which may name
    `damaged_path`.
    """
    addresses = ",".join(node.address for node in nodes)
    command = [WAYBILL, "bench", "--address", addresses, "--json", *map(str, options)]
    figures: Record = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.stderr
        try:
            next(line for line in process.stderr if line.startswith(b"measuring"))
            yield figures
            output, errors = process.communicate()
        finally:
            process.kill()
    summary = json.loads(output.splitlines()[-1])
    assert summary["type"] == "summary", errors
    if first := summary["wrong_answers"]["first"]:
        assert first.startswith(f"CORRUPT corruption in {damaged_path} "), summary
        figures["corrupt_reply_count"] = summary["wrong_answer_count"]
    for traffic in ("commits", "reads"):
        figures[traffic] = {"rate": summary[traffic]["rate"], **summary[traffic]["latency_ms"]}
    figures |= {name: summary[name] for name in ("acknowledged_commit_count", "errors")}
