"""Free ports, and a proxy that can delay or break what it carries."""

from __future__ import annotations

import contextlib
import itertools
import os
import random
import socket
import threading
import time
from collections.abc import Iterator

from harness.protocol import Address

LOOPBACK = "127.0.0.1"
# Each thread of a node listens on the next port.
MOST_THREADS = 3


def port_cycle() -> Iterator[int]:
    first, last = map(int, os.environ.get("KNOWN_BUGS_PORTS", "24000-24999").split("-"))
    ports = list(range(first, last + 2 - MOST_THREADS, MOST_THREADS))
    random.shuffle(ports)
    return itertools.cycle(ports)


PORTS = port_cycle()


def free_address(host: str = LOOPBACK) -> Address:
    for port in itertools.islice(PORTS, 1000):
        with contextlib.suppress(OSError), socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as probe:
            probe.bind((host, port))
            return host, port
    raise RuntimeError(f"no free port on {host}")


def text(address: Address) -> str:
    host, port = address
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


class Proxy:
    """A TCP relay whose target can change, and which can hold back either direction."""

    def __init__(self, target: Address) -> None:
        self.target = target
        self.address = free_address()
        self.listener = socket.create_server(self.address, backlog=512)
        self.requests, self.replies = threading.Event(), threading.Event()
        self.sockets: list[socket.socket] = []
        self.release()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                near, _ = self.listener.accept()
                try:
                    far = socket.create_connection(self.target)
                except OSError:
                    near.close()
                    continue
                self.sockets += [near, far]
                for route in ((near, far, self.requests), (far, near, self.replies)):
                    route[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.pump, args=route, daemon=True).start()

    @staticmethod
    def pump(source: socket.socket, sink: socket.socket, gate: threading.Event) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                gate.wait()
                sink.sendall(data)
        gate.wait()
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def release(self) -> None:
        self.requests.set()
        self.replies.set()

    def sever(self) -> None:
        """Breaks every connection, and loses whatever was held back."""
        sockets, self.sockets = self.sockets, []
        for end in sockets:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        self.release()

    def close(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        self.sever()


class Network(Proxy):
    """Has a delay of 2 ms. On loopback, a reset would end the connection at the first reply after the hang-up."""

    @staticmethod
    def pump(source: socket.socket, sink: socket.socket, gate: threading.Event) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(0.002)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
            return
        source.close()
