"""A script connects to the any-key port, sends one SET at once, closes its sending half as `nc -N` does, and reads the
reply. It does so every 0.3 s, on a healthy and otherwise idle cluster of three nodes.

Right: OK, since the connection had no silence. --control: it does not close its sending half.
--quit: it closes without reading, as `echo SET k v > /dev/tcp/HOST/PORT` does.
--stall: it sends 3,000 SETs at once to a lone node, whose pool stalls for 0.2 s. The control has no stall.
"""

import signal
import socket
import sys
import time
from collections import Counter

from harness.checks import Bug
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

WRITES = 20


def bulk_load(lab, control):
    cluster, commands = Cluster(lab, compute=1), [("SET", f"key:{n}", n) for n in range(3000)]
    for node in [] if control else cluster.memory:
        node.signal(signal.SIGSTOP)
    with Connection(cluster.compute[0].any_key) as connection:
        connection.send(commands)
        connection.socket.shutdown(socket.SHUT_WR)
        time.sleep(0.2)
        for node in cluster.memory:
            node.signal(signal.SIGCONT)
        replies = Counter(connection.read_some(len(commands)))
    if replies["OK"] < len(commands):
        raise Bug(f"replies: {dict(replies)}")
    return "every write was applied"


def case(lab, control):
    cluster, replies = Cluster(lab), Counter()
    front, owner = cluster.compute[:2]
    keys = cluster.keys_on(owner, WRITES)
    with Connection(front.any_key) as warm:
        assert warm.pipeline([("SET", key, "old") for key in keys]) == ["OK"] * WRITES
    for key in keys:
        time.sleep(0.3)
        with Connection(front.any_key) as connection:
            connection.send([("SET", key, "new")])
            if not control:
                connection.socket.shutdown(socket.SHUT_WR)
            if control or "--quit" not in sys.argv:
                replies[connection.read()] += 1
    time.sleep(0.3)
    missing = sum(cluster.ask(owner, "GET", key) != b"new" for key in keys)
    if missing:
        raise Bug(f"{missing} of {WRITES} writes were not applied; replies: {dict(replies)}")
    return f"all {WRITES} writes were applied"


main(bulk_load if "--stall" in sys.argv else case)
