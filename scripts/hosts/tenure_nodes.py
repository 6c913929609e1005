"""One host's share of a Tenure cluster. Compute nodes are dealt to their hosts in turn, and hosts to zones."""

import json
import shutil
import subprocess
import time
from dataclasses import dataclass
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from typing import Any

from machines import Machine, wait_until
from scenarios import FREEZE, OUTAGE, Event

BYTES_A_NAME = 14
CACHE_SHARE = 0.01
# A node's metrics are this many ports above its own.
METRICS = 500


@dataclass(frozen=True)
class Tenure:
    machine: Machine
    binary: str
    keys: int
    value_size: int
    pool_ratio: float
    # Memory nodes listen from here on, and compute nodes on the ports after theirs.
    port: int
    compute_per_host: int
    threads: int
    members: int
    zones: int | None
    cache: str | None
    init_flags: list[str]

    def data(self) -> int:
        return self.keys * (BYTES_A_NAME + self.value_size)

    def full_fleet(self) -> int:
        return len(self.machine.hosts["compute"]) * self.compute_per_host

    def zone(self, role: str, host: str) -> str:
        """With no zones each host is one, so the ring is in the order of the list."""
        return f"zone-{self.machine.hosts[role].index(host) % self.zones}" if self.zones else host

    def address(self, node: int, offset: int = 0) -> str:
        """Of its first thread. The others take the next ports."""
        turn, place = divmod(node, len(self.machine.hosts["compute"]))
        return f"{self.machine.hosts['compute'][place]}:{self.port + self.members + turn * self.threads + offset}"

    def metrics_pages(self) -> list[str]:
        """Of the nodes that this host may run, as NODE=HOST:PORT."""
        members = range(self.members) if self.machine.place("memory") is not None else ()
        pages = [f"memory={self.machine.name}:{self.port + METRICS + member}" for member in members]
        nodes = self.own(list(range(self.full_fleet())))
        return pages + [f"compute-{node}={self.address(node, METRICS)}" for node in nodes]

    def last_zone(self, nodes: int) -> list[int]:
        """Its compute nodes, if the cluster can do without it."""
        hosts, zones = len(self.machine.hosts["compute"]), self.zones or 1
        return [node for node in range(nodes) if zones >= 3 and node % hosts % zones == zones - 1]

    def is_in_last_zone(self, role: str) -> bool:
        place, zones = self.machine.place(role), self.zones or 1
        return place is not None and place % zones == zones - 1

    def command(self, subcommand: str, *flags: object) -> list[str]:
        ports = f"{self.port}-{self.port + self.members - 1}" if self.members > 1 else self.port
        pool = ",".join(f"{host}:{ports}" for host in self.machine.hosts["memory"])
        flags += ("--secret-file", self.machine.secrets / "secret")
        flags += ("--no-tls", "--log-format", "json") if subcommand in ("memory", "compute") else ()
        flags += ("--pool", pool) if subcommand != "memory" else ()
        flags += ("--password-file", self.machine.secrets / "password") if subcommand == "compute" else ()
        return [self.binary, subcommand, *map(str, flags)]

    def start(self, nodes: int) -> None:
        self.start_memory()
        self.resize(nodes)
        if self.machine.place("operator") == 0:
            zones = ",".join(self.zone("memory", host) for host in self.machine.hosts["memory"])
            subprocess.run(self.command("init", "--zones", zones, "--wait", "120s", *self.init_flags), check=True)

    def start_memory(self) -> None:
        if self.machine.place("memory") is not None:
            size = int(self.data() * self.pool_ratio / len(self.machine.hosts["memory"])) >> 20
            flags = ["--listen", f"{self.machine.name}:{self.port}", "--dir", self.machine.directory / "memory"]
            flags += ["--members", self.members, "--metrics-listen", f"{self.machine.name}:{self.port + METRICS}"]
            self.machine.start("memory", self.command("memory", *flags, "--size", f"{size}MiB"))

    def own(self, nodes: list[int]) -> list[int]:
        hosts = len(self.machine.hosts["compute"])
        return [node for node in nodes if node % hosts == self.machine.place("compute")]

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
                cache = self.cache or int(self.data() * CACHE_SHARE / self.full_fleet())
                for node in self.own(event.nodes):
                    flags = ["--listen", self.address(node), "--cache", cache, "--threads", self.threads]
                    flags += ["--metrics-listen", self.address(node, METRICS)]
                    flags += ["--zone", self.zone("compute", machine.name)] if self.zones else []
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
            case "lose-zone":
                names = [f"compute-{node}" for node in self.own(event.nodes)]
                names += ["memory"] if self.is_in_last_zone("memory") else []
                # A lost machine closes no connection, so its peers must first notice its silence.
                for name in names:
                    machine.send(name, SIGSTOP)
                time.sleep(OUTAGE)
                for name in names:
                    machine.send(name, SIGKILL)
            case "zone-back" if self.is_in_last_zone("memory"):
                self.start_memory()
            case "repair" if machine.place("operator") == 0:
                # One that still answers would be drained instead.
                lost = range(event.nodes[0] * self.members, (event.nodes[0] + 1) * self.members)
                wait_until("it is down", lambda: set(lost) <= set(self.members_down()))
                host = machine.hosts["memory"][event.nodes[0]]
                machine.start("repair", self.command("repair", "--lost", host, "--wait", "1s"))

    def status(self) -> Any:
        status = subprocess.run(self.command("status", "--json"), capture_output=True, check=False)
        return json.loads(status.stdout or "{}")

    def members_down(self) -> list[int]:
        return [node["id"] for node in self.status().get("memory_nodes", []) if node["state"] == "down"]

    def health(self) -> dict[str, object]:
        fields = self.status()
        names = ("ok", "safe_to_stop_a_memory_node", "single_copy_bytes", "memory_pairs_in_use")
        return {name: fields.get(name) for name in names}
