#!/usr/bin/env python3
"""Has thousands of clients fetch the slot map at the same moment, beside a running `tenure bench`."""

import argparse
import re
import resource
import socket
import time
from pathlib import Path

REQUEST = b"CLUSTER SLOTS\r\nPING\r\n"
END = b"+PONG\r\n"


def serving_nodes(logs: Path) -> list[tuple[str, int]]:
    text = "".join(log.read_text() for log in logs.glob("compute-*.log"))
    return [
        (host, int(port))
        for host, port in re.findall(r'serving address="(.+?):(\d+)"', text)
    ]


def read_map(client: socket.socket) -> int:
    reply = b""
    while not reply.endswith(END):
        piece = client.recv(1 << 20)
        if not piece:
            raise ConnectionError("a node closed a connection")
        reply += piece
    if not reply.startswith(b"*"):
        raise ValueError(f"not a slot map: {reply[:80]!r}")
    return len(reply) - len(END)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, help="the benchmark's node-logs directory")
    parser.add_argument("--clients", type=int, default=5000)
    parser.add_argument(
        "--rounds", type=int, default=5, help="one a second; the first also connects"
    )
    arguments = parser.parse_args()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    nodes = serving_nodes(arguments.logs)
    began = time.monotonic()
    clients = [
        socket.create_connection(nodes[index % len(nodes)], 5)
        for index in range(arguments.clients)
    ]
    for _ in range(arguments.rounds):
        for client in clients:
            client.sendall(REQUEST)
        largest = max(read_map(client) for client in clients)
        took = time.monotonic() - began
        print(f"{len(clients)} maps of up to {largest} B in {took * 1000:.0f} ms")
        time.sleep(max(0, 1 - took))
        began = time.monotonic()


if __name__ == "__main__":
    main()
