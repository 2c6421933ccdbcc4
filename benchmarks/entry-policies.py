#!/usr/bin/env python3
"""Compares the values of WAYBILL_ENTRY_POLICY on hot and on imported rows.

Usage: entry-policies.py WAYBILL DIRECTORY
"""

import os
import random
import shutil
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import hiredis

BINARY, DIRECTORY, PORT = sys.argv[1], Path(sys.argv[2]), 17942


def execute(commands: list[str]) -> list:
    request = b"".join(hiredis.pack_command(tuple(command.split())) for command in commands)
    with socket.create_connection(("127.0.0.1", PORT)) as connection:
        threading.Thread(target=connection.sendall, args=(request,)).start()
        reader, replies = hiredis.Reader(), []
        while len(replies) < len(commands):
            reader.feed(connection.recv(1 << 20))
            while (reply := reader.gets()) is not False:
                assert not isinstance(reply, Exception), reply
                replies.append(reply)
    return replies


def get_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure_query(query: str, ending: str) -> str:
    """Follows cursors until a row is found or, for a count, to the end."""
    times = []
    for _ in range(5):
        start_time, cursor = time.perf_counter(), ""
        while cursor is not None:
            [[_, [[next_cursor, result]]]] = execute([f"READ FIND t {query}{cursor} {ending}"])
            is_done = next_cursor is None or (ending != "COUNT" and result)
            cursor = None if is_done else f" CURSOR {next_cursor.decode()}"
        times.append(time.perf_counter() - start_time)
    return f"{1000 * sorted(times)[2]:.2f}"


def report_state(pid: int) -> str:
    count = measure_query("INDEX by_status EQ 1 3", "COUNT")
    oldest = measure_query("INDEX by_time", "LIMIT 10")
    start_seconds, start_time = get_cpu_seconds(pid), time.monotonic()
    while any(index[-3] == 0 for index in execute(["INDEX.LIST"])[0][1]):
        time.sleep(0.1)
    sweep = f"{time.monotonic() - start_time:.1f} s, {get_cpu_seconds(pid) - start_seconds:.1f} CPU"
    swept_count = measure_query("INDEX by_status EQ 1 3", "COUNT")
    return f"count {count} ms, oldest {oldest} ms, sweep {sweep}, then count {swept_count} ms"


def format_put(key: int, step: int) -> str:
    return f"PUT t {key:08} 3 status {random.randrange(8)} time {step} text {random.randbytes(50).hex()}"


def import_rows(keys: range, first_step: int) -> None:
    [import_id] = execute(["IMPORT.BEGIN"])
    puts = [format_put(key, first_step + key) for key in random.sample(keys, len(keys))]
    parts = [" ".join(puts[start : start + 5000]) for start in range(0, len(puts), 5000)]
    commands = [f"IMPORT.PART {import_id} {index} {part}" for index, part in enumerate(parts)]
    execute([*commands, f"COMMIT - IMPORT {import_id} {len(parts)}"])


def run_hot_case() -> None:
    execute([f"COMMIT - {format_put(random.randrange(20_000), step)}" for step in range(1_000_000)])


def run_import_case() -> None:
    import_rows(range(500_000), 1_000_000)


for case, policy in [
    *[(run_hot_case, policy) for policy in ("hybrid", "validated")] * 3,
    *[(run_import_case, policy) for policy in ("hybrid", "eager")] * 3,
]:
    random.seed(1)
    subprocess.run([BINARY, "init", "--data-dir", DIRECTORY], check=True, capture_output=True)
    server = subprocess.Popen(
        [BINARY, "serve", "--data-dir", DIRECTORY, "--listen", f"127.0.0.1:{PORT}"],
        env={"WAYBILL_ENTRY_POLICY": policy},
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    try:
        server.stdout.readline()
        time.sleep(0.5)
        execute(["TABLE.CREATE t status INT time INT text TEXT"])
        execute(["INDEX.CREATE - t by_status 1 status", "INDEX.CREATE - t by_time 1 time"])
        if case is run_import_case:
            import_rows(range(500_000), 0)
            report_state(server.pid)
            execute(["DB.CHECKPOINT"])
        initial_seconds = get_cpu_seconds(server.pid)
        case()
        seconds = get_cpu_seconds(server.pid) - initial_seconds
        print(
            f"{case.__name__} {policy}: {seconds:.2f} CPU; {report_state(server.pid)}", flush=True
        )
    finally:
        server.kill()
        server.wait()
        shutil.rmtree(DIRECTORY)
