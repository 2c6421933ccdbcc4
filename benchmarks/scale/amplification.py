#!/usr/bin/env python3
"""Loads shipments into a new node in bursts, and prints its write amplification after each."""

import argparse
import subprocess
import time

from monitor import read_info

# Longer than the time after which a node considers itself idle.
PAUSE_SECONDS = 7


def load_shipments(waybill, address, shipment_count):
    no_requests = ["--commit-rate=0", "--read-rate=0", "--import-interval=0"]
    command = [waybill, "bench", f"--address={address}", f"--shipments={shipment_count}"]
    command += [*no_requests, "--warm-up=0", "--duration=1"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def wait_for_merges(address):
    previous_bytes = None
    while (compacted_bytes := read_info(address)["store_compacted_bytes"]) != previous_bytes:
        previous_bytes = compacted_bytes
        time.sleep(PAUSE_SECONDS)


def describe_store(address):
    info = read_info(address)
    amplification = 1 + int(info["store_compacted_bytes"]) / int(info["store_flushed_bytes"])
    gigabytes = int(info["store_file_bytes"]) / 1e9
    runs = info["store_max_run_count"]
    return f"file_gb={gigabytes:.1f} write_amplification={amplification:.2f} runs={runs}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="the node, as HOST:PORT")
    parser.add_argument("--waybill", default="waybill", help="the binary that generates the load")
    parser.add_argument("--shipments", type=int, default=56_000_000)
    parser.add_argument("--bursts", type=int, default=1)
    options = parser.parse_args()
    for burst in range(1, options.bursts + 1):
        shipment_count = options.shipments * burst // options.bursts
        load_shipments(options.waybill, options.address, shipment_count)
        after_load = describe_store(options.address)
        wait_for_merges(options.address)
        print(f"loaded: {after_load}; idle: {describe_store(options.address)}", flush=True)


if __name__ == "__main__":
    main()
