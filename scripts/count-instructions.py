#!/usr/bin/env python3
"""Counts a compute node's instructions and allocations for each request, under Valgrind 3.22 or later.

Usage: scripts/count-instructions.py TENURE FOLDER [CASE...]

The node is a twelfth of the `steady` workload's fleet: 160,000 keys of 1 KB, an aged pool, and a cache of 1%. The
requests are the same in every run. FOLDER gets the pool while this runs, and keeps each case's profile for
`callgrind_annotate`. Valgrind slows the node, so cleaning and upkeep, which run by the clock, count for far too much.
"""

import itertools
import random
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

KEYS = 160_000
VALUE = b"$1024\r\n" + random.Random(0).randbytes(1024) + b"\r\n"
ZIPF = list(itertools.accumulate((rank + 1) ** -0.99 for rank in range(KEYS)))
PORT = 12900
MEMORY_NODES = [f"127.0.0.1:{PORT + number}" for number in (1, 2, 3)]
COUNTED = 50_000
REQUEST_TASKS = r"tenure_(front|owner|verbs|store::(commit|confirmation|costly|lines|loads))"


class Traffic(NamedTuple):
    keys: int = KEYS
    is_skewed: bool = False
    writes: float = 0
    connections: int = 14
    depth: int = 64
    expires: bool = False


MIX = Traffic(is_skewed=True, writes=0.1)
CASES = {
    "mix": MIX,
    "pooled": MIX._replace(connections=224, depth=1),
    "miss": Traffic(),
    "set": Traffic(writes=1),
    "hit": Traffic(keys=200),
    "expiring": MIX._replace(expires=True),
}


def send(traffic: Traffic, keys: list[int]) -> None:
    """Sends a burst on each connection, then reads all their replies, and so on."""
    dice, bursts = random.Random(1), itertools.batched(keys, traffic.depth)
    write = b"*5\r\n$3\r\nSET\r\n%b%b$2\r\nEX\r\n$4\r\n3600\r\n" if traffic.expires else b"*3\r\n$3\r\nSET\r\n%b%b"
    with ExitStack() as stack:
        address = ("127.0.0.1", PORT)
        sockets = [stack.enter_context(socket.create_connection(address)) for _ in range(traffic.connections)]
        for round_of_bursts in itertools.batched(bursts, traffic.connections):
            expected = []
            for connection, burst in zip(sockets, round_of_bursts):
                steps = [(b"$11\r\nkey:%07d\r\n" % key, dice.random() < traffic.writes) for key in burst]
                requests = (write % (key, VALUE) if writes else b"*2\r\n$3\r\nGET\r\n" + key for key, writes in steps)
                connection.sendall(b"".join(requests))
                expected.append(b"".join(b"+OK\r\n" if writes else VALUE for _, writes in steps))
            for connection, replies in zip(sockets, expected):
                if connection.recv(len(replies), socket.MSG_WAITALL) != replies:
                    sys.exit("a reply was wrong")


def draw(traffic: Traffic, count: int, seed: int) -> list[int]:
    return random.Random(seed).choices(range(traffic.keys), cum_weights=ZIPF if traffic.is_skewed else None, k=count)


@contextmanager
def running(*command: str) -> Iterator[int]:
    with subprocess.Popen([*command, "--log", "error"]) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def await_all_slots() -> None:
    for _ in range(150):
        try:
            with socket.create_connection(("127.0.0.1", PORT)) as connection:
                connection.sendall(b"DBSIZE\r\n")
                if connection.recv(1) == b":":
                    return
        except ConnectionError:
            pass
        time.sleep(0.2)
    sys.exit("the node does not serve")


def allocations(profile: str) -> int:
    calls = re.findall(r"^cfn=_rjem_(?:malloc|mallocx|calloc|realloc|rallocx)\ncalls=(\d+)", profile, re.MULTILINE)
    return sum(map(int, calls))


def of_requests(profile: str) -> int:
    """The instructions of the tasks that requests pass through."""
    scheduler = "".join(re.findall(r"^fn=\S+::run_ready\n.*?\n\n", profile, re.MULTILINE | re.DOTALL))
    tasks = re.findall(r"^cfn=(.*)\ncalls=.*\n\S+ (\d+)", scheduler, re.MULTILINE)
    # A call that was under way when counting began has a negative cost, which is printed unsigned.
    return sum(int(cost) for task, cost in tasks if re.search(REQUEST_TASKS, task) and int(cost) < 2**63)


def count(pid: int, name: str, dumps: Path, folder: Path) -> None:
    def control(flag: str) -> None:
        subprocess.run(["callgrind_control", flag, str(pid)], check=True, capture_output=True)

    traffic = CASES[name]
    send(traffic, draw(traffic, COUNTED, seed=2))
    control("--instr=on")
    send(traffic, draw(traffic, COUNTED, seed=3))
    control("--dump")
    control("--instr=off")
    profile = next(dumps.glob("profile.*")).rename(folder / f"{name}.callgrind").read_text()
    (total,) = re.findall(r"^totals: (\d+)", profile, re.MULTILINE)
    own, rest = of_requests(profile) // COUNTED, (int(total) - of_requests(profile)) // COUNTED
    print(f"| {name} | {own:,} | {rest:,} | {allocations(profile) / COUNTED:.2f} |", flush=True)


def main(tenure: str, folder: str, *cases: str) -> None:
    pool = ["--pool", ",".join(MEMORY_NODES)]
    compute = [tenure, "compute", *pool, "--listen", f"127.0.0.1:{PORT}", "--cache", "1640KiB"]
    compute += ["--slowlog-threshold", "1h"]
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=folder)))
        for address in MEMORY_NODES:
            flags = ["--listen", address, "--dir", str(scratch / address), "--size", "160MiB", "--allow-volatile"]
            stack.enter_context(running(tenure, "memory", *flags))
        subprocess.run([tenure, "init", *pool, "--partitions", "32"], check=True, capture_output=True)
        with running(*compute):
            await_all_slots()
            send(CASES["set"], list(range(KEYS)) + draw(CASES["set"], KEYS, seed=1))
        flags = ["--quiet", "--instr-atstart=no", "--compress-strings=no", f"--callgrind-out-file={scratch}/profile"]
        pid = stack.enter_context(running("valgrind", "--tool=callgrind", *flags, *compute))
        await_all_slots()
        print("| Case | Request path | Cleaning and upkeep | Allocations |\n|---|---|---|---|")
        for name in cases or CASES:
            count(pid, name, scratch, Path(folder))


if __name__ == "__main__":
    if len(sys.argv) < 3 or not CASES.keys() >= set(sys.argv[3:]):
        sys.exit(f"{__doc__}\nCases: {', '.join(CASES)}")
    main(*sys.argv[1:])
