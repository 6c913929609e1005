"""Forty clients of an any-key port each pipeline reads of eight 4 MB values, of which the first four are on another
node. Behind those they set a small key in the slot of each. They read as fast as they can.

Right: all are served. --control leaves out the writes.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main

CLIENTS = 40


def case(lab, control):
    cluster = Cluster(lab, compute=0, mib=192)
    owner, front = cluster.add(cache="64MiB"), cluster.add(cache="64MiB")
    cluster.settle()
    keys = cluster.keys_on(owner, 4) + cluster.keys_on(front, 4)
    for key in keys:
        cluster.ask(cluster.owner(key), "SET", key, b"v" * 4_000_000)
    commands = [("GET", key) for key in keys] + [("SET", f"{{{key}}}seen", 1) for key in keys if not control]
    connections = [Connection(front.any_key, 30) for _ in range(CLIENTS)]
    for connection in connections:
        connection.send(commands)
    with ThreadPoolExecutor(CLIENTS) as threads:
        replies = list(threads.map(lambda it: it.read_some(len(commands)), connections))
    closed = sum(len(some) < len(commands) for some in replies)
    failed = sum(any(isinstance(reply, Error) for reply in some) for some in replies)
    return judge(not closed and not failed, f"of {CLIENTS} clients, {closed} were closed and {failed} got errors")


main(case)
