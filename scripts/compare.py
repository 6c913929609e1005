#!/usr/bin/env python3
"""Measures Tenure and Valkey Cluster on the same cores, with the same generator, and prints one table.

Needs a release build of tenure, and valkey-server and valkey-cli (9 or later) on PATH.
The whole table takes about two hours; --systems, --rows and --runs choose less.
"""

import argparse
import json
import os
import shlex
import statistics
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SCRIPTS = Path(__file__).resolve().parent
VALKEY = SCRIPTS / "valkey-cluster.sh"
THOUSANDS = [25, 50, 100, 150, 200, 300, 400, 500, 600, 800, 1000, 1250, 1500, 1750, 2000, 2500, 3000, 4000, 5000]
RATES = [1000 * thousands for thousands in THOUSANDS]
SYSTEMS = {
    "durable": "Valkey, `appendfsync always`",
    "volatile": "Valkey, no persistence",
    "baseline": "Tenure, baseline",
    "tenure": "Tenure",
}


@dataclass(frozen=True)
class Row:
    title: str
    flags: str
    # Whether the figure is the highest rate within the latency limits, or the rate when saturated.
    searched: bool


ROWS = {
    "saturated": Row("Saturated, multiplexed", "steady --duration 10s --closed 32k", False),
    "saturated-pooled": Row("Saturated, pooled", "steady --duration 10s --closed 2k --pooled", False),
    "steady": Row("Steady within the limits, multiplexed", "steady --duration 15s", True),
    "steady-pooled": Row("Steady within the limits, pooled", "steady --duration 15s --pooled", True),
    "drivers": Row("Drivers, saturated", "drivers --duration 10s --warmup 5s --events '' --closed 4k", False),
    "evening": Row("Evening's peak, multiplexed", "evening", True),
    "evening-pooled": Row("Evening's peak, pooled", "evening --pooled", True),
}


class Comparison:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.runs = 0
        self.cpus = sorted(os.sched_getaffinity(0))
        self.server_cores: int = options.server_cores or len(self.cpus) // 2

    @contextmanager
    def valkey(self, nodes: int, mode: str) -> Iterator[dict[str, str]]:
        environment = os.environ | {
            "VALKEY_DIR": str(self.options.out / "valkey"),
            "VALKEY_PORT": str(self.options.valkey_port),
            "VALKEY_CPUS": ",".join(map(str, self.cpus[: self.server_cores])),
            # With no persistence it is a ceiling and not a peer, so it gets no replicas.
            "VALKEY_REPLICAS": str(self.options.copies - 1 if mode == "durable" else 0),
        }
        try:
            subprocess.run([VALKEY, "start", str(nodes), mode], env=environment, check=True)
            yield environment
        finally:
            subprocess.run([VALKEY, "stop"], env=environment, check=True)

    def run(self, system: str, flags: str) -> Any:
        """Runs once on a fresh cluster, and returns the timeline. A wrong answer ends the comparison."""
        self.runs += 1
        out = self.options.out / f"{self.runs:03}-{system}"
        out.mkdir(parents=True, exist_ok=True)
        command = [self.options.tenure, "bench", *shlex.split(f"{flags} {self.options.flags}"), "--out", out]
        is_evening = flags.startswith("evening")
        with (out / "summary.txt").open("w") as summary:
            if system in ("tenure", "baseline"):
                command += ["--server-cores", str(self.server_cores), *shlex.split(self.options.tenure_flags)]
                command += ["--copies", str(self.options.copies)]
                command += [] if is_evening else ["--compute", str(self.options.compute or self.server_cores * 3 // 4)]
                command += ["--binary", self.options.baseline] if system == "baseline" else []
                status = subprocess.call(command, stdout=summary, stderr=summary)
            else:
                # Valkey takes seconds to fail over, and may lose writes, so its evening has no faults.
                command += ["--address", f"127.0.0.1:{self.options.valkey_port}", "--no-faults"]
                pinned = ["taskset", "-c", ",".join(map(str, self.cpus[self.server_cores :])), *command]
                with self.valkey(4 if is_evening else self.server_cores, system) as environment:
                    pinned += ["--event-command", VALKEY]
                    status = subprocess.call(pinned, stdout=summary, stderr=summary, env=environment)
        if status != 0:
            sys.exit(f"the run failed: see {out / 'summary.txt'}")
        timeline = json.loads((out / "timeline.json").read_text())
        rate, held = timeline["totals"]["answered_per_second"], timeline["verdict"]["limits"]["held"]
        print(f"{out}: {flags}: {rate:,.0f} a second, limits {'held' if held else 'missed'}", file=sys.stderr)
        return timeline

    def saturated(self, system: str, row: Row) -> str:
        totals = [self.run(system, row.flags)["totals"] for _ in range(self.options.runs)]
        rates = [total["answered_per_second"] for total in totals]
        efficiency = statistics.median(total["requests_per_cpu_second"] for total in totals)
        return f"{statistics.median(rates):,.0f} (worst {min(rates):,.0f}; {efficiency:,.0f} a CPU second)"

    def highest_rate(self, system: str, row: Row) -> str:
        """Bisects with one run a rate, then steps down until a rate holds in every run."""
        limits = "doubled_limits" if self.options.doubled_limits else "limits"

        def holds(rate: int) -> bool:
            return bool(self.run(system, f"{row.flags} --rate {rate}")["verdict"][limits]["held"])

        held, missed = -1, len(RATES)
        while missed - held > 1:
            middle = (held + missed) // 2
            held, missed = (middle, missed) if holds(RATES[middle]) else (held, middle)
        for index in range(held, -1, -1):
            if all(holds(RATES[index]) for _ in range(self.options.runs - (index == held))):
                return f"{RATES[index]:,}"
        return f"under {RATES[0]:,}"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenure", type=Path, default=SCRIPTS.parent / "target/release/tenure")
    parser.add_argument("--baseline", type=Path, help="another build of tenure that has --copies, for a column of its own")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, help="default: all")
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS), help="default: all")
    parser.add_argument("--copies", type=int, choices=[1, 2], default=2, help="with two, durable Valkey has replicas")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--doubled-limits", action="store_true", help="for a noisy machine")
    parser.add_argument("--server-cores", type=int, help="default: half")
    parser.add_argument("--compute", type=int, help="Tenure's steady fleet; default: three for every four cores")
    parser.add_argument("--flags", default="", help="more flags for every run, as in --flags='--skew 0'")
    parser.add_argument("--tenure-flags", default="", help="more flags for Tenure's runs")
    parser.add_argument("--valkey-port", type=int, default=7400, help="the first of them")
    parser.add_argument("--out", type=Path, default=Path("bench-results/compare"))
    options = parser.parse_args()
    options.systems = options.systems or [system for system in SYSTEMS if system != "baseline" or options.baseline]
    if "baseline" in options.systems and not options.baseline:
        parser.error("the baseline column needs --baseline")
    if options.runs < 1:
        parser.error("--runs must be at least 1")
    if not options.tenure.is_file():
        parser.error(f"{options.tenure} is missing: run cargo build --release")
    return options


def main() -> None:
    options = parse_options()
    comparison = Comparison(options)
    print("| requests a second | " + " | ".join(SYSTEMS[system] for system in options.systems) + " |")
    print("|---" * (1 + len(options.systems)) + "|", flush=True)
    for row in (ROWS[name] for name in options.rows):
        measure = comparison.highest_rate if row.searched else comparison.saturated
        cells = [measure(system, row) for system in options.systems]
        print(f"| {row.title} | " + " | ".join(cells) + " |", flush=True)


if __name__ == "__main__":
    main()
