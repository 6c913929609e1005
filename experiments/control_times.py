#!/usr/bin/env python3
"""Times takeovers, joins and leaves on real processes, and measures what an idle worker costs.

Usage: control_times.py PATH_TO_TENURE [--nodes 8] [--memory 4] [--partitions 256] [--trials 100] [--rate 20000]

`tenure bench` offers RATE requests a second throughout. A takeover has two times from the signal: until the last of the
victim's partitions is served, by its heir's log; and until a client that polls one node's slot map gets answers.
"""

import argparse
import binascii
import math
import os
import random
import re
import signal
import socket
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from datetime import datetime
from itertools import cycle
from pathlib import Path
from typing import Any, BinaryIO

SLOTS = 16384
SAMPLE = 64
Ranges = list[tuple[int, int, int]]


def read_reply(stream: BinaryIO) -> Any:
    line = stream.readline()
    kind, text = line[:1], line[1:-2]
    if kind == b"*":
        return [read_reply(stream) for _ in range(int(text))]
    if kind == b"$":
        return None if text == b"-1" else stream.read(int(text) + 2)[:-2]
    if kind in (b"-", b""):
        raise OSError(text.decode())
    return int(text) if kind == b":" else text


def call(port: int, *commands: str) -> list[Any]:
    with socket.create_connection(("127.0.0.1", port), timeout=2) as connection:
        connection.sendall("".join(f"{command}\r\n" for command in commands).encode())
        with connection.makefile("rb") as stream:
            return [read_reply(stream) for _ in commands]


def seconds_until(reached: Callable[[], bool], began: float) -> float:
    while time.monotonic() < began + 30:
        try:
            if reached():
                return time.monotonic() - began
        except OSError:
            pass
        time.sleep(0.002)
    raise TimeoutError("the cluster did not get there in 30 s")


class Cluster:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory = options, directory
        self.ports = cycle(range(options.port, options.port + 200))
        self.memory: dict[int, subprocess.Popen[bytes]] = {}
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.started: list[subprocess.Popen[bytes]] = []
        self.needless, self.counted_to = 0, time.time()
        self.keys = {
            binascii.crc_hqx(f"k{n}".encode(), 0) % SLOTS: f"k{n}"
            for n in range(400_000)
        }

    def spawn(self, role: str, *flags: str) -> tuple[int, subprocess.Popen[bytes]]:
        taken = self.memory.keys() | self.nodes.keys()
        port = next(port for port in self.ports if port not in taken)
        with (self.directory / f"{port}.log").open("wb") as log:
            command = [
                self.options.tenure,
                role,
                "--listen",
                f"127.0.0.1:{port}",
                *flags,
            ]
            self.started.append(subprocess.Popen(command, stdout=log, stderr=log))
        return port, self.started[-1]

    def pool(self) -> str:
        return ",".join(f"127.0.0.1:{port}" for port in self.memory)

    def start_pool(self) -> None:
        for number in range(self.options.memory):
            self.memory.update(
                [
                    self.spawn(
                        "memory",
                        "--dir",
                        f"{self.directory}/m{number}",
                        "--size",
                        "512MiB",
                    )
                ]
            )
        flags = [
            "--partitions",
            str(self.options.partitions),
            "--segment-size",
            "4KiB",
            "--cells",
            "2048",
            "--copies",
            str(self.options.copies),
        ]
        init = [self.options.tenure, "init", "--pool", self.pool(), *flags]
        seconds_until(
            lambda: (
                subprocess.run(init, capture_output=True, check=False).returncode == 0
            ),
            time.monotonic(),
        )

    def ranges(self) -> Ranges:
        return [
            (low, high, owner[1])
            for low, high, owner in call(min(self.nodes), "CLUSTER SLOTS")[0]
        ]

    def is_balanced(self) -> bool:
        slots: Counter[int] = Counter()
        for low, high, port in self.ranges():
            slots[port] += high + 1 - low
        mean = SLOTS / len(self.nodes)
        return slots.keys() == self.nodes.keys() and all(
            0.6 * mean <= n <= 1.4 * mean for n in slots.values()
        )

    def serves(self, lost: Ranges) -> bool:
        """Whether live nodes own everything, and answer for a sample of the partitions in `lost`."""
        ranges, step = self.ranges(), SLOTS // self.options.partitions
        if not ranges or any(port not in self.nodes for _, _, port in ranges):
            return False
        firsts = [slot for low, high, _ in lost for slot in range(low, high + 1, step)]
        slots = set(firsts[:: len(firsts) // SAMPLE + 1])
        for low, high, port in ranges:
            if reads := [
                f"GET {self.keys[slot]}"
                for slot in range(low, high + 1, step)
                if slot in slots
            ]:
                call(port, *reads)
        return True

    def planner(self) -> int:
        def last_term(port: int) -> int:
            log = (self.directory / f"{port}.log").read_text()
            return max(
                map(int, re.findall(r"elected planner.*?term\W+(\d+)", log)), default=0
            )

        return max(self.nodes, key=last_term)

    def add(self, count: int) -> None:
        flags = [
            "--pool",
            self.pool(),
            "--cache",
            "4MiB",
            "--threads",
            str(self.options.threads),
        ]
        self.nodes.update(self.spawn("compute", *flags) for _ in range(count))

    def join(self, count: int) -> float:
        began = time.monotonic()
        self.add(count)
        return seconds_until(self.is_balanced, began)

    def start_load(self) -> None:
        bench = [self.options.tenure, "bench", "--out", f"{self.directory}/bench"]
        bench += ["--address", ",".join(f"127.0.0.1:{port}" for port in self.nodes)]
        bench += ["--keys", "50k", "--skew", "0", "--overwrite", "0"]
        subprocess.run([*bench, "load"], capture_output=True, check=True)
        bench += ["--skip-load", "--duration", "50m", "--rate", str(self.options.rate)]
        with (self.directory / "bench.log").open("wb") as log:
            self.started.append(subprocess.Popen(bench, stdout=log, stderr=log))
        time.sleep(3)
        assert self.started[-1].poll() is None, (
            self.directory / "bench.log"
        ).read_text()

    def takeovers(self, since: float) -> list[tuple[float, int]]:
        """When each was logged by a node that still runs, and the former owner's port."""
        logs = "".join(
            (self.directory / f"{port}.log").read_text() for port in self.nodes
        )
        lines = re.findall(
            r'^(\S+) .*took over a partition .* from="[\d.]+:(\d+)"', logs, re.MULTILINE
        )
        found = [
            (datetime.fromisoformat(at).timestamp(), int(port)) for at, port in lines
        ]
        return [takeover for takeover in found if takeover[0] >= since]

    def fault(self, victims: list[int], cause: signal.Signals) -> tuple[float, float]:
        """Seconds until the heirs serve, and until a client knows."""
        time.sleep(self.options.pause_ms / 1000 + random.random() / 10)
        lost = [entry for entry in self.ranges() if entry[2] in victims]
        self.needless += len(self.takeovers(self.counted_to))
        processes = [self.nodes.pop(port) for port in victims]
        began, began_at = time.monotonic(), time.time()
        for process in processes:
            process.send_signal(cause)
        if not self.nodes:
            self.add(len(victims))
        if cause == signal.SIGTERM:
            seconds_until(
                lambda: all(process.poll() is not None for process in processes), began
            )
        took = seconds_until(lambda: self.serves(lost), began)
        for process in processes:
            process.kill()
        time.sleep(0.1)
        takeovers, self.counted_to = self.takeovers(began_at), time.time()
        self.needless += sum(port in self.nodes for _, port in takeovers)
        times = [at - began_at for at, port in takeovers if port in victims]
        return max(times, default=math.nan), took

    def idle_costs(self, port: int) -> str:
        def sample() -> list[float]:
            info = dict(
                line.split(":", 1)
                for line in call(port, "INFO")[0].decode().split("\r\n")
                if ":" in line
            )
            threads = Path(f"/proc/{self.nodes[port].pid}/task").glob("*/schedstat")
            cpu_percent = (
                sum(int(thread.read_text().split()[0]) for thread in threads) / 1e7
            )
            return [
                int(info["pool_round_trips"]),
                int(info["pool_bytes_in"]) + int(info["pool_bytes_out"]),
                cpu_percent,
            ]

        before = sample()
        time.sleep(2)
        frames, traffic, cpu = (
            (new - old) / 2 for old, new in zip(before, sample(), strict=True)
        )
        return f"{frames:.0f} frames/s, {traffic / 1e3:.0f} kB/s, {cpu:.2f}% of a core"


def percentiles(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    median, p99 = (
        ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.99)
    )
    return f"median {median * 1000:.0f} ms, p99 {p99 * 1000:.0f}, most {ordered[-1] * 1000:.0f}"


def measure(cluster: Cluster, nodes: int) -> None:
    def show(name: str, text: str) -> None:
        print(f"{name:28} {text} (load average {os.getloadavg()[0]:.0f})", flush=True)

    def any_nodes(count: int) -> list[int]:
        """The oldest node is spared, so that the load generator always knows one."""
        return random.sample(sorted(cluster.nodes)[1:], count)

    def trials(name: str, rounds: int, count: int, cause: signal.Signals) -> None:
        times = []
        for _ in range(rounds):
            times.append(cluster.fault(any_nodes(count), cause))
            cluster.join(count)
        show(
            f"{rounds} times, {name}",
            "heirs: " + percentiles([heirs for heirs, _ in times]),
        )
        show("", "client: " + percentiles([client for _, client in times]))

    cluster.start_pool()
    show("cold start, balanced", f"{cluster.join(nodes // 2):.2f} s")
    show("half join, balanced", f"{cluster.join(nodes - nodes // 2):.2f} s")
    time.sleep(8)
    show(
        "idle worker",
        cluster.idle_costs(max(cluster.nodes.keys() - {cluster.planner()})),
    )
    show("idle planner's node", cluster.idle_costs(cluster.planner()))
    if not cluster.options.trials:
        return
    cluster.start_load()
    trials("a kill", cluster.options.trials, 1, signal.SIGKILL)
    trials("a freeze", cluster.options.trials, 1, signal.SIGSTOP)
    trials("half killed", cluster.options.trials // 10 + 1, nodes // 2, signal.SIGKILL)
    show("taken from live nodes", f"{cluster.needless} partitions")
    show(
        "three quarters leave",
        f"{cluster.fault(any_nodes(nodes * 3 // 4), signal.SIGTERM)[1]:.2f} s",
    )
    show(
        "all killed and replaced",
        f"{cluster.fault(list(cluster.nodes), signal.SIGKILL)[1]:.2f} s",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tenure")
    defaults = {"nodes": 8, "threads": 1, "memory": 4, "copies": 2, "partitions": 256}
    defaults |= {"trials": 100, "rate": 20_000, "pause-ms": 600, "port": 12000}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument(
        "--keep-logs", type=Path, help="a directory to move the nodes' logs to"
    )
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: os.kill(os.getpid(), signal.SIGINT))
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options, Path(directory))
        try:
            measure(cluster, options.nodes)
        except TimeoutError:
            subprocess.run(
                [options.tenure, "status", "--pool", cluster.pool()], check=False
            )
            raise
        finally:
            for process in reversed(cluster.started):
                process.kill()
                process.wait()
            for log in Path(directory).glob("*.log") if options.keep_logs else []:
                (options.keep_logs / log.name).write_bytes(log.read_bytes())


if __name__ == "__main__":
    main()
