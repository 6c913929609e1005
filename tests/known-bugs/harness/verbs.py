"""One memory node, and a client of its wire protocol."""

import hmac
import os
import socket
import struct
import time

from harness.checks import check, now
from harness.network import free_address
from harness.node import Node


class Verbs:
    def __init__(self, address, timeout=20):
        self.s = socket.create_connection(address, timeout)
        self.s.setsockopt(6, 1, 1)
        self.f = self.s.makefile("rb")
        mine = os.urandom(16)
        self.s.sendall(b"TNRverbs" + struct.pack("<I", 1) + mine)
        theirs = self.take(28)[12:]
        self.s.sendall(hmac.digest(b"", mine + theirs + b"pool client", "sha256") + bytes(16))
        g = self.take(struct.unpack("<I", self.take(36)[32:])[0])
        self.disk, (self.size, self.count) = g[:16], struct.unpack_from("<QQ", g, 16)

    def take(self, n):
        b = self.f.read(n)
        if len(b) < n:
            raise ConnectionError("closed")
        return b

    def reply(self):
        while True:
            status, tag, n, count = struct.unpack("<IIIQ", self.take(20))
            b = self.take(n)
            if status != 4:
                return status, tag, count, b

    def write(self, ms):
        self.s.sendall(b"".join(struct.pack("<IIQIII", 2, 0, a, n, 0, len(b)) + b for a, n, b in ms))

    def read(self, a, n):
        self.s.sendall(struct.pack("<IIQIII", 1, 0, a, n, 0, 0))
        return self.reply()[3].ljust(n, b"\0")


def connect(node, seconds=30):
    """None if the node has exited."""
    end = now() + seconds
    while node.running():
        try:
            return Verbs(node.listen)
        except OSError:
            check(now() < end, "the node neither serves nor exits")
            time.sleep(0.01)


def memory_node(lab, binary, folder, mib):
    a = free_address()
    node = Node(
        [binary, "memory", "--dir", str(folder), "--size", f"{mib}MiB"], lab.folder / f"m{next(lab.names)}.log", a, a
    )
    lab.cleanup.callback(node.kill)
    return node


def last_words(node):
    return node.log.read_text().strip().splitlines()[-1]
