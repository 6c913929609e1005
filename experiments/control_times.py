#!/usr/bin/env python3
"""Times the control plane's reactions on real processes, as an otherwise idle client sees them.

Usage: control_times.py PATH_TO_TENURE [--nodes 16] [--memory 4] [--partitions 256]
"""

import argparse
import binascii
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
        time.sleep(0.005)
    raise TimeoutError("the cluster did not get there in 30 s")


class Cluster:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory = options, directory
        self.next_port: int = options.port
        self.memory: dict[int, subprocess.Popen[bytes]] = {}
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.started: list[subprocess.Popen[bytes]] = []
        self.keys = {
            binascii.crc_hqx(f"k{n}".encode(), 0) % SLOTS: f"k{n}"
            for n in range(400_000)
        }

    def spawn(self, role: str, *flags: str) -> tuple[int, subprocess.Popen[bytes]]:
        port, self.next_port = self.next_port, self.next_port + 1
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
                        "256MiB",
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
            0.7 * mean <= n <= 1.25 * mean for n in slots.values()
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

    def fault(self, victims: list[int], cause: signal.Signals) -> float:
        time.sleep(1 + random.random() / 10)
        lost = [entry for entry in self.ranges() if entry[2] in victims]
        processes = [self.nodes.pop(port) for port in victims]
        began = time.monotonic()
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
        return took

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
        return f"{frames:.0f} frames/s, {traffic / 1e3:.0f} kB/s, {cpu:.1f}% of a core"


def measure(cluster: Cluster, nodes: int, rounds: int) -> None:
    def show(name: str, *seconds: float) -> None:
        print(f"{name:28}", " ".join(f"{each:.2f}" for each in seconds), flush=True)

    def follower() -> int:
        return random.choice(sorted(cluster.nodes.keys() - {cluster.planner()}))

    cluster.start_pool()
    show("cold start, balanced", cluster.join(nodes // 2))
    show("half join, balanced", cluster.join(nodes - nodes // 2))
    time.sleep(2)
    print(f"{'idle worker':28}", cluster.idle_costs(follower()))
    print(f"{'idle planner':28}", cluster.idle_costs(cluster.planner()))
    for cause, verb in [(signal.SIGKILL, "killed"), (signal.SIGSTOP, "frozen")]:
        for choose, name in [(follower, "a node"), (cluster.planner, "the planner")]:
            times = []
            for _ in range(rounds):
                times.append(cluster.fault([choose()], cause))
                cluster.join(1)
            show(f"{name} {verb}", *times)
    show(
        "half killed",
        cluster.fault(random.sample(sorted(cluster.nodes), nodes // 2), signal.SIGKILL),
    )
    cluster.join(nodes // 2)
    show(
        "three quarters leave",
        cluster.fault(
            random.sample(sorted(cluster.nodes), nodes * 3 // 4), signal.SIGTERM
        ),
    )
    print(f"{'slot ranges a node':28} {len(cluster.ranges()) / len(cluster.nodes):.1f}")
    show("all killed and replaced", cluster.fault(list(cluster.nodes), signal.SIGKILL))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tenure")
    defaults = {"nodes": 16, "threads": 1, "memory": 4, "partitions": 256, "rounds": 3}
    for name, default in (defaults | {"port": 12000}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument(
        "--keep-logs", type=Path, help="a directory to move the nodes' logs to"
    )
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: os.kill(os.getpid(), signal.SIGINT))
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options, Path(directory))
        try:
            measure(cluster, options.nodes, options.rounds)
        finally:
            for process in reversed(cluster.started):
                process.kill()
                process.wait()
            for log in Path(directory).glob("*.log") if options.keep_logs else []:
                (options.keep_logs / log.name).write_bytes(log.read_bytes())


if __name__ == "__main__":
    main()
