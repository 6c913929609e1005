"""Unmodified clients against a cluster that grows, shrinks and fails. Start it with tests/clients/run.

It fails on a wrong answer, on a client that never recovers, and on any error that a client with default
settings sees during a join or a leave. It prints each client's longest wait, but does not judge it.
"""

import argparse
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster import (
    COMPUTE_NODES,
    PATIENCE_SECONDS,
    Cluster,
    dev_cluster,
    output_of,
    wait_until,
)
from traffic import Traffic, through_cli, through_driver

DRIVERS = {
    "redis-py": [sys.executable, "tests/clients/redis_py.py"],
    "ioredis": ["node", "tests/clients/ioredis/driver.js"],
    "redis-rs": ["target/redis-rs/debug/redis-rs-driver"],
}
PLANNED = ["quiet", "join", "leave"]


def join(cluster: Cluster) -> None:
    watchers = through_driver("node", "tests/clients/ioredis/watch.js", cluster.seed)
    assert watchers("watch") == "watching"
    cluster.order("add", "started")
    wait_until("the new node has slots", lambda: cluster.has_slots(COMPUTE_NODES))
    time.sleep(2)
    outcome = watchers("commit")
    assert outcome == "0 lost", f"ioredis's watched updates through a join: {outcome}"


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
    wait_until("valkey-cli --cluster check passes", partial(passes_cluster_check, cluster))
    tests = ["ping_inline", "set", "get", "incr", "hset", "mset"]
    report = output_of("valkey-benchmark", "--cluster", "-p", str(cluster.port), "-n", "2000", "-q", "-t", ",".join(tests))
    assert report.count("requests per second") == len(tests), report
    # Its load can make the planner move slots, which it follows and reports.
    complaints = report.replace("WARNING: Cluster slots configuration changed", "").lower()
    assert "error" not in complaints and "warn" not in complaints, report
    output_of(sys.executable, "tests/clients/redis_py_features.py", cluster.seed)
    print(output_of(sys.executable, "examples/assign_driver.py", cluster.seed), end="")


def check_clients(cluster: Cluster, freeze_seconds: float) -> None:
    clients = [Traffic("valkey-cli", "default", through_cli(cluster.port))] + [
        Traffic(name, settings, through_driver(*command, cluster.seed, settings))
        for name, command in DRIVERS.items()
        for settings in ["default", "tuned"]
    ]
    events: dict[str, Callable[[Cluster], None]] = {
        "quiet": lambda _: None,
        "join": join,
        "leave": leave,
        "kill": kill,
        "freeze": partial(freeze, seconds=freeze_seconds),
        "memory restart": restart_memory,
    }
    for client in clients:
        client.start()
    for client in clients:
        wait_until(f"{client.name} has started", partial(client.has_reached, 1))
        client.tally.longest_wait = 0
    print(f"{'longest wait (errors)':21}", *(f"{client.name:>19}" for client in clients))
    for name, event in events.items():
        event(cluster)
        for client, rounds in [(client, client.rounds + 2) for client in clients]:
            wait_until(f"{client.name} has used every key after: {name}", partial(client.has_reached, rounds))
        tallies = [client.take_tally() for client in clients]
        print(f"{name:21}", *(f"{tally.longest_wait:.2f} s ({len(tally.errors)})".rjust(19) for tally in tallies))
        for client, tally in zip(clients, tallies):
            assert not (tally.errors and client.has_defaults and name in PLANNED), f"{client.name}: {tally.errors[0]}"
    for client in clients:
        client.stopping = True
    wait_until("the clients have stopped", lambda: not any(client.is_alive() for client in clients))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenure", required=True, help="the binary")
    parser.add_argument("--port", type=int, default=12600, help="the first of five free ports")
    parser.add_argument("--freeze", type=float, default=3, help="how many seconds a node stays frozen")
    arguments = parser.parse_args()
    with TemporaryDirectory() as directory, dev_cluster(arguments.tenure, arguments.port, Path(directory)) as cluster:
        check_clients(cluster, arguments.freeze)
        check_tools(cluster)


if __name__ == "__main__":
    main()
