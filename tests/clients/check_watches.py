"""No library's watched transaction commits over a rival's write, whatever becomes of its connection.

Start it with tests/clients/run. A library either watches safely, or is refused and told what to use instead.
Under a name that begins with `watch:`, each that can be given one watches safely.
"""

import argparse
import itertools
import json
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster import (
    COMPUTE_NODES,
    Cluster,
    dev_cluster,
    output_of,
    reserve_ports,
    wait_until,
)
from redis.crc import key_slot
from traffic import Send, through_driver

# "checking" is redis-py with a health check, which its cluster client ignores. "unnamed" is ioredis that gives no name,
# "unready" its plain client with no ready check either, and "renamed" GLIDE under another name. "late" is ioredis whose
# program sets the name by a command, and "twice" ioredis that sends two WATCH commands.
NODE = ("ioredis", "unnamed", "unready", "late", "twice", "node-redis", "GLIDE", "renamed", "renamed-resp2")
DRIVERS = {
    "redis-py": [sys.executable, "tests/clients/watch.py", "0"],
    "checking": [sys.executable, "tests/clients/watch.py", "2"],
    "redis-rs": ["target/redis-rs/debug/redis-rs-watch"],
    "go-redis": ["target/go-redis/watch"],
} | {name: ["node", "tests/clients/node/watch.js", name] for name in NODE}
NAME = "watch:dispatch"
NAMED = [library for library in DRIVERS if library != "late"]
REFUSED = {
    ("checking", "single"),
    ("unready", "single"),
    *itertools.product(("ioredis", "unnamed", "late", "twice", "node-redis"), ("cluster", "single")),
    *itertools.product(("GLIDE", "renamed", "renamed-resp2", "redis-rs"), ("cluster", "single")),
}
# For libraries to notice a closed connection, and to open another.
RECONNECTION_SECONDS = 3
NUMBERS = itertools.count()

Watchers = dict[tuple[str, str], Send]


def keys_on(cluster: Cluster, node: int) -> Iterator[str]:
    ranges = [row[:2] for row in json.loads(cluster.slot_map()) if row[2][1] == cluster.port + node]
    assert ranges, f"node {node} has no slots"
    keys = (f"driver:{number}" for number in NUMBERS)
    return (key for key in keys if any(first <= key_slot(key.encode()) <= last for first, last in ranges))


def call(cluster: Cluster, *words: str) -> str:
    return output_of("valkey-cli", "-c", "-e", "-p", str(cluster.port), *words).strip()


def check_plain_use(cluster: Cluster, watchers: Watchers) -> list[str]:
    faults = []
    for (name, send), key in zip(watchers.items(), keys_on(cluster, 1)):
        answer = send(f"watch {key}")
        if answer == "watching":
            answer = send(f"commit {key}")
        if name in REFUSED:
            is_right = "IFEQ" in answer and "'watch:'" in answer
        elif name[0] == f"twice as {NAME}":
            is_right = "several WATCH" in answer and not call(cluster, "GET", key)
        else:
            is_right = answer == "committed" and call(cluster, "GET", key) == "mine"
        if not is_right:
            faults.append(f"{name} with no rival: {answer}")
    return faults


def check_rival(cluster: Cluster, watchers: Watchers, event: str, node: int, cause: Callable[[], None]) -> list[str]:
    keys = {name: key for name, key in zip(watchers, keys_on(cluster, node))}
    keys = {name: key for name, key in keys.items() if watchers[name](f"watch {key}") == "watching"}
    assert keys.keys() >= watchers.keys() - REFUSED, f"only {list(keys)} could watch"
    for key in keys.values():
        assert call(cluster, "SET", key, "rival") == "OK"
    cause()
    time.sleep(RECONNECTION_SECONDS)
    faults = []
    for name, key in keys.items():
        answer = watchers[name](f"commit {key}")
        print(f"watch through {event}: {name}: {answer}", flush=True)
        if answer == "committed" or call(cluster, "GET", key) != "rival":
            faults.append(f"{name} lost an update through {event}")
    return faults


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenure", required=True, help="the binary")
    parser.add_argument("--without", choices=DRIVERS, help="a client that is not at hand")
    arguments = parser.parse_args()
    DRIVERS.pop(arguments.without, None)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory()))
        cluster = stack.enter_context(dev_cluster(arguments.tenure, reserve_ports(stack), directory))
        gateway = stack.enter_context(ExitStack())
        addresses = {"cluster": cluster.seed, "single": cluster.start_forwarder(gateway)}
        watchers = {
            (library, mode): through_driver(stack, *DRIVERS[library], mode, address)
            for library, (mode, address) in itertools.product(DRIVERS, addresses.items())
            if (library, mode) != ("unready", "cluster")
        }
        watchers |= {
            (f"{library} as {NAME}", mode): through_driver(stack, *DRIVERS[library], mode, address, NAME)
            for library, (mode, address) in itertools.product(NAMED, addresses.items())
            if library in DRIVERS
        }

        def restart() -> None:
            gateway.close()
            cluster.order("restart 1", "restarted")
            cluster.start_forwarder(gateway)
            wait_until("the restarted node has slots", lambda: cluster.has_slots(1))

        def join() -> None:
            cluster.order("add", "started")
            wait_until("the new node has slots", lambda: cluster.has_slots(COMPUTE_NODES))

        def leave() -> None:
            """Unlike a join, it is sure to move the watched slots. The node stays while they are watched."""
            cluster.order("remove 3", "is leaving")
            wait_until("the leaver has no slots", lambda: not cluster.has_slots(3))

        wait_until("every node has slots", lambda: all(map(cluster.has_slots, range(COMPUTE_NODES))))
        faults = check_plain_use(cluster, watchers)
        faults += check_rival(cluster, watchers, "a restart", 1, restart)
        faults += check_rival(cluster, watchers, "a join", 3, join)
        faults += check_rival(cluster, watchers, "a leave", 3, leave)
        faults += check_rival(cluster, watchers, "a kill", 2, lambda: cluster.order("kill 2", "killed"))
        assert not faults, "\n".join(faults)


if __name__ == "__main__":
    main()
