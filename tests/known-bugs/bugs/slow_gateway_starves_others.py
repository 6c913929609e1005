"""One gateway on a slow link makes a node's other readers wait.

Right: another client waits under 5 s. --control: the clients use the link without a gateway.
"""

import threading
import time

from harness.checks import Bug, check, now
from harness.cluster import Cluster
from harness.links import add_behind_link
from harness.protocol import Connection
from harness.script import main

SIZE, CLIENTS, DEPTH, RATE = 100_000, 1000, 1, 4e6


def case(lab, control):
    cluster = Cluster(lab, 0, mib=256)
    node = add_behind_link(cluster, "256MiB", rate=RATE)
    other = Connection(node.any_key, 60)
    writes = [("SET", f"large:{n}", "x" * SIZE) for n in range(CLIENTS * DEPTH)] + [("SET", "small", "y" * 1024)]
    check({other.call(*it) for it in writes} == {"OK"}, "the keys are written")
    door = node.address if control else cluster.start_gateway().listen
    clients = [Connection(door, 120) for _ in range(CLIENTS)]
    check(all(it.call("PING") == "PONG" for it in clients), "the clients connect")
    for n, client in enumerate(clients):
        client.send([("GET", f"large:{n * DEPTH + it}") for it in range(DEPTH)])
    for client in clients:
        threading.Thread(target=client.read_some, args=[DEPTH], daemon=True).start()
    longest, end, count = 0.0, now() + 8, 0
    while (began := now()) < end:
        check(
            (reply := other.call("GET", "small")) == b"y" * 1024 or reply.startswith("TRYAGAIN"),
            f"a wrong reply: {reply!r:.80}",
        )
        longest, count = max(longest, now() - began), count + 1
        time.sleep(0.01)
    seen = f"the other client made {count} reads of 1 KiB, and waited up to {longest:.2f} s"
    if longest > 5:
        raise Bug(seen)
    return seen


main(case)
