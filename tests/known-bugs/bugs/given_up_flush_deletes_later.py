"""FLUSHALL is under way on one node when its link to another stalls for under a second. The client times out after
0.2 s, hangs up, flushes through the other node, and sets its keys again. Then the link recovers.

Right: a flush "stops if its client hangs up", and acknowledged writes stay. --control: the link does not stall.
"""

import time

from harness.checks import Bug
from harness.cluster import Cluster
from harness.network import free_address
from harness.protocol import Connection
from harness.script import main

KEYS = 12000


def case(lab, control):
    cluster, listen = Cluster(lab, compute=0), free_address()
    link = lab.proxy(listen)
    front, owner = cluster.add(), cluster.add(listen, link.address)
    cluster.settle()
    keys = cluster.keys_on(owner, KEYS)
    for number in range(1, 9):
        with Connection(owner.any_key) as client:
            assert client.pipeline([("SET", key, "old") for key in keys]) == ["OK"] * KEYS
            with Connection(front.any_key, timeout=0.2) as first:
                first.send([("FLUSHALL",)])
                while client.call("EXISTS", keys[number]):
                    pass
                if not control:
                    link.requests.clear()
                began, replies = time.monotonic(), first.read_some(1)
            assert client.call("FLUSHALL") == "OK"
            assert client.pipeline([("SET", key, "new") for key in keys]) == ["OK"] * KEYS
            assert client.pipeline([("GET", key) for key in keys]) == [b"new"] * KEYS
            link.release()
            stalled = time.monotonic() - began
            time.sleep(0.5)
            lost = client.pipeline([("GET", key) for key in keys]).count(None)
        print(number, replies, f"{stalled:.2f} s", lost, flush=True)
        if lost:
            raise Bug(f"in round {number}, a stall of {stalled:.1f} s lost {lost} of {KEYS} acknowledged writes")
    return "every write stayed"


main(case)
