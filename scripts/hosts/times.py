"""Prints where a run's time went. journal/where-the-time-goes.md explains the tables."""

from collections.abc import Iterable, Iterator
from math import inf
from statistics import mean, median

from phases import Phase, Run
from records import Host, Usage, usage

NODES = ("compute-*", "memory", "valkey-*")
GENERATORS = ("tenure*",)
INSTRUMENTS = ("usage", "sleeper-*", "bare")
STALLS_MS = (2, 5, 10, 20, 60, 200)
SLOWEST = 10


def print_table(rows: Iterable[Iterable[str]]) -> None:
    table = [list(row) for row in rows]
    widths = [max(map(len, column)) for column in zip(*table)]
    print("\n" + "\n".join("  ".join(map(str.rjust, row, widths)) for row in table))


def limits(run: Run) -> Iterator[list[str]]:
    yield ["bare", "hosts", "least", "median", "90%", "most"]
    for role, hosts in (("server", run.servers()), ("load", run.role("load"))):
        probes = [host.facts("probe") for host in hosts]
        for probe, figures in probes[0].items():
            for figure in (figure for figure in figures if figure not in ("from", "until")):
                values = sorted(each[probe][figure] for each in probes)
                cuts = (values[round(share * (len(values) - 1))] for share in (0, 0.5, 0.9, 1))
                yield [f"{probe} {figure}", role, *(f"{value:.2f}" for value in cuts)]


def finishes(phases: list[Phase]) -> Iterator[list[str]]:
    yield ["phase", "machines", "limit s", "half", "90%", "last", "which"]
    for phase in phases:
        times = (f"{time:.3f}" for time in (phase.limit, *map(phase.when, (0.5, 0.9, 1))))
        last = " ".join(host.name for _, host in phase.finished[:-4:-1])
        yield [phase.name, str(len(phase.finished)), *times, last]


MACHINE = (
    "nodes' own", "their kernel", "others", "instruments", "stolen", "idle", "queued", "disk busy", "disk MB/s",
    "k packets/s", "link MB/s", "resent/s", "ping ms", "k requests/s", "moves/s",
)  # fmt: skip


def machine(used: Usage) -> list[str]:
    """In cores of one host. `queued` is its nodes' wait for a core."""

    def cores(names: Iterable[str], *kinds: str) -> float:
        return used.rate(*(f"{name}.{kind}" for name in names for kind in kinds)) / 1000

    ours = NODES if cores(NODES, "user") else GENERATORS
    own, kernel, instruments = cores(ours, "user"), cores(ours, "system"), cores(INSTRUMENTS, "user", "system")
    others = used.rate("user", "system", "interrupts") / 1000 - own - kernel - instruments
    idle, stolen = used.rate("idle", "iowait") / 1000, used.rate("stolen") / 1000
    disk, link = used.busiest("disk.*", "kb_written"), used.busiest("link.[!l]*", "kb_in")
    return [
        *(f"{share:.2f}" for share in (own, kernel, others, instruments, stolen, idle, cores(ours, "queued"))),
        f"{used.rate(f'{disk}.busy') / 1000:.0%}",
        f"{used.rate(f'{disk}.kb_written', f'{disk}.kb_read') / 1000:.1f}",
        f"{used.rate(f'{link}.packets') / 1000:.1f}",
        f"{used.rate(f'{link}.kb_in', f'{link}.kb_out') / 1000:.1f}",
        f"{used.rate('resent'):.0f}",
        f"{used.ratio(['round_trip'], ['pings']):.1f}",
        f"{used.rate('*.commands_processed') / 1000:.1f}",
        f"{used.rate('*.moves_in', '*.moves_out', '*.takeovers'):.1f}",
    ]


def quiet_spans(run: Run) -> list[tuple[int, int]]:
    events = run.facts["events"]
    ends = [event["second"] for event in events[1:]] + [run.facts["seconds"]]
    return [(event["second"], end) for event, end in zip(events, ends) if event["action"] == "quiet"]


def spans(run: Run, phases: list[Phase]) -> Iterator[tuple[str, float, float]]:
    """The probe's, each phase's until 90% had finished, and those with no event."""
    for probe in ("peak", "link"):
        if times := run.role("load")[0].facts("probe").get(probe):
            yield f"bare {probe}", times["from"] + 1, times["until"] - 1
    for phase in phases:
        ended = [time for time, _ in phase.finished if time < inf]
        yield phase.name, phase.start, phase.start + min(phase.when(0.9), max(ended, default=1))
    for first, end in quiet_spans(run):
        yield f"quiet {first} s", run.facts["start"] + first, run.facts["start"] + end


def machines(run: Run, phases: list[Phase], role: str, hosts: list[Host]) -> Iterator[list[str]]:
    yield [f"mean {role}", *MACHINE]
    for name, start, end in spans(run, phases):
        yield [name, *machine(usage(hosts, start, end))]


def last_ones(phases: list[Phase]) -> Iterator[list[str]]:
    yield ["phase", "machine", "after s", "sum ms", *MACHINE]
    for phase in phases:
        end = phase.start + max((time for time, _ in phase.finished if time < inf), default=1)
        for time, host in dict.fromkeys((phase.finished[len(phase.finished) // 2], *phase.finished[-2:])):
            speed = host.facts("probe")["core"]["sum_ms"]
            yield [phase.name, host.name, f"{time:.2f}", f"{speed:.0f}", *machine(usage([host], phase.start, end))]


def requests(run: Run) -> Iterator[list[str]]:
    """Means in milliseconds, which add up as percentiles do not."""
    yield ["quiet at", "client's wait", "GET in node", "SET in node", "commit", "p99 before sent", "sent again"]
    nodes = run.timeline["nodes"].values()
    for first, end in quiet_spans(run):
        seconds = run.timeline["seconds"][first:end]
        used = usage(run.servers(), run.facts["start"] + first, run.facts["start"] + end)
        answered = max(sum(second["answered"] for second in seconds), 1)
        timed = ("command_duration_seconds_{}.get", "command_duration_seconds_{}.set", "memory_commit_seconds_{}")
        waits = (
            sum(sum(node["waited_ms"][first:end]) for node in nodes) / answered,
            *(used.ratio([f"*.{name.format('sum')}"], [f"*.{name.format('count')}"]) for name in timed),
            median(second["send_delay"]["p99_ms"] for second in seconds),
        )
        again = sum(second["retried"]["count"] for second in seconds) / answered
        yield [f"{first} s", *(f"{wait:.2f}" for wait in waits), f"{again:.2%}"]


def slowest_nodes(run: Run) -> Iterator[list[str]]:
    """In the first quiet span at the highest rate."""
    seconds = run.timeline["seconds"]
    rates = {span: mean(second["answered"] for second in seconds[slice(*span)]) for span in quiet_spans(run)}
    first, end = next(span for span, rate in rates.items() if rate > 0.9 * max(rates.values()))

    def total(node: int, name: str) -> int:
        return sum(run.by_second(node, name)[first:end])

    nodes = [node for node in range(len(run.facts["addresses"])) if total(node, "answered")]
    waits = sorted((total(node, "waited_ms") / total(node, "answered"), node) for node in nodes)
    yield [f"node at {first} s", "mean wait ms", "partitions", "relays", "sum ms", *MACHINE]
    for wait, node in sorted({waits[0], waits[len(waits) // 2], *waits[-SLOWEST:]}):
        host = run.host_of(node)
        used = usage([host], run.facts["start"] + first, run.facts["start"] + end)
        held = (f"{used.rate(f'compute-{node}.{name}'):.0f}" for name in ("partitions", "relayed_slots"))
        yield [host.name, f"{wait:.1f}", *held, f"{host.facts('probe')['core']['sum_ms']:.0f}", *machine(used)]


def stalls(run: Run) -> Iterator[list[str]]:
    """Of one core in a minute: the mean over servers, and the most."""
    yield ["stalls", *(f"{least} ms or more" for least in STALLS_MS), "longest", "of the time", "both cores"]
    for first, end in [*quiet_spans(run), (0, run.facts["seconds"])]:
        hosts = [host.stalls(run.facts["start"] + first, run.facts["start"] + end) for host in run.servers()]
        cores = [[length for _, length in core if length >= STALLS_MS[0]] for host in hosts for core in host]
        counts = [[sum(n >= least for n in core) * 60 / (end - first) for core in cores] for least in STALLS_MS]
        long = [(woke, length, host[-1]) for host in hosts for woke, length in host[0] if length >= 10]
        shared = sum(
            any(min(woke, other) - max(woke - length, other - span) > length / 2 for other, span in others)
            for woke, length, others in long
        )
        yield [
            f"{first} to {end} s",
            *(f"{mean(count):.1f}, {max(count):.0f}" for count in counts),
            str(max(max(core, default=0) for core in cores)),
            f"{mean(map(sum, cores)) / 1000 / (end - first):.1%}",
            f"{shared / max(len(long), 1):.0%}",
        ]


def show(run: Run) -> None:
    phases = [phase for phase in run.phases() if phase.finished]
    print_table(limits(run))
    print_table(finishes(phases))
    print_table(last_ones(phases))
    print_table(machines(run, phases, "server", run.servers()))
    print_table(machines(run, phases, "load host", run.role("load")))
    print_table(requests(run))
    print_table(slowest_nodes(run))
    print_table(stalls(run))
    ahead = [host.clock_ahead(run.facts["start"] + run.facts["seconds"] / 2) for host in run.role("load")]
    print(f"\nThe generators' clocks were {(max(ahead) - min(ahead)) * 1000:.0f} ms apart.")
