"""One host's share of a Tenure cluster. Compute nodes are dealt to the compute hosts in turn."""

import json
import shutil
import subprocess
import time
from dataclasses import dataclass
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from typing import Any

from machines import Machine, wait_until
from scenarios import FREEZE, OUTAGE, Event

BYTES_A_KEY = 1014
POOL_RATIO = 2 * 1.5
CACHE_SHARE = 0.01


@dataclass(frozen=True)
class Tenure:
    machine: Machine
    binary: str
    keys: int
    # Memory nodes listen here, and compute nodes on the ports after it.
    port: int

    def full_fleet(self) -> int:
        return len(self.machine.hosts["compute"])

    def address(self, node: int) -> str:
        turn, place = divmod(node, self.full_fleet())
        return f"{self.machine.hosts['compute'][place]}:{self.port + 1 + turn}"

    def command(self, subcommand: str, *flags: object) -> list[str]:
        pool = ",".join(f"{host}:{self.port}" for host in self.machine.hosts["memory"])
        flags += ("--secret-file", self.machine.secrets / "secret")
        flags += ("--no-tls",) if subcommand in ("memory", "compute") else ()
        flags += ("--pool", pool) if subcommand != "memory" else ()
        flags += ("--password-file", self.machine.secrets / "password") if subcommand == "compute" else ()
        return [self.binary, subcommand, *map(str, flags)]

    def start(self, nodes: int) -> None:
        self.start_memory()
        self.resize(nodes)
        if self.machine.place("operator") == 0:
            # Every host is a zone, so the ring is in the order of the list.
            zones = ",".join(self.machine.hosts["memory"])
            subprocess.run(self.command("init", "--zones", zones, "--wait", "120s"), check=True)

    def start_memory(self) -> None:
        if self.machine.place("memory") is not None:
            size = int(self.keys * BYTES_A_KEY * POOL_RATIO / len(self.machine.hosts["memory"])) >> 20
            flags = ["--listen", f"{self.machine.name}:{self.port}", "--dir", self.machine.directory / "memory"]
            self.machine.start("memory", self.command("memory", *flags, "--size", f"{size}MiB"))

    def own(self, nodes: list[int]) -> list[int]:
        return [node for node in nodes if node % self.full_fleet() == self.machine.place("compute")]

    def resize(self, nodes: int) -> None:
        for name in self.machine.running():
            if name.startswith("compute-") and int(name.removeprefix("compute-")) >= nodes:
                self.machine.send(name, SIGTERM)
        self.carry_out(Event(0, "join", list(range(nodes))))

    def carry_out(self, event: Event) -> None:
        machine = self.machine
        is_member = event.nodes == [machine.place("memory")]
        match event.action:
            case "join":
                cache = int(self.keys * BYTES_A_KEY * CACHE_SHARE / self.full_fleet())
                for node in self.own(event.nodes):
                    flags = ["--listen", self.address(node), "--cache", cache, "--log-format", "json"]
                    machine.start(f"compute-{node}", self.command("compute", *flags))
            case "leave" | "kill":
                for node in self.own(event.nodes):
                    machine.send(f"compute-{node}", SIGTERM if event.action == "leave" else SIGKILL)
            case "freeze":
                for node in self.own(event.nodes):
                    machine.send(f"compute-{node}", SIGSTOP)
                    time.sleep(FREEZE)
                    machine.send(f"compute-{node}", SIGCONT)
            case "power-off" if is_member:
                machine.send("memory", SIGKILL)
                time.sleep(OUTAGE)
                self.start_memory()
            case "destroy" if is_member:
                machine.send("memory", SIGKILL)
                shutil.rmtree(machine.directory / "memory")
            case "repair" if machine.place("operator") == 0:
                # One that still answers would be drained instead.
                wait_until("it is down", lambda: event.nodes[0] in self.members_down())
                machine.start("repair", self.command("repair", "--lost", *event.nodes, "--wait", "1s"))

    def status(self) -> Any:
        status = subprocess.run(self.command("status", "--json"), capture_output=True, check=False)
        return json.loads(status.stdout or "{}")

    def members_down(self) -> list[int]:
        return [node["id"] for node in self.status().get("memory_nodes", []) if node["state"] == "down"]

    def health(self) -> dict[str, object]:
        fields = self.status()
        names = ("ok", "safe_to_stop_a_memory_node", "single_copy_bytes", "memory_pairs_in_use")
        return {name: fields.get(name) for name in names}
