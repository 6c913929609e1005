#!/usr/bin/env python3
"""Times each kind of request directly, through a gateway and through an any-key port. Prints thousands a second.

It starts its own cluster. Each connection sends a pipeline, and awaits all its replies before the next.
"""

import argparse
import math
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from hashlib import sha1
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from redis import Redis, RedisError
from redis.crc import key_slot

NODES, CONNECTIONS = 4, 8
SHORT_SCRIPT = "return(redis.call('incr',KEYS[1]))"
LONG_SCRIPT = f"{SHORT_SCRIPT}--{'x' * 20_000}"
END = b"$7\r\nthe-end\r\n"


@dataclass
class Case:
    """Commands have `#` for a hash tag. One request is all of `commands`."""

    commands: list[str]
    depth: int = 64
    preparation: list[str] = field(default_factory=list)
    subscription: str = ""


def by_name(script: str) -> str:
    return f"EVALSHA {sha1(script.encode()).hexdigest()} 1 #count"


def values(size: int, depth: int) -> tuple[Case, Case]:
    write = f"SET #{size} {'x' * size}"
    return Case([f"GET #{size}"], depth, [write]), Case([write], depth)


CASES = {
    **dict(zip(["get", "set"], values(1000, 64))),
    **dict(zip(["get-100k", "set-100k"], values(100_000, 8))),
    **dict(zip(["get-1m", "set-1m"], values(1_000_000, 2))),
    "transaction": Case(["MULTI", "INCR #count", "SET #state on", "EXEC"]),
    "watch": Case(["WATCH #count", "MULTI", "INCR #count", "EXEC"], 1),
    "script": Case([by_name(SHORT_SCRIPT)]),
    "script-20k": Case([by_name(LONG_SCRIPT)]),
    "zadd": Case(["ZINCRBY #ranks 1 driver"]),
    "hgetall": Case(["HGETALL #hash"], 64, ["HSET #hash " + " ".join(map(str, range(200)))]),
    "pop": Case(["LPUSH #jobs job", "BLPOP #jobs 1"], 1),
    "publish": Case(["SPUBLISH #news hello"], 64, subscription="SSUBSCRIBE #news"),
    "scan": Case(["SCAN 1 COUNT 100"], 1, ["SET #listed 1"]),
}


def encode(commands: list[str], tags: list[int]) -> bytes:
    lines = [command.replace("#", f"{{{tag}}}").split() for tag in tags for command in commands]
    return "".join(f"*{len(line)}\r\n" + "".join(f"${len(it)}\r\n{it}\r\n" for it in line) for line in lines).encode()


def exchange(connection: socket.socket, requests: bytes, buffer: bytearray) -> int:
    """Returns the length of the replies."""
    connection.sendall(requests)
    length = 0
    while not buffer.endswith(END, 0, length):
        count = connection.recv_into(memoryview(buffer)[length:])
        assert count, "the connection has ended"
        length += count
    return length


def drive(case: Case, port: int, tags: list[int], seconds: float) -> float:
    """Returns the rate, unless its keys have moved."""
    buffer, end = bytearray(4 << 20), encode(["ECHO the-end"], [0])
    with socket.create_connection(("127.0.0.1", port)) as client, socket.create_connection(("127.0.0.1", port)) as ear:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        ear.sendall(encode([case.subscription] if case.subscription else [], tags))
        exchange(client, encode(case.preparation, tags) + end, buffer)
        requests, began, rounds = encode(case.commands, tags) + end, time.monotonic(), 0
        while (taken := time.monotonic() - began) < seconds:
            length, rounds = exchange(client, requests, buffer), rounds + 1
            if rounds.bit_count() == 1 and buffer.count(b"-", 0, length) > 1:
                assert buffer.count(b"-MOVED", 0, length), bytes(buffer[buffer.index(b"-") :][:200])
                return math.nan
            if case.subscription:
                ear.recv_into(buffer)
        return rounds * len(tags) / taken


def await_condition(condition: Callable[[], object]) -> None:
    while True:
        with suppress(RedisError):
            if condition():
                return
        time.sleep(0.1)


def owners(port: int) -> list[int]:
    """The port of each slot's."""
    client: Any = Redis(port=port)
    ranges = sorted(client.execute_command("CLUSTER", "SLOTS"))
    return [node[1] for first, last, node in ranges for _ in range(first, last + 1)]


@contextmanager
def cluster(tenure: str, port: int) -> Iterator[None]:
    """Its nodes follow `port`. The gateway is just before that, and the any-key port before the gateway."""
    with TemporaryDirectory() as directory, ExitStack() as stack:

        def start(arguments: str) -> None:
            words = [tenure, *arguments.split(), "--cache", "256MiB", "--log", "error"]
            process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
            stack.callback(stack.enter_context(process).terminate)

        start(f"dev --compute {NODES - 1} --port {port} --size 1GiB --dir {directory}")
        await_condition(Redis(port=port - 1).ping)
        pool, last = Path(directory, "pool").read_text().strip(), port + NODES - 1
        start(f"compute --pool {pool} --listen 127.0.0.1:{last} --any-key-listen 127.0.0.1:{port - 2}")
        await_condition(lambda: owners(port).count(last) >= 16384 // NODES)
        for address in range(port - 2, port + NODES):
            for script in SHORT_SCRIPT, LONG_SCRIPT:
                Redis(port=address).script_load(script)
        yield


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tenure")
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    arguments = parser.parse_args()
    port = arguments.port
    with cluster(arguments.tenure, port), ProcessPoolExecutor(CONNECTIONS) as clients:

        def rate(case: Case, way: int | None) -> float:
            slots, runs = owners(port), []
            for client in range(CONNECTIONS):
                node = port + client % NODES
                tags = [tag for tag in range(client, 20_000, CONNECTIONS) if slots[key_slot(b"%d" % tag)] == node]
                runs.append(clients.submit(drive, case, way or node, tags[: case.depth], arguments.seconds))
            total = sum(run.result() for run in runs)
            return rate(case, way) if math.isnan(total) or not way and owners(port) != slots else total / 1000

        print(f"{'':12}", *(f"{way:>8}" for way in ["direct", "gateway", "any-key"]))
        for name in arguments.cases:
            print(f"{name:12}", *(f"{rate(CASES[name], way):8.2f}" for way in [None, port - 1, port - 2]), flush=True)


if __name__ == "__main__":
    main()
