"""Unmodified clients against a cluster that grows, shrinks and fails. Start it with tests/clients/run.

It fails on a wrong answer, on a client that never recovers, and on any error that a client with default
settings sees during a join or a leave. It prints each client's longest wait, but does not judge it, and so
neither the time-outs that GLIDE reports.
"""

import argparse
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster import (
    COMPUTE_NODES,
    PATIENCE_SECONDS,
    Cluster,
    dev_cluster,
    output_of,
    reserve_ports,
    wait_until,
)
from traffic import Traffic, through_cli, through_driver

DRIVERS = {
    "redis-py": [sys.executable, "tests/clients/redis_py.py"],
    "redis-rs": ["target/redis-rs/debug/redis-rs-driver"],
    "ioredis": ["node", "tests/clients/node/ioredis.js"],
    "node-redis": ["node", "tests/clients/node/node-redis.js"],
    "GLIDE": ["node", "tests/clients/node/glide.js"],
    "go-redis": ["target/go-redis/driver"],
}
TUNED = ["redis-py", "redis-rs", "ioredis", "node-redis", "go-redis"]
# GLIDE gives a command 250 ms, so this says only that a wait was longer.
LONG_WAIT = '! "timed out"'


def start(stack: ExitStack, cluster: Cluster, client: str, settings: str, pace: str = "") -> Traffic:
    if client == "valkey-cli":
        send = through_cli(cluster.port)
    else:
        send = through_driver(stack, *DRIVERS[client], cluster.seed, settings, pace)
    traffic = Traffic(client, f"{settings}-{pace}" if pace else settings, send)
    stack.callback(traffic.stop)
    return traffic


def join(cluster: Cluster) -> None:
    cluster.order("add", "started")
    wait_until("the new node has slots", lambda: cluster.has_slots(COMPUTE_NODES))
    time.sleep(2)


def leave(cluster: Cluster) -> None:
    cluster.order("remove 3", "is leaving")
    wait_until("the node has left", lambda: not cluster.listens(3))


def kill(cluster: Cluster) -> None:
    wait_until("the victim has slots", lambda: cluster.has_slots(2))
    cluster.order("kill 2", "killed")


def freeze(cluster: Cluster, seconds: float) -> None:
    wait_until("the victim has slots", lambda: cluster.has_slots(1))
    cluster.order("freeze 1", "frozen")
    time.sleep(seconds)
    cluster.order("thaw 1", "thawed")
    # Time for requests that waited in its sockets to do harm, if they can.
    time.sleep(1)


def restart_memory(cluster: Cluster) -> None:
    cluster.order("restart memory-0", "restarted")


def passes_cluster_check(cluster: Cluster) -> bool:
    """It compares the nodes' maps one after another, so it cannot pass while slots are moving."""
    command = ["valkey-cli", "--cluster", "check", cluster.seed]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_SECONDS, check=False)
    return done.returncode == 0 and "All nodes agree" in done.stdout and "All 16384 slots covered" in done.stdout


def check_tools(cluster: Cluster) -> None:
    # valkey-benchmark exits if slots go to a node that had none when it started.
    wait_until("the thawed node has slots", lambda: cluster.has_slots(1))
    wait_until("valkey-cli --cluster check passes", partial(passes_cluster_check, cluster))
    tests = ["ping_inline", "set", "get", "incr", "hset", "mset"]
    report = output_of("valkey-benchmark", "--cluster", "-p", str(cluster.port), "-n", "2000", "-q", "-t", ",".join(tests))
    assert report.count("requests per second") == len(tests), report
    # Its load can make the planner move slots, which it follows and reports.
    complaints = report.replace("WARNING: Cluster slots configuration changed", "").lower()
    assert "error" not in complaints and "warn" not in complaints, report
    output_of(sys.executable, "tests/clients/redis_py_features.py", cluster.seed)
    for example in ["assign_driver", "nearest_driver"]:
        print(output_of(sys.executable, f"examples/{example}.py", cluster.seed), end="")


def warm_up(clients: list[Traffic]) -> None:
    for client in clients:
        wait_until(f"{client.name} has started", partial(client.has_reached, 1))
    for client in clients:
        client.tally.longest_wait = 0


def observe(event: str, clients: list[Traffic]) -> list[str]:
    """Waits until every client has used every key again, and returns the errors that they saw."""
    for client, rounds in [(client, client.rounds + 2) for client in clients]:
        wait_until(f"{client.name} has used every key after: {event}", partial(client.has_reached, rounds))
    print(f"{event}: longest wait, and errors")
    errors = []
    for client in clients:
        tally = client.take_tally()
        print(f"    {client.name:30} {tally.longest_wait:.2f} s {len(tally.errors):4}", *set(tally.errors), flush=True)
        errors += [f"{client.name}: {error}" for error in set(tally.errors) - {LONG_WAIT}]
    return errors


def check_join_and_leave(stack: ExitStack, cluster: Cluster) -> None:
    busy = [start(stack, cluster, client, "default", "busy") for client in [*DRIVERS, "valkey-cli"]]
    busy.append(start(stack, cluster, "ioredis", "auto-pipelining", "busy"))
    warm_up(busy)
    join(cluster)
    errors = observe("join", busy)

    # These have a fresh map, send nothing during the leave, and go on as soon as the node has gone.
    quiet = [start(stack, cluster, client, "default", "quiet") for client in DRIVERS]
    warm_up(quiet)
    for client in quiet:
        client.is_awake.clear()
    leave(cluster)
    for client in quiet:
        client.is_awake.set()
    errors += observe("leave", busy + quiet)
    assert not errors, errors


def check_faults(stack: ExitStack, cluster: Cluster, freeze_seconds: float) -> None:
    clients = [start(stack, cluster, client, "default") for client in [*DRIVERS, "valkey-cli"]]
    clients += [start(stack, cluster, client, "tuned") for client in TUNED]
    warm_up(clients)
    faults: dict[str, Callable[[Cluster], None]] = {
        "kill": kill,
        "freeze": partial(freeze, seconds=freeze_seconds),
        "memory restart": restart_memory,
    }
    for name, fault in faults.items():
        fault(cluster)
        observe(name, clients)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenure", required=True, help="the binary")
    parser.add_argument("--freeze", type=float, default=3, help="how many seconds a node stays frozen")
    parser.add_argument("--without", choices=TUNED, help="a client that is not at hand")
    arguments = parser.parse_args()
    if arguments.without:
        del DRIVERS[arguments.without]
        TUNED.remove(arguments.without)
    with ExitStack() as outer:
        directory = Path(outer.enter_context(TemporaryDirectory()))
        cluster = outer.enter_context(dev_cluster(arguments.tenure, reserve_ports(outer), directory))
        with ExitStack() as stack:
            check_join_and_leave(stack, cluster)
        with ExitStack() as stack:
            check_faults(stack, cluster, arguments.freeze)
        check_tools(cluster)


if __name__ == "__main__":
    main()
