#!/usr/bin/env python3
"""Prints a line each second with what this host and its nodes did in it.

A line is a flat JSON object, which leaves out zeros. Times are in milliseconds. `NAME.user`, `.system` and `.queued`
are of a node, or of all other processes with that name. A node's other fields are its metrics.
"""

import argparse
import json
import os
import re
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from urllib.request import urlopen

import bare
from machines import SYSTEM, USER, running, sleep_until, status_of

TICK = 1000 / os.sysconf("SC_CLK_TCK")
GAUGES = (
    "partitions", "held_requests", "is_planner", "relayed_slots", "cache_page_bytes", "pool_used_percent",
    "pool_members_unreachable", "exposed_bytes", "memory_unloaded_bytes",
)  # fmt: skip
METRIC = re.compile(r'^tenure_(\w+)(?:\{(?:command="(get|set|cluster)")?,?(?:le="(.+)")?\})? (\S+)$', re.MULTILINE)
# A frozen node must not hold up the other readings.
PATIENCE = 0.3

# A running total: what it is counted under, what tells it from others that are, and its value.
Total = tuple[str, object, float]


def machine_totals() -> Iterator[Total]:
    states = ("user", "user", "system", "idle", "iowait", "interrupts", "interrupts", "stolen")
    for column, (state, ticks) in enumerate(zip(states, Path("/proc/stat").read_text().split()[1:])):
        yield state, column, int(ticks) * TICK
    for name, file, group, field in (
        ("resent", "snmp", "Tcp:", "RetransSegs"),
        ("timeouts", "netstat", "TcpExt:", "TCPTimeouts"),
        ("datagrams_dropped", "snmp", "Udp:", "RcvbufErrors"),
    ):
        lines = Path("/proc/net", file).read_text().splitlines()
        yield name, None, int(dict(zip(*(line.split() for line in lines if line.startswith(group))))[field])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        link, *counts = line.replace(":", " ").split()
        yield f"link.{link}.kb_in", None, int(counts[0]) // 1000
        yield f"link.{link}.kb_out", None, int(counts[8]) // 1000
        yield f"link.{link}.packets", None, int(counts[1]) + int(counts[9])
        yield f"link.{link}.dropped", None, int(counts[3]) + int(counts[11])
    for disk in Path("/sys/block").iterdir():
        counts = (disk / "stat").read_text().split()
        yield f"disk.{disk.name}.kb_read", None, int(counts[2]) * 512 // 1000
        yield f"disk.{disk.name}.kb_written", None, int(counts[6]) * 512 // 1000
        yield f"disk.{disk.name}.writes", None, int(counts[4])
        yield f"disk.{disk.name}.busy", None, int(counts[9])


def process_totals(names: dict[int, str]) -> Iterator[Total]:
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            pid = int(process.name)
            # The kernel's threads are named as in `kworker/0:1`.
            name = names.get(pid) or (process / "comm").read_text().strip().partition("/")[0]
            status = status_of(pid)
            yield f"{name}.user", pid, int(status[USER]) * TICK
            yield f"{name}.system", pid, int(status[SYSTEM]) * TICK
            for thread in (process / "task").iterdir():
                yield f"{name}.queued", thread.name, int((thread / "schedstat").read_text().split()[1]) // 10**6


def metrics(address: str) -> dict[str, float]:
    """Nothing if the node does not answer."""
    with suppress(OSError, HTTPException), urlopen(f"http://{address}/metrics", timeout=PATIENCE) as page:
        lines = METRIC.findall(page.read().decode())
        return {".".join(filter(None, (name, *labels))): float(value) for name, *labels, value in lines}
    return {}


def record(directory: Path, reference: str, pages: list[str]) -> None:
    before: dict[tuple[str, object], float] = {}
    # A node keeps its name while it ends, or its whole life would be counted again under another.
    names: dict[int, str] = {}
    clock = bare.Clock(reference, PATIENCE)
    while True:
        sleep_until(int(time.time()) + 1)
        now, nodes = time.time(), running(directory)
        names = {pid: node for pid, node in names.items() if Path(f"/proc/{pid}").exists()}
        names |= {pid: node for node, pid in nodes.items()}
        totals = [("elapsed", None, round(time.monotonic() * 1000)), *machine_totals(), *process_totals(names)]
        line = Counter[str]()
        for node, address in (page.split("=") for page in pages):
            for name, value in metrics(address).items() if node in nodes else ():
                if name in GAUGES:
                    line[f"{node}.{name}"] += int(value)
                elif name.endswith("_total") or "_seconds_" in name:
                    value = value * 1000 if "_seconds_sum" in name else value
                    totals.append((f"{node}.{name.replace('_total', '')}", (address, nodes[node]), value))
        is_first = not before
        for name, source, value in totals:
            line[name] += round(value) - round(before.get((name, source), 0))
            before[name, source] = value
        if not is_first:
            print(json.dumps({"until": int(now), **+line, **clock.compare()}, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has the nodes' pid files")
    parser.add_argument("reference", metavar="HOST:PORT", help="the bare.py whose clock all hosts compare theirs with")
    parser.add_argument("pages", nargs="*", metavar="NODE=HOST:PORT", help="where the nodes serve their metrics")
    record(**vars(parser.parse_args()))
