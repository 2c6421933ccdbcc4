#!/usr/bin/env python3
"""Measures when half, 90% and all of the nodes expose a commit, and which node is the last.

usage: waybill bench --json | track-commits.py ADDRESS ...

It polls every node from one machine, so all times are on one clock, and their resolution is a
round trip plus the polling interval. They count from the first node that exposes the commit.
The records of the generator pass through; those of imports gain the same three times.
"""

import argparse
import bisect
import collections
import json
import socket
import statistics
import sys
import threading
import time

POLL_INTERVAL_SECONDS = 0.003
SETTLE_SECONDS = 1
SAMPLE_COUNT = 5000
REQUEST = b"*4\r\n$4\r\nREAD\r\n$3\r\nGET\r\n$9\r\nshipments\r\n$1\r\n-\r\n"

# The LSNs that a node has reported, in ascending order, each with the time of its first report.
Timeline = list[tuple[int, float]]


def poll_node(address: str, timeline: Timeline) -> None:
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port))) as connection:
        reader = connection.makefile("rb")
        while True:
            time.sleep(POLL_INTERVAL_SECONDS)
            connection.sendall(REQUEST)
            if reader.readline().startswith(b"-"):
                continue  # The table does not exist yet, or the node refuses reads.
            lsn, _, _ = (reader.readline() for _ in range(3))
            if not timeline or int(lsn[1:]) > timeline[-1][0]:
                timeline.append((int(lsn[1:]), time.monotonic()))


def list_delays(timelines: dict[str, Timeline], lsn: int) -> list[tuple[float, str]]:
    """Returns the ms from the first node's exposure of `lsn` to each node's, in ascending order."""
    times = sorted(
        (timeline[bisect.bisect_left(timeline, (lsn, 0))][1], address)
        for address, timeline in timelines.items()
    )
    return [((exposure_time - times[0][0]) * 1e3, address) for exposure_time, address in times]


def select_milestones(delays: list[tuple[float, str]]) -> dict[str, float]:
    fractions = {"half": 0.5, "90%": 0.9, "last": 1}
    return {
        name: round(delays[int(fraction * len(delays) + 0.5) - 1][0], 1)
        for name, fraction in fractions.items()
    }


def summarize_commits(timelines: dict[str, Timeline], lsns: range) -> dict[str, object]:
    samples = sorted((list_delays(timelines, lsn) for lsn in lsns), key=lambda delays: delays[-1])
    milestones = [select_milestones(delays) for delays in samples]
    percentiles = {
        name: statistics.quantiles([row[name] for row in milestones], n=100, method="inclusive")
        for name in milestones[0]
    }
    slowest_samples = samples[-len(samples) // 100 :]
    return {
        "type": "exposure",
        "p50_ms": {name: round(values[49], 1) for name, values in percentiles.items()},
        "p99_ms": {name: round(values[98], 1) for name, values in percentiles.items()},
        "last_node": collections.Counter(delays[-1][1] for delays in samples),
        "last_node_of_slowest": collections.Counter(delays[-1][1] for delays in slowest_samples),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("addresses", nargs="+", help="every node, as HOST:PORT")
    timelines: dict[str, Timeline] = {address: [] for address in parser.parse_args().addresses}
    for arguments in timelines.items():
        threading.Thread(target=poll_node, args=arguments, daemon=True).start()
    imports, window_lsns = [], []
    for line in sys.stdin:
        record = json.loads(line)
        if record["type"] == "import":
            imports.append(record)
            continue
        print(line, end="", flush=True)
        window_lsns.append(max(timeline[-1][0] for timeline in timelines.values()))
    # A commit that a node has not exposed by now counts with this time, which is a lower bound.
    time.sleep(SETTLE_SECONDS)
    timelines = {
        address: [*timeline, (sys.maxsize, time.monotonic())]
        for address, timeline in timelines.items()
    }
    for record in imports:
        delays = list_delays(timelines, record["lsn"])
        record |= {"exposure_ms": select_milestones(delays), "last_node": delays[-1][1]}
        print(json.dumps(record))
    # The end of the first window is the earliest sign that the preload is over.
    first_lsn, last_lsn = window_lsns[0], window_lsns[-1]
    lsns = range(first_lsn, last_lsn, max((last_lsn - first_lsn) // SAMPLE_COUNT, 1))
    print(json.dumps(summarize_commits(timelines, lsns)))


if __name__ == "__main__":
    main()
