"""A node that is full of clients refuses gateways, and keeps its keys.

Right: a new gateway serves its keys within 5 s. --control: it is half full.
"""

import socket
import time

from harness.checks import Bug, check, now
from harness.cluster import Cluster
from harness.protocol import Pinned
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, 3)
    full, other = cluster.compute[:2]
    full.kill()
    full.command[:0] = ["/bin/sh", "-c", 'ulimit -n 1024 && exec "$@"', "sh"]
    full.start()
    cluster.settle()
    key = cluster.keys_on(full, 1)[0]
    check(cluster.ask(full, "SET", key, "1") == "OK", "the key is written")
    idle = [socket.create_connection(full.listen) for _ in range(400 if control else 800)]
    time.sleep(1)
    client, began, replies = Pinned(cluster.start_gateway(other.address).listen), now(), []
    while now() < began + 15 and replies[-1:] != [b"1"]:
        replies += client.ask([("GET", key)])
    took, direct = now() - began, Pinned(other.any_key).ask([("GET", key)])
    seen = f"with {len(idle)} idle connections, the gateway gave {set(replies)} in {took:.1f} s; another node gave {direct}"
    if took > 5:
        raise Bug(f"{seen}; status ok: {cluster.status()['ok']}")
    return seen


main(case)
