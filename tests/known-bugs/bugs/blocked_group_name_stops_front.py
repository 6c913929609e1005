"""One XREADGROUP with BLOCK names 30,000 streams, and a group whose name has 4 MiB. None of them exists. That is within
the limits of a request. It goes to a node's any-key port, or with --gateway to a gateway.

Right: it gets NOGROUP, another client's GET is answered within a second, and no partition is taken over.
--control leaves BLOCK out.
"""

import sys
import time

from harness.checks import Crew, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, Pinned
from harness.script import main

STREAMS = 30_000


def case(lab, control):
    cluster = Cluster(lab, compute=3, mib=48, partitions=16)
    address = cluster.entrance(cluster.compute[0].address) if "--gateway" in sys.argv else cluster.compute[0].any_key
    bystander, waits = Pinned(address, 100), []

    def read():
        began = now()
        bystander.ask([("GET", "fare")])
        waits.append(now() - began)

    def takeovers():
        return sum(node.log.read_text().count("took over a partition") for node in cluster.compute)

    streams, before = [f"{{trips}}{number}" for number in range(STREAMS)], takeovers()
    options = ["GROUP", b"g" * (4 << 20), "worker", *([] if control else ["BLOCK", 100])]
    with Crew() as crew, Connection(address, 100) as client:
        crew.repeat(read, 0.01)
        client.send([("XREADGROUP", *options, "STREAMS", *streams, *[">"] * STREAMS)])
        reply = client.read_some(1)
        time.sleep(1)
    taken = takeovers() - before
    seen = f"another client waited {max(waits):.1f} s, and {taken} partitions were taken over; the reply: {reply!r:.40}"
    return judge(max(waits) < 1 and not taken, seen)


main(case)
