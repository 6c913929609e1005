"""What each measured run asks of the generators and of the fleet. Every host derives the same from the start time."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field

WARMUP = 15
FREEZE = 3
# How long a memory machine is without power, or a lost zone is silent before its processes are killed.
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
    "lose-zone": "kill {}",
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
    # The compute nodes of the last zone, if there are three zones or more.
    last_zone: list[int]

    def quarter(self) -> int:
        return max(SEEDS, -(-self.nodes // 4))

    def victims(self, count: int) -> list[int]:
        if self.nodes < SEEDS + count:
            raise SystemExit(f"this run needs {SEEDS + count} nodes or more")
        return random.Random(self.seed).sample(range(SEEDS, self.nodes), count)


def rise(size: Size) -> list[Event]:
    """The fleet doubles twice, each time before the rate does."""
    half = size.nodes // 2
    return [
        Event(0, "quiet"),
        Event(10, "join", list(range(size.quarter(), half))),
        Event(24, "quiet"),
        Event(30, "ramp"),
        Event(38, "quiet"),
        Event(44, "join", list(range(half, size.nodes))),
        Event(58, "quiet"),
        Event(64, "ramp"),
        Event(75, "quiet"),
    ]


def profile(peak_ends: int) -> str:
    return f"30s=25%, 34s=50%, 64s=50%, 70s=100%, {peak_ends}s=100%, {peak_ends + 4}s=25%"


def evening(size: Size) -> Scenario:
    *killed, frozen = size.victims(3)
    survivors = [node for node in range(size.nodes) if node not in killed]
    events = [
        *rise(size),
        Event(85, "kill", killed[:1]),
        Event(92, "kill", killed[1:]),
        Event(99, "freeze", [frozen]),
        Event(110, "power-off", [size.member]),
        Event(145, "quiet"),
        Event(155, "destroy", [size.member + 1]),
        Event(165, "repair", [size.member + 1]),
        Event(440, "ramp"),
        Event(450, "quiet"),
        Event(460, "leave", survivors[size.quarter() :]),
        Event(474, "quiet"),
    ]
    flags = ["--rate", str(size.rate), "--hot-rate", str(size.rate // 10), "--profile", profile(440)]
    return Scenario(size.quarter(), 480, events, flags)


def outage(size: Size) -> Scenario:
    """A short evening, at whose peak the last zone's memory and compute hosts are lost until after the shrink."""
    if not size.last_zone:
        raise SystemExit("this run needs --zones 3 or more, and compute nodes in each")
    killed, frozen = size.victims(2)
    survivors = [node for node in range(size.nodes) if node not in (killed, *size.last_zone)]
    events = [
        *rise(size),
        Event(85, "kill", [killed]),
        Event(92, "freeze", [frozen]),
        Event(100, "lose-zone", size.last_zone),
        Event(115, "quiet"),
        Event(140, "ramp"),
        Event(146, "quiet"),
        Event(150, "leave", survivors[size.quarter() :]),
        Event(180, "quiet"),
        Event(190, "zone-back"),
    ]
    return Scenario(size.quarter(), 210, events, ["--rate", str(size.rate), "--profile", profile(140)])


def steady(size: Size) -> Scenario:
    return Scenario(size.nodes, 15, [Event(0, "quiet")], ["--rate", str(size.rate)])


def saturate(size: Size) -> Scenario:
    return Scenario(size.nodes, 15, [Event(0, "quiet")], ["--closed", str(2000 * size.nodes)])


def double(size: Size) -> Scenario:
    half = size.nodes // 2
    events = [Event(0, "quiet"), Event(5, "join", list(range(half, size.nodes))), Event(55, "quiet")]
    return Scenario(half, 60, events, ["--rate", str(size.rate)])


def shrink(size: Size) -> Scenario:
    """An evening's end, with no fault before it."""
    events = [Event(0, "quiet"), Event(8, "leave", list(range(size.quarter(), size.nodes))), Event(38, "quiet")]
    return Scenario(size.nodes, 45, events, ["--rate", str(size.rate // 4)])


def kills(size: Size) -> Scenario:
    *killed, frozen = size.victims(4)
    events = [Event(5 + 5 * turn, "kill", [node]) for turn, node in enumerate(killed)]
    events = [Event(0, "quiet"), *events, Event(20, "freeze", [frozen])]
    return Scenario(size.nodes, 27, events, ["--rate", str(size.rate)])


def destroy(size: Size) -> Scenario:
    events = [Event(0, "quiet"), Event(10, "destroy", [size.member]), Event(25, "quiet")]
    return Scenario(size.nodes, 30, events, ["--rate", str(size.rate)])


SCENARIOS: dict[str, Callable[[Size], Scenario]] = {
    scenario.__name__: scenario for scenario in (evening, outage, steady, saturate, double, shrink, kills, destroy)
}
