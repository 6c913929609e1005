"""What each measured run asks of the generators and of the fleet. Every host derives the same from the start time."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field

WARMUP = 15
FREEZE = 3
# How long a memory machine is without power.
OUTAGE = 10
# Nodes with lower numbers are never victims, since generators start from their addresses.
SEEDS = 2
# What the generators are told, so that they know when to watch.
MARKS = {
    "join": "join {}",
    "leave": "leave {}",
    "kill": "kill {}",
    "freeze": f"freeze {{}} for {FREEZE}s",
    "power-off": f"restart-memory 1 for {OUTAGE}s",
    "destroy": "restart-memory 1",
}


@dataclass(frozen=True)
class Event:
    """It also begins a row of the report. `quiet` and `ramp` do nothing else."""

    second: int
    action: str
    # Compute nodes or Valkey's primaries by number; for power-off, destroy and repair, a memory or Valkey host.
    nodes: list[int] = field(default_factory=list)


@dataclass(frozen=True)
class Scenario:
    nodes: int
    seconds: int
    events: list[Event]
    flags: list[str]

    def bench_flags(self) -> list[str]:
        marked = (event for event in self.events if event.action in MARKS)
        marks = "; ".join(f"{event.second}s {MARKS[event.action].format(len(event.nodes))}" for event in marked)
        return ["--warmup", f"{WARMUP}s", "--duration", f"{self.seconds}s", "--events", marks, *self.flags]


@dataclass(frozen=True)
class Size:
    nodes: int
    rate: int
    # The first of the two neighbouring memory hosts that fail.
    member: int
    seed: int

    def victims(self, count: int) -> list[int]:
        if self.nodes < SEEDS + count:
            raise SystemExit(f"this run needs {SEEDS + count} nodes or more")
        return random.Random(self.seed).sample(range(SEEDS, self.nodes), count)


def evening(size: Size) -> Scenario:
    quarter, half = max(SEEDS, -(-size.nodes // 4)), size.nodes // 2
    *killed, frozen = size.victims(3)
    survivors = [node for node in range(size.nodes) if node not in killed]
    events = [
        Event(0, "quiet"),
        Event(10, "join", list(range(quarter, half))),
        Event(24, "quiet"),
        Event(30, "ramp"),
        Event(38, "quiet"),
        Event(44, "join", list(range(half, size.nodes))),
        Event(58, "quiet"),
        Event(64, "ramp"),
        Event(75, "quiet"),
        Event(85, "kill", killed[:1]),
        Event(92, "kill", killed[1:]),
        Event(99, "freeze", [frozen]),
        Event(110, "power-off", [size.member]),
        Event(145, "quiet"),
        Event(155, "destroy", [size.member + 1]),
        Event(165, "repair", [size.member + 1]),
        Event(440, "ramp"),
        Event(450, "quiet"),
        Event(460, "leave", survivors[quarter:]),
        Event(474, "quiet"),
    ]
    profile = "30s=25%, 34s=50%, 64s=50%, 70s=100%, 440s=100%, 444s=25%"
    flags = ["--rate", str(size.rate), "--hot-rate", str(size.rate // 10), "--profile", profile]
    return Scenario(quarter, 480, events, flags)


def steady(size: Size) -> Scenario:
    return Scenario(size.nodes, 15, [Event(0, "quiet")], ["--rate", str(size.rate)])


def saturate(size: Size) -> Scenario:
    return Scenario(size.nodes, 15, [Event(0, "quiet")], ["--closed", str(2000 * size.nodes)])


def double(size: Size) -> Scenario:
    half = size.nodes // 2
    events = [Event(0, "quiet"), Event(5, "join", list(range(half, size.nodes))), Event(55, "quiet")]
    return Scenario(half, 60, events, ["--rate", str(size.rate)])


def kills(size: Size) -> Scenario:
    *killed, frozen = size.victims(4)
    events = [Event(5 + 5 * turn, "kill", [node]) for turn, node in enumerate(killed)]
    events = [Event(0, "quiet"), *events, Event(20, "freeze", [frozen])]
    return Scenario(size.nodes, 27, events, ["--rate", str(size.rate)])


def destroy(size: Size) -> Scenario:
    events = [Event(0, "quiet"), Event(10, "destroy", [size.member]), Event(25, "quiet")]
    return Scenario(size.nodes, 30, events, ["--rate", str(size.rate)])


SCENARIOS: dict[str, Callable[[Size], Scenario]] = {
    scenario.__name__: scenario for scenario in (evening, steady, saturate, double, kills, destroy)
}
