#!/usr/bin/env python3
"""What the hosts can do with no store: the limits that a run is set beside.

As a program it is the other end. One port answers a message of a GET's size with one of a 1 KB value's, and the next
port discards what it is sent.
"""

import argparse
import mmap
import os
import random
import select
import socket
import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from statistics import quantiles
from threading import Thread

# When it was due; and that again, with the time of the answer.
REQUEST, REPLY = struct.Struct("d32x"), struct.Struct("dd992x")
MEBIBYTE = 1 << 20
STREAMS = 4
# A sender that has fallen behind still reads its replies this often.
MESSAGES_A_TURN = 100
FILE_BYTES = 256 * MEBIBYTE


def connect(address: str, patience: float = 10, port_offset: int = 0) -> socket.socket:
    host, _, port = address.rpartition(":")
    connection = socket.create_connection((host, int(port) + port_offset), patience)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


class Messages:
    """Connections on which messages of one size arrive."""

    def __init__(self, size: int) -> None:
        self.size, self.poll = size, select.epoll()
        self.connections: dict[int, socket.socket] = {}
        self.begun: dict[int, bytes] = {}

    def add(self, connection: socket.socket) -> None:
        connection.settimeout(None)
        self.connections[connection.fileno()], self.begun[connection.fileno()] = connection, b""
        self.poll.register(connection, select.EPOLLIN)

    def receive(self, patience: float, take: Callable[[socket.socket, bytes], None]) -> None:
        for number, _ in self.poll.poll(patience):
            with suppress(ConnectionError):
                if arrived := self.connections[number].recv(1 << 16):
                    arrived = self.begun[number] + arrived
                    whole = len(arrived) - len(arrived) % self.size
                    self.begun[number] = arrived[whole:]
                    take(self.connections[number], arrived[:whole])
                    continue
            self.connections.pop(number).close()


def serve(host: str, port: int) -> None:
    requests = Messages(REQUEST.size)

    def accept(port: int, welcome: Callable[[socket.socket], None]) -> None:
        listener = socket.create_server((host, port), backlog=1024)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while True:
            welcome(listener.accept()[0])

    def discard(connection: socket.socket) -> None:
        buffer = bytearray(MEBIBYTE)
        with connection:
            while connection.recv_into(buffer):
                pass

    def answer(connection: socket.socket, messages: bytes) -> None:
        connection.sendall(b"".join([REPLY.pack(due, time.time()) for (due,) in REQUEST.iter_unpack(messages)]))

    Thread(target=accept, args=(port, requests.add)).start()
    Thread(target=accept, args=(port + 1, lambda stream: Thread(target=discard, args=(stream,)).start())).start()
    while True:
        requests.receive(-1, answer)


class Clock:
    """Another host's."""

    def __init__(self, address: str, patience: float) -> None:
        self.address, self.patience = address, patience
        self.connection: socket.socket | None = None

    def compare(self) -> dict[str, float]:
        """In milliseconds, or nothing if there is no answer. `clock_ahead` may be out by half the round trip."""
        try:
            self.connection = self.connection or connect(self.address, self.patience)
            self.connection.sendall(REQUEST.pack(time.time()))
            sent, theirs = REPLY.unpack(self.connection.recv(REPLY.size))
        except (OSError, struct.error):
            self.connection = None
            return {}
        trip = time.time() - sent
        return {"round_trip": round(trip * 1000, 1), "clock_ahead": round((sent + trip / 2 - theirs) * 1000, 1)}


def percentiles(seconds: list[float]) -> dict[str, float]:
    cuts = quantiles(seconds, n=100, method="inclusive")
    return {"p50_ms": cuts[49] * 1000, "p99_ms": cuts[98] * 1000, "longest_ms": max(seconds) * 1000}


def exchanges(addresses: list[str], rate: float, seconds: float) -> dict[str, float]:
    """Sends each message to a random peer when it is due, and times it from then."""
    replies, waits = Messages(REPLY.size), list[float]()
    peers = list(map(connect, addresses))
    for peer in peers:
        replies.add(peer)

    def take(_: socket.socket, messages: bytes) -> None:
        now = time.monotonic()
        waits.extend(now - due for due, _ in REPLY.iter_unpack(messages))

    start, count, sent = time.monotonic(), int(rate * seconds), 0
    while len(waits) < count:
        if time.monotonic() > start + 10 * seconds:
            raise SystemExit(f"{count - len(waits)} bare messages had no answer")
        last = min(int((time.monotonic() - start) * rate) + 1, count, sent + MESSAGES_A_TURN)
        for number in range(sent, last):
            random.choice(peers).sendall(REQUEST.pack(start + number / rate))
        sent = last
        replies.receive(0, take)
        os.sched_yield()
    for peer in peers:
        peer.close()
    return percentiles(waits)


def link(address: str, seconds: float) -> dict[str, float]:
    def stream(_: int) -> int:
        with connect(address, port_offset=1) as connection:
            sent, block = 0, os.urandom(MEBIBYTE)
            while time.monotonic() < start + seconds:
                sent += connection.send(block)
            # The other end closes once it has everything.
            connection.shutdown(socket.SHUT_WR)
            connection.recv(1)
        return sent

    start = time.monotonic()
    with ThreadPoolExecutor(STREAMS) as threads:
        return {"mb_s": sum(threads.map(stream, range(STREAMS))) / 1e6 / (time.monotonic() - start)}


def write_and_sync(file: int, block: mmap.mmap, offset: int) -> None:
    os.pwrite(file, block, offset)
    os.fdatasync(file)


def read(file: int, block: mmap.mmap, offset: int) -> None:
    os.preadv(file, [block], offset)


def disk(directory: Path, access: Callable[[int, mmap.mmap, int], None], size: int, seconds: float) -> dict[str, float]:
    """Goes through a written file in order, past the page cache, one access at a time."""
    path, block, waits = directory / "bare", mmap.mmap(-1, size), list[float]()
    path.write_bytes(os.urandom(MEBIBYTE) * (FILE_BYTES // MEBIBYTE))
    file = os.open(path, os.O_RDWR | os.O_DIRECT)
    path.unlink()
    os.fsync(file)
    block.write(os.urandom(size))
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end or len(waits) < 2:
        access(file, block, len(waits) * size % FILE_BYTES)
        waits.append(time.monotonic() - began)
    os.close(file)
    return {"mb_s": size * len(waits) / 1e6 / sum(waits), **percentiles(waits)}


def core() -> dict[str, float]:
    """The best of some tries at a fixed sum, by which machines can be compared."""

    def time_once() -> float:
        began = time.monotonic()
        sum(range(1_000_000))
        return time.monotonic() - began

    return {"cores": len(os.sched_getaffinity(0)), "sum_ms": min(time_once() for _ in range(20)) * 1000}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host")
    parser.add_argument("port", type=int)
    serve(**vars(parser.parse_args()))
