"""One host's share of a Valkey Cluster (9 or later), as the peer for Tenure.

Each host has primaries, and the replicas of its neighbour's. The two halves of the list are separate rings, so that
the first half can be a cluster by itself. It doubles when each of its primaries gives half its slots to the second.
"""

import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from signal import SIGKILL

from machines import Machine, wait_until
from scenarios import Event

SLOTS = 16384
# As in valkey-cluster.sh, and a failure is declared after 2 s instead of 15.
SETTINGS = """--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 --cluster-enabled yes
    --cluster-require-full-coverage no --cluster-allow-replica-migration no --latency-tracking no --activerehashing no
    --tcp-backlog 4096 --repl-diskless-sync-delay 0 --client-output-buffer-limit replica 0 0 0
    --cluster-node-timeout 2000"""


@dataclass(frozen=True)
class Valkey:
    machine: Machine
    # Primaries listen on every second port from here, and replicas on those between.
    port: int
    per_host: int

    def full_fleet(self) -> int:
        return len(self.machine.hosts["valkey"]) // 2 * 2 * self.per_host

    def location(self, node: int) -> tuple[str, int]:
        hosts = self.machine.hosts["valkey"]
        ring, position = divmod(node, self.full_fleet() // 2)
        turn, place = divmod(position, len(hosts) // 2)
        return hosts[ring * (len(hosts) // 2) + place], self.port + 2 * turn

    def address(self, node: int) -> str:
        return "{}:{}".format(*self.location(node))

    def last_zone(self, nodes: int) -> list[int]:
        """Its replicas are placed without regard to zones, so none can be lost."""
        return []

    def metrics_pages(self) -> list[str]:
        return []

    def own(self) -> list[int]:
        return [node for node in range(self.full_fleet()) if self.location(node)[0] == self.machine.name]

    def ask(self, node: int, *words: object, is_replica: bool = False) -> str:
        """Empty if there is no answer."""
        host, port = self.location(node)
        environment = os.environ | {"REDISCLI_AUTH": self.machine.password()}
        command = ["valkey-cli", "-h", host, "-p", str(port + is_replica), *map(str, words)]
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False).stdout.strip()

    def insist(self, node: int, *words: object, is_replica: bool = False) -> None:
        wait_until(f"node {node} accepts {words}", lambda: self.ask(node, *words, is_replica=is_replica) == "OK")

    def identity(self, node: int) -> str:
        wait_until(f"node {node} is up", lambda: self.ask(node, "ping") == "PONG")
        return self.ask(node, "cluster", "myid")

    def slots(self, node: int, upper: bool) -> list[int]:
        """The first and last of the slots that a node of the first half keeps, or of those that it gives away."""
        piece = 2 * node + upper
        return [SLOTS * piece // self.full_fleet(), SLOTS * (piece + 1) // self.full_fleet() - 1]

    def start(self, nodes: int) -> None:
        """The primaries beyond `nodes` join too, but with no slots, so that a doubling costs only the migration."""
        half = self.full_fleet() // 2
        if nodes not in (half, 2 * half):
            raise SystemExit(f"Valkey runs with {half} or {2 * half} primaries")
        with ThreadPoolExecutor(self.per_host) as threads:
            list(threads.map(lambda node: self.start_pair(node, nodes), self.own()))

    def start_pair(self, node: int, nodes: int) -> None:
        machine, half = self.machine, self.full_fleet() // 2
        host, port = self.location(node)
        first = socket.gethostbyname(machine.hosts["valkey"][0])
        for is_replica, name in enumerate([f"primary-{node}", f"replica-{node}"]):
            (directory := machine.directory / name).mkdir()
            (config := directory / "valkey.conf").touch(mode=0o600)
            config.write_text(f'requirepass {machine.password()}\nprimaryauth {machine.password()}\nsave ""\n')
            address = ["--bind", host, "--bind-source-addr", host, "--port", port + is_replica]
            machine.start(name, ["valkey-server", config, "--dir", directory, *address, *SETTINGS.split()])
        if node < half or nodes > half:
            pieces = [False, True] if nodes == half else [node >= half]
            ranges = [slot for upper in pieces for slot in self.slots(node % half, upper)]
            self.insist(node, "cluster", "addslotsrange", *ranges)
        self.identity(0)
        self.insist(node, "cluster", "meet", first, self.port)
        self.insist(node, "cluster", "meet", first, self.port, is_replica=True)
        neighbour = node // half * half + (node + 1) % half
        self.insist(node, "cluster", "replicate", self.identity(neighbour), is_replica=True)
        wait_until("the replica follows", lambda: "link_status:up" in self.ask(node, "info", is_replica=True))
        wait_until("every slot has an owner", lambda: f"slots_ok:{SLOTS}" in self.ask(node, "cluster", "info"))

    def give_half_away(self, node: int) -> None:
        began, taker = time.monotonic(), self.identity(node + self.full_fleet() // 2)
        self.insist(node, "cluster", "migrateslots", "slotsrange", *self.slots(node, True), "node", taker)
        wait_until("they have moved", lambda: "success" in self.ask(node, "cluster", "getslotmigrations"), 900)
        print(f"{self.address(node)} gave half its slots away in {time.monotonic() - began:.1f} s")

    def resize(self, nodes: int) -> None:
        """Its size is set by `start`, and changed only by a join."""

    def carry_out(self, event: Event) -> None:
        match event.action:
            case "join":
                givers = [node for node in self.own() if node < self.full_fleet() // 2]
                with ThreadPoolExecutor(self.per_host) as threads:
                    list(threads.map(self.give_half_away, givers))
            case "destroy" if event.nodes == [self.machine.place("valkey")]:
                for name in self.machine.running():
                    self.machine.send(name, SIGKILL)
            case "leave" | "kill" | "freeze" | "power-off" | "repair":
                raise SystemExit(f"a run of Valkey cannot {event.action}")

    def health(self) -> dict[str, object]:
        return {"ok": f"slots_ok:{SLOTS}" in self.ask(0, "cluster", "info")}
