"""Measures commits and then reads for one second each, on CONCURRENCY threads.

Usage: python throughput.py PRIMARY FOLLOWER CONCURRENCY, after `TABLE.CREATE counters n INT`.
"""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from waybill import Client, Table, Transaction


@dataclass
class Counter:
    n: int


def measure_rate(concurrency: int, request: Callable[[str], object]) -> int:
    def run_worker(index: int) -> int:
        request_count = 0
        while time.monotonic() - start < 1:
            request(str(index))
            request_count += 1
        return request_count

    start = time.monotonic()
    with ThreadPoolExecutor(concurrency) as executor:
        return round(sum(executor.map(run_worker, range(concurrency))) / (time.monotonic() - start))


counters, concurrency = Table("counters", Counter), int(sys.argv[3])
with Client(sys.argv[1:3]) as client:
    rate = measure_rate(
        concurrency, lambda key: client.commit(Transaction().increment(counters, key, "n"))
    )
    print(rate, "commits/s")
    print(measure_rate(concurrency, lambda key: client.get(counters, key)), "reads/s")
