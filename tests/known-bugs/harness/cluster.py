"""A pool and its compute nodes, on loopback."""

from __future__ import annotations

import itertools
import json
import sys
from typing import Any

from harness.checks import wait_for
from harness.lab import Lab
from harness.network import free_address, text
from harness.node import Node
from harness.protocol import Address, Connection, Error, SlotMap, Word, owner_in, parse_map


class Cluster:
    """The default pool has room for two copies of 100 MiB."""

    def __init__(
        self, lab: Lab, compute: int = 3, memory: int = 3, mib: int = 96, partitions: int = 64, tls: bool = False
    ) -> None:
        self.lab = lab
        self.tls = lab.certificates() if tls else None
        self.trust = ["--tls-ca", f"{lab.folder}/ca.pem"] if tls else []
        self.identity = ["--tls-cert", f"{lab.folder}/node.pem", "--tls-key", f"{lab.folder}/node.key"] if tls else []
        self.compute: list[Node] = []
        self.gateway: Node | None = None
        self.memory: list[Node] = []
        for _ in range(memory):
            folder = lab.folder / f"disk-{next(lab.names)}"
            self.memory.append(self.node(["memory", "--dir", str(folder), "--size", f"{mib}MiB"], free_address()))
            self.memory[-1].start()
        self.tool("init", "--partitions", str(partitions))
        for _ in range(compute):
            self.add()
        if compute:
            self.settle()

    def node(self, words: list[str], listen: Address) -> Node:
        log = self.lab.folder / f"{words[0]}-{next(self.lab.names)}-{listen[1]}.log"
        node = Node([self.lab.binary, *words, *self.identity], log, listen, listen)
        self.lab.cleanup.callback(node.kill)
        return node

    def tool(self, *words: str) -> str:
        pool = ",".join(text(node.listen) for node in self.memory)
        return self.lab.run(self.lab.binary, *words, "--pool", pool, *self.trust)

    def status(self) -> Any:
        return json.loads(self.tool("status", "--json"))

    def add(
        self,
        listen: Address | None = None,
        advertise: Address | None = None,
        proxied: bool = False,
        env: dict[str, str] | None = None,
        cache: str = "8MiB",
    ) -> Node:
        """Starts a compute node. If `proxied`, it reaches the pool through proxies of its own."""
        proxies = [self.lab.proxy(node.listen) for node in self.memory] if proxied else []
        pool = [proxy.address for proxy in proxies] or [node.listen for node in self.memory]
        listen, any_key = listen or free_address(), free_address()
        words = ["compute", "--pool", ",".join(map(text, pool)), "--cache", cache, "--any-key-listen", text(any_key)]
        node = self.node([*words, "--advertise", text(advertise or listen), *self.trust], listen)
        node.address, node.any_key, node.proxies, node.env = advertise or listen, any_key, proxies, env or {}
        node.start()
        self.compute.append(node)
        return node

    def entrance(self, direct: Address) -> Address:
        """Where the application connects: to `direct`, or with --gateway to a gateway."""
        if "--gateway" in sys.argv and not self.gateway:
            self.gateway = self.node(["gateway", "--cluster", text(direct), *self.trust], free_address())
            self.gateway.start()
            self.ask(self.gateway, "PING")
        return self.gateway.listen if self.gateway else direct

    def live(self) -> list[Node]:
        return [node for node in self.compute if node.running() and not node.frozen]

    def ask(self, node: Node, *command: Word) -> Any:
        with Connection(node.listen, 3, self.tls) as connection:
            return connection.call(*command)

    def slots(self, node: Node | None = None) -> SlotMap:
        reply = self.ask(node or self.live()[0], "CLUSTER", "SLOTS")
        return [] if isinstance(reply, Error) else parse_map(reply)

    def settle(self) -> float:
        """Waits until all live nodes have one map, in which each of them has slots, and nothing is moving."""

        def settled() -> bool:
            first, *others = [self.slots(node) for node in self.live()]
            if {address for _, _, address in first} != {address for node in self.live() for address in node.addresses}:
                return False
            status = self.status()
            return all(other == first for other in others) and status["ok"] and not status["partitions"]["moving"]

        return wait_for(settled, "every live node has slots, and the same map", 12)

    def owner(self, key: Word) -> Node:
        address = owner_in(self.slots(), key)
        return next(node for node in self.live() if address in node.addresses)

    def keys_on(self, node: Node, count: int, pattern: str = "key:%d") -> list[str]:
        slots = self.slots()
        keys = (pattern % n for n in range(100_000) if owner_in(slots, pattern % n) == node.address)
        return list(itertools.islice(keys, count))

    def reading(self, name: str) -> int:
        """One INFO figure, summed over the live nodes."""
        reports = [self.ask(node, "INFO").decode() for node in self.live()]
        return sum(int(report.split(f"\n{name}:")[1].split()[0]) for report in reports)
