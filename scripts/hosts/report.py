#!/usr/bin/env python3
"""Merges the hosts' files of one run, and prints a row for the time from each of its events to the next."""

import argparse
import json
import subprocess
import sys
from itertools import groupby
from math import inf
from pathlib import Path
from statistics import mean, median
from typing import Any

import times
from phases import FAULTS, Run
from records import read_records
from times import print_table

HEADINGS = (
    "at", "event", "threads", "answered/s", "failed", "GET p50", "p99", "worst p99", "SET p99", "longest",
    "B/request", "worst", "verbs/read", "frames", "confirms", "moves", "takeovers", "victim's after",
)  # fmt: skip


def readings(path: Path) -> dict[int, Any]:
    return dict(json.loads(line) for line in path.read_text().splitlines())


def read_takeovers(run: Run) -> list[tuple[float, str]]:
    """When each partition was taken, and from which address."""
    entries = (entry for host in run.servers() for entry in host.logged("compute-*", "took over a partition"))
    return [(time, entry.get("from")) for time, entry in entries]


def figures(seconds: list[Any]) -> list[str]:
    """Latencies are in milliseconds, and those of the median second unless they are the worst."""

    def waits(kind: str, name: str) -> list[float]:
        return [inf if second[kind][name] is None else second[kind][name] for second in seconds]

    def counts(*names: str) -> list[float]:
        return [sum(second["servers"]["counters"].get(name, 0) for name in names) for second in seconds]

    answered = [max(second["answered"], 1) for second in seconds]
    reads = max(sum(second["get"]["count"] for second in seconds), 1)
    pool_bytes = counts("pool_bytes_in", "pool_bytes_out")
    return [
        f"{seconds[-1]['nodes']}",
        f"{mean(answered):,.0f}",
        f"{sum(second['failed'] for second in seconds)}",
        f"{median(waits('get', 'p50_ms')):.1f}",
        f"{median(waits('get', 'p99_ms')):.1f}",
        f"{max(waits('get', 'p99_ms')):.1f}",
        f"{median(waits('set', 'p99_ms')):.1f}",
        f"{max(waits('get', 'longest_ms') + waits('set', 'longest_ms')):.0f}",
        f"{sum(pool_bytes) / sum(answered):.0f}",
        f"{max(size / count for size, count in zip(pool_bytes, answered)):.0f}",
        f"{sum(counts('pool_read_verbs')) / reads:.3f}",
        f"{sum(counts('pool_round_trips')) / sum(answered):.3f}",
        f"{sum(counts('pool_confirmations')) / sum(answered):.3f}",
        f"{sum(counts('moves_in')):.0f}",
    ]


def print_events(run: Run) -> None:
    facts, seconds, takeovers = run.facts, run.timeline["seconds"], read_takeovers(run)

    def row(event: Any, end: int) -> list[str]:
        at, since = event["second"], facts["start"] + event["second"]
        # An heir's clock may be a little behind the victim's.
        taken = [(time - since, owner) for time, owner in takeovers if -0.1 <= time - since < end - at - 0.1]
        victims = run.addresses(event["nodes"]) if event["action"] in FAULTS else []
        delays = [delay for delay, owner in taken if owner in victims]
        last = f"{max(delays):.3f} s" if delays else ""
        return [f"{at} s", event["action"], *figures(seconds[at:end]), str(len(taken)), last]

    ends = [event["second"] for event in facts["events"][1:]] + [facts["seconds"]]
    whole = row({"second": 0, "action": "all", "nodes": []}, facts["seconds"])
    print_table([HEADINGS, *map(row, facts["events"], ends), whole])


def show(out: Path, name: str, tenure: str, clock_skew: str = "50ms") -> bool:
    """Returns whether every answer was right."""
    parts = sorted(out.rglob(f"{name}/part-*.json.gz"))
    merge: list[str | Path] = [tenure, "bench", "merge", "--clock-skew", clock_skew, "--out", out / name, *parts]
    # A lone generator leaves no part. It makes the timeline and the check itself, and fails its host's step.
    is_correct = not parts or subprocess.run(merge, check=False).returncode == 0
    if (timeline := next(out.rglob(f"{name}/timeline.json"), None)) is None:
        return False
    description = next(out.rglob(f"{name}/run.json"))
    run = Run(json.loads(description.read_text()), json.loads(timeline.read_text()), read_records(out))
    print_events(run)
    if all(host.facts("probe") for host in run.servers()):
        times.show(run)
    print()
    health = readings(description.with_name("health.jsonl"))
    for _, alike in groupby(health.items(), lambda reading: [bool(value) for value in reading[1].values()]):
        print("status from {} s: {}".format(*next(alike)))
    return is_correct


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="holds every host's directory of results, at any depth")
    parser.add_argument("name", help="the run's, as STEP-TIME")
    parser.add_argument("--tenure", default="tenure", help="the binary")
    parser.add_argument("--clock-skew", default="50ms", help="the most that two hosts' clocks differed")
    sys.exit(not show(**vars(parser.parse_args())))
