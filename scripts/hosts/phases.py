"""When each machine finished its part in each phase of a run, and the least time that the bare hardware allows."""

from collections.abc import Iterator
from dataclasses import dataclass
from math import ceil, inf
from statistics import median
from typing import Any

from records import Host, usage

# A joiner has finished when it answers this much of an even share.
SHARE = 0.75
# The nodes that these events name stop serving.
FAULTS = ("kill", "freeze", "lose-zone")
COPIES = 2


@dataclass(frozen=True)
class Phase:
    name: str
    start: float
    limit: float
    # Seconds after the start, soonest first. Infinite if the next change came first.
    finished: list[tuple[float, Host]]

    def when(self, share: float) -> float:
        return self.finished[ceil(share * len(self.finished)) - 1][0]


@dataclass(frozen=True)
class Run:
    """`facts` are those of run.json."""

    facts: Any
    timeline: Any
    hosts: dict[str, Host]

    def role(self, *roles: str) -> list[Host]:
        names = {name for role in roles for name in self.facts["hosts"][role]}
        return [host for name, host in sorted(self.hosts.items()) if name in names]

    def servers(self) -> list[Host]:
        return self.role("memory", "compute", "valkey")

    def host_of(self, node: int) -> Host:
        return self.hosts[self.facts["addresses"][node].rpartition(":")[0]]

    def addresses(self, nodes: list[int], kind: str = "addresses") -> list[str]:
        """Of all their threads."""
        firsts = (self.facts[kind][node].rpartition(":") for node in nodes)
        return [f"{host}:{int(port) + thread}" for host, _, port in firsts for thread in range(self.facts["threads"])]

    def by_second(self, node: int, name: str) -> list[int]:
        """As the generators saw it."""
        threads = filter(None, map(self.timeline["nodes"].get, self.addresses([node], "resolved")))
        return list(map(sum, zip([0] * self.facts["seconds"], *(figures[name] for figures in threads))))

    def bare(self, probe: str, figure: str) -> float:
        """Of the median server."""
        return median(float(host.facts("probe")[probe][figure]) for host in self.servers())

    def handover(self) -> float:
        """To learn of a change, claim the partition durably, and read what it holds."""
        return (3 * self.bare("round_trip", "p50_ms") + self.bare("sync", "p50_ms")) / 1000

    def loading_pages(self, receivers: int, time: float) -> float:
        """The index pages that a fleet keeps, divided among the receivers' links."""
        pages = usage(self.role("compute"), time - 1, time).of("compute-*.cache_page_bytes")
        return pages / receivers / 1e6 / self.bare("link", "mb_s")

    def phases(self) -> Iterator[Phase]:
        yield from self.load()
        nodes, events = self.facts["nodes"], self.facts["events"]
        changes = [event for event in events if event["action"] not in ("quiet", "ramp")]
        for event, end in zip(changes, [*(event["second"] for event in changes[1:]), self.facts["seconds"]]):
            second, action, named = event["second"], event["action"], event["nodes"]
            start = self.facts["start"] + second
            if action == "join":
                limit = self.handover() + self.loading_pages(nodes + len(named), start)
                yield phase(f"{nodes} to {nodes + len(named)}", start, limit, self.joins(named, second, end))
                nodes += len(named)
            elif action == "leave":
                limit = self.handover() + self.loading_pages(nodes - len(named), start) * len(named) / nodes
                yield phase(f"{nodes} to {nodes - len(named)}", start, limit, self.leaves(named, start))
                nodes -= len(named)
            elif action in FAULTS:
                # Silence shows nothing until it has outlasted the usual slow exchange.
                silence = 0 if action == "kill" else self.bare("round_trip", "p99_ms") / 1000
                yield phase(action, start, silence + self.handover(), self.takeovers(named, start, end - second))
                nodes = self.timeline["seconds"][end - 1]["nodes"] // self.facts["threads"]
            elif action == "zone-back":
                yield from self.returns(start)

    def load(self) -> Iterator[Phase]:
        """A value crosses a link to its owner and one to each copy, and is written to each copy's disk."""
        loads = [(facts, host) for host in self.role("load") if (facts := host.facts("load"))]
        if loads:
            start, megabytes = loads[0][0]["from"], loads[0][0]["bytes"] / 1e6
            links = (1 + COPIES) * megabytes / len(self.servers()) / self.bare("link", "mb_s")
            disks = COPIES * megabytes / len(self.role("memory", "valkey")) / self.bare("write", "mb_s")
            yield phase("load", start, max(links, disks), [(facts["until"] - start, host) for facts, host in loads])

    def joins(self, nodes: list[int], first: int, end: int) -> list[tuple[float, Host]]:
        def wait(node: int) -> float:
            answered, seconds = self.by_second(node, "answered"), self.timeline["seconds"]
            for second in range(first, end):
                if answered[second] >= SHARE * seconds[second]["answered"] / (max(nodes) + 1):
                    return second + 1 - first
            return inf

        return [(wait(node), self.host_of(node)) for node in nodes]

    def leaves(self, nodes: list[int], start: float) -> list[tuple[float, Host]]:
        def wait(node: int) -> float:
            ends = self.host_of(node).logged(f"compute-{node}", "left the cluster")
            delays, threads = sorted(time - start for time, _ in ends if time > start), self.facts["threads"]
            return float(delays[threads - 1]) if len(delays) >= threads else inf

        return [(wait(node), self.host_of(node)) for node in nodes]

    def takeovers(self, victims: list[int], start: float, length: float) -> list[tuple[float, Host]]:
        """Each heir's last."""
        addresses = self.addresses(victims)
        # The victims were struck by their own clocks.
        start -= median(self.host_of(node).clock_ahead(start) for node in victims)
        lasts = []
        for host in self.role("compute"):
            since, entries = start + host.clock_ahead(start), host.logged("compute-*", "took over a partition")
            delays = [time - since for time, entry in entries if entry.get("from") in addresses]
            if delays := [delay for delay in delays if 0 <= delay < length]:
                lasts.append((max(delays), host))
        return lasts

    def returns(self, start: float) -> Iterator[Phase]:
        def first(host: Host, message: str) -> float:
            return min((time - start for time, _ in host.logged("memory", message) if time > start), default=inf)

        if hosts := [host for host in self.role("memory") if first(host, "memory node starting") < inf]:
            size = next(hosts[0].logged("memory", "memory node starting"))[1]["size"]
            yield phase("zone serves", start, self.handover(), [(first(host, "serving"), host) for host in hosts])
            loaded = [(first(host, "the whole array is in memory"), host) for host in hosts]
            yield phase("zone loaded", start, size / 1e6 / self.bare("read", "mb_s"), loaded)


def phase(name: str, start: float, limit: float, finished: list[tuple[float, Host]]) -> Phase:
    return Phase(name, start, limit, sorted(finished, key=lambda entry: entry[0]))
