"""B1121: a write that was refused takes effect after a pool of two machines has lost one.

The first machine has a compute node and two memory nodes, and the second has one memory node. The first is cut off with an INCR in
flight, whose client gets an error. It never returns, so the operator runs `accept-loss`.
Right: the counter has only the acknowledged increments, unless that error was UNKNOWN. In the control the first machine returns with its disks.
"""

import time

from harness.checks import check, judge
from harness.clients import Client
from harness.cluster import Cluster
from harness.node import kill_together
from harness.protocol import Connection, in_doubt, refused
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=0, memory=[1, 2, 1], mib=32, partitions=1)
    owner, lost = cluster.add(proxied=True), cluster.memory[::2]
    cluster.settle()
    link = owner.proxies[1]
    with Connection(owner.listen, 20) as connection:
        check([connection.call("INCR", "fare") for _ in range(5)][-1] == 5, "the counter is not 5")
        time.sleep(1)
        link.replies.clear()
        connection.send([("INCR", "fare")])
        time.sleep(0.02)
        link.requests.clear()
        reply = connection.read()
    check(refused(reply) or in_doubt(reply), f"the sixth INCR got {reply!r}")
    kill_together([owner, *lost])
    link.sever()
    for node in lost:
        if not control:
            node.replace_disk(None)
        node.start()
        node.wait_listening()
    for member in [] if control else ["0", "2"]:
        cluster.tool("accept-loss", "--member", member)
    cluster.start_compute(1)
    value = Client(cluster).call("GET", "fare")
    allowed = [b"5", b"6"] if in_doubt(reply) else [b"5"]
    return judge(value in allowed, f"after 5 increments, and one that got {reply!r}, the counter is {value}")


main(case)
