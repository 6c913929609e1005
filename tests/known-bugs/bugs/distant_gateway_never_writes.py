"""A distant gateway can never write a key that others write.

Right: each write is answered within 5 s. --control: the client uses the link without a gateway.
"""

import time

from harness.checks import Bug, Crew, check, now, wait_for
from harness.cluster import Cluster
from harness.links import add_behind_link
from harness.network import free_address, text
from harness.protocol import Connection, Pinned
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, 0)
    node = add_behind_link(cluster, delay=0.2)
    link, gateway = node.address, cluster.node(["gateway", "--cluster", text(node.address)], free_address())
    gateway.start()
    far, near, near_waits, results = Pinned(link if control else gateway.listen, 15), Connection(node.any_key), [], []
    wait_for(lambda: far.ask([("SET", "other", "1")]) == ["OK"], "a write over the link works", 20)

    def increment():
        began = now()
        check(isinstance(near.call("INCR", "counter"), int), "the near client is served")
        near_waits.append(now() - began)

    with Crew() as crew:
        crew.repeat(increment, 0.01)
        time.sleep(0.5)
        for _ in range(3):
            began = now()
            results.append((far.ask([("INCR", "counter")]) or "no answer", round(now() - began, 1)))
    seen = f"over the link, INCR gave {results}; the near client waited up to {max(near_waits):.2f} s"
    if any(took > 5 or not isinstance(reply[0], int) for reply, took in results):
        raise Bug(seen)
    return seen


main(case)
