"""A cluster with any sizes and settings, whose release can change, and a reader of backups."""

from __future__ import annotations

import json
import signal
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.checks import wait_for
from harness.cluster import Cluster
from harness.lab import Lab
from harness.network import free_address, text
from harness.node import Node
from harness.protocol import Address, Connection


class Site(Cluster):
    """Like Cluster, with any release, any sizes and any settings of `init`. It starts no compute node."""

    def __init__(self, lab: Lab, binary: str, sizes: list[int], *settings: str) -> None:
        self.lab, self.binary = lab, binary
        self.tls, self.trust, self.identity, self.compute, self.memory = None, [], [], [], []
        for mib in sizes:
            self.new_memory(mib)
        self.tool("init", "--wait", "40s", *settings)

    def node(self, words: list[str], listen: Address) -> Node:
        node = super().node(words, listen)
        node.command[0] = self.binary
        return node

    def new_memory(self, mib: int) -> Node:
        folder = self.lab.folder / f"disk-{next(self.lab.names)}"
        self.memory.append(self.node(["memory", "--dir", str(folder), "--size", f"{mib}MiB"], free_address()))
        self.memory[-1].start()
        return self.memory[-1]

    @property
    def pool(self) -> str:
        return ",".join(text(node.listen) for node in self.memory)

    def tool(self, *words: str) -> str:
        return self.lab.run(self.binary, *words, "--pool", self.pool)

    def attempt(self, *words: str, seconds: float = 100) -> subprocess.CompletedProcess[str]:
        return self.lab.attempt(self.binary, *words, "--pool", self.pool, seconds=seconds)

    def background(self, *words: str) -> subprocess.Popen[str]:
        pipe = subprocess.PIPE
        process = subprocess.Popen([self.binary, *words], stdout=pipe, stderr=subprocess.STDOUT, text=True, env={})
        self.lab.cleanup.callback(process.kill)
        return process

    def start_compute(self, count: int) -> None:
        for _ in range(count):
            self.add()
        wanted = {address for node in self.live() for address in node.addresses}
        wait_for(lambda: {owner for _, _, owner in self.slots()} == wanted, "every node has slots", 30)

    def restart_memory(self, binary: str) -> None:
        """Step 2 of an upgrade. From now on, tools and new nodes are of that release too."""
        self.binary = binary
        for node in self.memory:
            node.signal(signal.SIGTERM)
            node.process.wait()
            node.command[0] = binary
            node.start()
        for node in self.memory:
            wait_listening(node)

    def wait_safe(self, seconds: float = 40) -> None:
        def is_safe() -> bool:
            done = self.attempt("status", "--json")
            return done.returncode == 0 and json.loads(done.stdout)["safe_to_stop_a_memory_node"]

        wait_for(is_safe, "any memory node can be stopped", seconds)


def wait_listening(node: Node) -> None:
    wait_for(lambda: Connection(node.listen, 1).close() is None, f"{text(node.listen)} listens", 30)


def read_backup(path: Path) -> Iterator[tuple[bytes, int, int, bytes]]:
    """Key, kind, deadline and value, by docs/internals/transfer.md. Checksums are not looked at."""
    data, at = path.read_bytes(), 12
    while length := struct.unpack_from("<I", data, at)[0]:
        at, end = at + 4, at + 4 + length
        while at < end:
            kind, deadline, key, value = struct.unpack_from("<BQII", data, at)
            at += 17 + key + value
            yield data[at - key - value : at - value], kind, deadline, data[at - value : at]
        at += 8
