"""What the hosts' instruments and nodes wrote down, on the operator's clock."""

import json
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from fnmatch import filter as matching
from functools import cached_property
from math import inf
from pathlib import Path
from typing import Any

# Clocks are compared by the quickest exchange within this many seconds.
CLOCK_WINDOW = 30


def whole_lines(path: Path) -> list[str]:
    """The file may have been copied in the middle of a line."""
    return path.read_text().split("\n")[:-1]


class Usage(Counter[str]):
    """Lines of usage.py, added up."""

    def of(self, *patterns: str) -> float:
        return sum(self[name] for pattern in patterns for name in matching(self, pattern))

    def rate(self, *patterns: str) -> float:
        """A second, for one host."""
        return self.ratio(patterns, ["elapsed"]) * 1000

    def busiest(self, devices: str, figure: str) -> str:
        """One, since a device that lies on another counts the same work again."""
        return max(matching(self, f"{devices}.{figure}"), key=self.__getitem__, default="").rpartition(".")[0]

    def ratio(self, top: Iterable[str], bottom: Iterable[str]) -> float:
        return self.of(*top) / max(self.of(*bottom), 1)


@dataclass(frozen=True)
class Host:
    directory: Path

    @property
    def name(self) -> str:
        return self.directory.name

    def facts(self, name: str) -> Any:
        path = self.directory / f"{name}.json"
        return json.loads(path.read_text()) if path.exists() else {}

    @cached_property
    def lines(self) -> list[Any]:
        return [json.loads(line) for line in whole_lines(self.directory / "usage.log")]

    def during(self, start: float, end: float) -> list[Any]:
        """The lines that overlap that time. One covers several seconds if the recorder was held up."""
        return [line for line in self.lines if start < line["until"] < end + max(round(line["elapsed"] / 1000), 1)]

    def clock_ahead(self, time: float) -> float:
        lines = self.during(time - CLOCK_WINDOW, time + CLOCK_WINDOW)
        quickest: Any = min(lines, key=lambda line: line.get("round_trip", inf), default={})
        return float(quickest.get("clock_ahead", 0)) / 1000

    def logged(self, node: str, message: str) -> Iterator[tuple[float, Any]]:
        for log in self.directory.glob(f"{node}.log"):
            for entry in (json.loads(line) for line in whole_lines(log) if f'"message":"{message}' in line):
                yield datetime.fromisoformat(entry["timestamp"]).timestamp(), entry

    @cached_property
    def sleepers(self) -> list[list[tuple[int, ...]]]:
        logs = sorted(self.directory.glob("sleeper-*.log"))
        return [[tuple(map(int, line.split())) for line in whole_lines(log)] for log in logs]

    def stalls(self, start: float, end: float) -> list[list[tuple[int, int]]]:
        """For each sleeper, when its core ran again and for how long it had not, in milliseconds."""
        return [
            [(woke, late - queued) for woke, late, queued in sleeper if start <= woke / 1000 < end]
            for sleeper in self.sleepers
        ]


def usage(hosts: Iterable[Host], start: float, end: float) -> Usage:
    total = Usage()
    for host in hosts:
        for line in host.during(start, end):
            total.update(line, pings="round_trip" in line)
    return total


def read_records(out: Path) -> dict[str, Host]:
    return {log.parent.name: Host(log.parent) for log in out.rglob("usage.log")}
