"""On a narrow link, a gateway that carries large values never completes a write of a key that another client writes too.

The gateway reaches the only compute node at 10 Mbit a second. Two of its clients store values of 4 MB, one after another.
A third sends one `INCR` of a counter, which a client at the node increments all the time.
Right: that is answered within 25 s, the time of seven such values. --control: the other client has another counter.
--scans: the other client only scans. --shaped: the link is shaped by `tc`, with no proxy, which needs root.
"""

import sys
import time

from harness.checks import Crew, check, judge, now
from harness.cluster import Cluster
from harness.links import add_behind_link
from harness.protocol import Connection, Error
from harness.script import main, unshare

SHAPED = "--shaped" in sys.argv


def add_behind_shaper(lab, cluster):
    cluster.start_compute(1)
    node = cluster.compute[0]
    for command in (
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 10mbit",
        "tc qdisc add dev lo parent 1:1 pfifo limit 50",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {node.listen[1]} 0xffff flowid 1:1",
    ):
        lab.run(*command.split())
    return node


def case(lab, control):
    if SHAPED:
        lab.run(*"ip link set lo up mtu 1500 gso_max_size 1500".split())
    cluster = Cluster(lab, compute=0, mib=160, partitions=16)
    node = add_behind_shaper(lab, cluster) if SHAPED else add_behind_link(cluster, rate=1_250_000)
    gateway, rival, waits, stored = cluster.start_gateway(), Connection(node.any_key, 20), [], []
    command = ["INCR", "other"] if control else ["SCAN", 0] if "--scans" in sys.argv else ["INCR", "rides"]

    def compete():
        began = now()
        check(not isinstance(rival.call(*command), Error), "the other client's request failed")
        waits.append(now() - began)

    def store(loader, key):
        loader.send([["SET", key, b"x" * 4_000_000]])
        stored.extend(loader.read_some(1))

    with Crew() as crew:
        crew.repeat(compete, 0.02)
        for key in ("map:1", "map:2"):
            loader = Connection(gateway.listen, 40)
            crew.repeat(lambda loader=loader, key=key: store(loader, key))
        time.sleep(2)
        client, began = Connection(gateway.listen, 25), now()
        client.send([["INCR", "rides"]])
        replies, took = client.read_some(1), now() - began
    seen = f"after {took:.1f} s the write had {replies or 'no answer'}, and the large values had {stored}"
    return judge(replies and isinstance(replies[0], int), f"{seen}; the other client waited up to {max(waits):.1f} s")


if SHAPED:
    unshare("--net")
main(case)
