"""Every library, plain and as a cluster client, through a gateway while the cluster changes and fails.

The settings are the defaults, but for GLIDE's time-out. It fails on any error or wrong answer, and on too long a wait.
Run tests/clients/run first, which builds the drivers.

A driver takes `cluster|single HOST:PORT`. Each line of its input is a manner, and then commands with `;` between them.
The manners are `one`, `pipeline`, `multi`, and `watch`, which first watches the first command's key. After `scan` comes
a pattern. It answers with the replies, or `null` for each that is, or with `!` and an error.
"""

import argparse
import random
import sys
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster import COMPUTE_NODES, Cluster, dev_cluster, reserve_ports, wait_until
from traffic import Send, through_driver

DRIVERS = {
    "redis-py": [sys.executable, "tests/clients/batches.py"],
    "redis-rs": ["target/redis-rs/debug/redis-rs-batches"],
    "go-redis": ["target/go-redis/batches"],
    **{name: ["node", "tests/clients/node/batches.js", name] for name in ["ioredis", "node-redis", "GLIDE"]},
}
COUNTERS = 16


class Application(threading.Thread):
    def __init__(self, name: str, send: Send) -> None:
        super().__init__(name=name, daemon=True)
        self.send = send
        self.counts = {f"{name}:{number}": 0 for number in range(COUNTERS)}
        self.rounds = 0
        self.longest_wait = 0.0
        self.stopping = False
        self.start()

    def run(self) -> None:
        while not self.stopping:
            self.count("pipeline", [*self.counts, *self.counts])
            key = random.choice(list(self.counts))
            self.count("multi", [key, key])
            # It has no option for a client's name.
            if not self.name.startswith("redis-rs"):
                self.count("watch", [key])
            self.lock(key)
            if self.rounds % 8 == 0:
                assert set(self.ask(f"scan {self.name}:*")) == set(self.counts)
            self.rounds += 1
            time.sleep(0.005)

    def ask(self, line: str) -> list[str]:
        began = time.monotonic()
        answer = self.send(line)
        # The first round includes the driver's start, and a scan is many requests.
        if self.rounds and not line.startswith("scan"):
            self.longest_wait = max(self.longest_wait, time.monotonic() - began)
        assert not answer.startswith("!"), f"{self.name}: {line}: {answer}"
        return answer.split()

    def expect(self, line: str, expected: list[str]) -> None:
        replies = self.ask(line)
        assert replies == expected, f"{self.name}: {line} gave {replies}, not {expected}"

    def count(self, manner: str, keys: list[str]) -> None:
        line = manner + " " + ";".join(f"INCR {key};GET {key}" for key in keys)
        # A change of owner spoils a watch.
        while (replies := self.ask(line)) == ["null"]:
            assert manner == "watch"
        for place, key in enumerate(keys):
            self.counts[key] += 1
            assert replies[2 * place : 2 * place + 2] == [str(self.counts[key])] * 2, f"{line} gave {replies}"

    def lock(self, key: str) -> None:
        self.expect(f"one SET lock:{key} {self.rounds} NX PX 60000", ["OK"])
        self.counts[key] += 1
        self.expect(f"one INCR {key}", [str(self.counts[key])])
        self.expect(f"one GETDEL lock:{key}", [str(self.rounds)])

    def has_reached(self, rounds: int) -> bool:
        assert self.is_alive(), f"{self.name} has failed"
        return self.rounds >= rounds

    def stop(self) -> None:
        self.stopping = True
        self.join(10)


def let_all_go_on(applications: list[Application]) -> None:
    for application, rounds in [(each, each.rounds + 2) for each in applications]:
        wait_until(f"{application.name} goes on", partial(application.has_reached, rounds))


def events(cluster: Cluster, node: int, go_on: Callable[[], None]) -> list[tuple[str, Callable[[], None]]]:
    def join() -> None:
        cluster.order(f"restart {node}", "restarted")
        wait_until("the node has slots", partial(cluster.has_slots, node))

    def leave() -> None:
        cluster.order(f"remove {node}", "is leaving")
        wait_until("the node has left", lambda: not cluster.listens(node))

    def freeze() -> None:
        cluster.order(f"freeze {node}", "frozen")
        go_on()
        cluster.order(f"thaw {node}", "thawed")
        wait_until("the node has slots", partial(cluster.has_slots, node))

    kill = partial(cluster.order, f"kill {node}", "killed")
    restart_memory = partial(cluster.order, f"restart memory-{random.randrange(3)}", "restarted")
    return [("leave", leave), ("join", join), ("kill", kill), ("join", join), ("freeze", freeze), ("memory", restart_memory)]


def check(stack: ExitStack, cluster: Cluster, count: int) -> dict[str, float]:
    """Returns the longest wait for each kind of event."""
    applications = []
    for library, command in DRIVERS.items():
        for mode in ["single", "cluster"]:
            applications.append(Application(f"{library}-{mode}", through_driver(stack, *command, mode, cluster.gateway)))
            stack.callback(applications[-1].stop)
    go_on = partial(let_all_go_on, applications)
    go_on()
    waits: dict[str, float] = {}
    done = 0
    while done < count:
        for name, event in events(cluster, random.randrange(1, COMPUTE_NODES), go_on):
            event()
            go_on()
            done += 1
            for application in applications:
                waits[name], application.longest_wait = max(waits.get(name, 0), application.longest_wait), 0
    print(f"gateway: {done} events and {sum(each.rounds for each in applications)} rounds, with no error")
    return waits


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenure", required=True, help="the binary")
    parser.add_argument("--events", type=int, default=200)
    parser.add_argument("--longest-wait", type=float, default=1, help="in seconds")
    parser.add_argument("--without", choices=DRIVERS, help="a client that is not at hand")
    arguments = parser.parse_args()
    DRIVERS.pop(arguments.without, None)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory()))
        cluster = stack.enter_context(dev_cluster(arguments.tenure, reserve_ports(stack), directory))
        waits = check(stack, cluster, arguments.events)
    print("  longest waits:", ", ".join(f"{name} {wait:.2f} s" for name, wait in waits.items()))
    assert max(waits.values()) <= arguments.longest_wait


if __name__ == "__main__":
    main()
