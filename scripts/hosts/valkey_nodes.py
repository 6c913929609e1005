"""One host's share of a Valkey Cluster (9 or later), as the peer for Tenure.

Each host has a primary, and the replica of its neighbour's. The two halves of the list are separate rings, so that
the first half can be a cluster by itself. It doubles when each of its primaries gives half its slots to the second.
"""

import os
import socket
import subprocess
import time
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
    # Primaries listen here, and replicas on the next.
    port: int

    def full_fleet(self) -> int:
        return len(self.machine.hosts["valkey"]) // 2 * 2

    def address(self, node: int) -> str:
        return f"{self.machine.hosts['valkey'][node]}:{self.port}"

    def ask(self, place: int, *words: object, is_replica: bool = False) -> str:
        """Empty if there is no answer."""
        address = ["-h", self.machine.hosts["valkey"][place], "-p", str(self.port + is_replica)]
        environment = os.environ | {"REDISCLI_AUTH": self.machine.password()}
        command = ["valkey-cli", *address, *map(str, words)]
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False).stdout.strip()

    def insist(self, place: int, *words: object, is_replica: bool = False) -> None:
        wait_until(f"host {place} accepts {words}", lambda: self.ask(place, *words, is_replica=is_replica) == "OK")

    def identity(self, place: int) -> str:
        wait_until(f"host {place} is up", lambda: self.ask(place, "ping") == "PONG")
        return self.ask(place, "cluster", "myid")

    def slots(self, place: int, upper: bool) -> list[int]:
        """The first and last of the slots that a host of the first half keeps, or of those that it gives away."""
        piece = 2 * place + upper
        return [SLOTS * piece // self.full_fleet(), SLOTS * (piece + 1) // self.full_fleet() - 1]

    def start(self, nodes: int) -> None:
        """The hosts beyond `nodes` join too, but with no slots, so that a doubling costs only the migration."""
        machine, place, half = self.machine, self.machine.place("valkey"), self.full_fleet() // 2
        if place is None or place >= self.full_fleet():
            return
        if nodes not in (half, 2 * half):
            raise SystemExit(f"Valkey runs on {half} or {2 * half} hosts")
        first = socket.gethostbyname(machine.hosts["valkey"][0])
        for is_replica, name in enumerate(["primary", "replica"]):
            (directory := machine.directory / name).mkdir()
            (config := directory / "valkey.conf").touch(mode=0o600)
            config.write_text(f'requirepass {machine.password()}\nprimaryauth {machine.password()}\nsave ""\n')
            address = ["--bind", machine.name, "--bind-source-addr", machine.name, "--port", self.port + is_replica]
            machine.start(name, ["valkey-server", config, "--dir", directory, *address, *SETTINGS.split()])
        if place < half or nodes > half:
            pieces = [False, True] if nodes == half else [place >= half]
            ranges = [slot for upper in pieces for slot in self.slots(place % half, upper)]
            self.insist(place, "cluster", "addslotsrange", *ranges)
        self.identity(0)
        self.insist(place, "cluster", "meet", first, self.port)
        self.insist(place, "cluster", "meet", first, self.port, is_replica=True)
        neighbour = place // half * half + (place + 1) % half
        self.insist(place, "cluster", "replicate", self.identity(neighbour), is_replica=True)
        wait_until("the replica follows", lambda: "link_status:up" in self.ask(place, "info", is_replica=True))
        wait_until("every slot has an owner", lambda: f"slots_ok:{SLOTS}" in self.ask(place, "cluster", "info"))

    def resize(self, nodes: int) -> None:
        """Its size is set by `start`, and changed only by a join."""

    def carry_out(self, event: Event) -> None:
        place, half = self.machine.place("valkey"), self.full_fleet() // 2
        match event.action:
            case "join" if place is not None and place < half:
                began, taker = time.monotonic(), self.identity(place + half)
                self.insist(place, "cluster", "migrateslots", "slotsrange", *self.slots(place, True), "node", taker)
                wait_until("they have moved", lambda: "success" in self.ask(place, "cluster", "getslotmigrations"), 900)
                print(f"{self.machine.name} gave half its slots away in {time.monotonic() - began:.1f} s")
            case "destroy" if event.nodes == [place]:
                for name in self.machine.running():
                    self.machine.send(name, SIGKILL)
            case "leave" | "kill" | "freeze" | "power-off" | "repair":
                raise SystemExit(f"a run of Valkey cannot {event.action}")

    def health(self) -> dict[str, object]:
        return {"ok": f"slots_ok:{SLOTS}" in self.ask(0, "cluster", "info")}
