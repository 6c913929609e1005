"""A client does as redis-rs's asynchronous cluster client does: it sends a whole pipeline again if any reply is MOVED.
The pipeline is SET and PUBLISH, and goes first to a node that lacks the key's slot.

Right: a subscriber hears the message once. --control: it goes to the owner. --sharded uses SPUBLISH, which is right.
Valkey Cluster does the same, since any node takes a PUBLISH: python3 -m loads.on_valkey valkey-server rs_redirect_publishes_twice
"""

import sys

from harness.checks import Bug, wait_for
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main


def case(lab, control):
    cluster, sharded = Cluster(lab, compute=1), "S" * ("--sharded" in sys.argv)
    cluster.add()
    cluster.settle()
    owner = cluster.owner("trip")
    other = next(node for node in cluster.compute if node is not owner)
    wait_for(lambda: isinstance(cluster.ask(other, "GET", "trip"), Error), "the other node redirects")
    subscriber = Connection(owner.listen)
    subscriber.call(f"{sharded}SUBSCRIBE", "trip")
    for node in [owner] if control else [other, owner]:
        client = Connection(node.listen)
        client.call("CLIENT", "SETINFO", "LIB-NAME", "redis-rs")
        replies = client.pipeline([("SET", "trip", 1), (f"{sharded}PUBLISH", "trip", "changed")])
        if not any(isinstance(reply, Error) for reply in replies):
            break
    client.call(f"{sharded}PUBLISH", "trip", "end")
    heard = list(iter(lambda: subscriber.read()[2], b"end"))
    if len(heard) != 1:
        raise Bug(f"the subscriber heard {heard}")
    return "the subscriber heard it once"


main(case)
