#!/usr/bin/env python3
"""Runs the ledger load on Waybill for a long time, and prints one CSV row per 10 s window.

Takes the options of compare.py: the first of --rates, for --ledger-duration seconds. It builds
nothing, so run compare.py first.
"""

import json
import socket
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

from clusters import WaybillCluster
from compare import create_settings, format_field, parse_options
from measurements import Session

HEADER = "end_s,commit_rate,p50_ms,p99_ms,max_ms,read_p99_ms,lag_ms,primary_mib,follower_mib,runs"


def get_resident_mib(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmRSS:")[2].split()[0]) // 1024


def get_max_run_count(address):
    host, _, port = address.partition(":")
    with socket.create_connection((host, int(port)), timeout=10) as connection:
        connection.sendall(b"*1\r\n$4\r\nINFO\r\n")
        reply = connection.makefile("rb")
        info = reply.read(int(reply.readline()[1:]))
    return int(info.partition(b"store_max_run_count:")[2].split()[0])


def print_window(cluster, window):
    commits = window["commits"]
    memory_mib = [get_resident_mib(cluster.get_pid(index)) for index in sorted(cluster.processes)]
    row = [window["end_s"], commits["rate"]]
    row += [commits["latency_ms"][name] for name in ("p50", "p99", "max")]
    row += [window["reads"]["latency_ms"]["p99"], window["lag_ms"]["max"]]
    row += [memory_mib[0], max(memory_mib[1:], default=0)]
    row += [max(map(get_max_run_count, cluster.addresses))]
    print(*map(format_field, row), sep=",", flush=True)


def main():
    options = parse_options(__doc__)
    cluster = WaybillCluster(replace(create_settings(options), sync_follower_count=1))
    session = Session(cluster, options)
    arguments = ["--commit-rate", options.rates["waybill"][0]]
    arguments += ["--duration", options.ledger_duration, "--import-rows", options.import_rows]
    try:
        session.recreate_cluster()
        print(HEADER)
        command = session.build_waybill_command(arguments)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
            for record in map(json.loads, generator.stdout):
                if record["type"] == "window":
                    print_window(cluster, record)
                elif record["type"] == "summary":
                    print(f"verdict: {record['verdict']}", file=sys.stderr)
    finally:
        cluster.destroy()
    sys.exit(generator.returncode)


if __name__ == "__main__":
    main()
