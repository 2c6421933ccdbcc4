#!/usr/bin/env python3
"""Measures the round trip of the network alone, with messages of a commit's size."""

import argparse
import socket
import time

MESSAGE = bytes(300)
INTERVAL_S = 0.002


def serve_echo(address):
    with socket.create_server(address) as listener:
        while True:
            with listener.accept()[0] as connection:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while received := connection.recv(len(MESSAGE)):
                    connection.sendall(received)


def measure_round_trips(address, duration_s):
    """Returns the sorted round trips in ms."""
    round_trips_ms = []
    with socket.create_connection(address) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        deadline = time.monotonic() + duration_s
        while (start := time.monotonic()) < deadline:
            connection.sendall(MESSAGE)
            if connection.recv(len(MESSAGE), socket.MSG_WAITALL) != MESSAGE:
                raise ConnectionError(f"{address} did not echo the message")
            round_trips_ms.append((time.monotonic() - start) * 1000)
            time.sleep(INTERVAL_S)
    return sorted(round_trips_ms)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["serve", "measure"])
    parser.add_argument("address", help="of the serving side, as HOST:PORT")
    parser.add_argument("--duration", type=float, default=10, help="in seconds")
    options = parser.parse_args()
    host, port = options.address.rsplit(":", 1)
    if options.role == "serve":
        serve_echo((host, int(port)))
    else:
        times = measure_round_trips((host, int(port)), options.duration)
        print(f"p50_ms={times[len(times) // 2]:.1f} p99_ms={times[len(times) * 99 // 100]:.1f}")


if __name__ == "__main__":
    main()
