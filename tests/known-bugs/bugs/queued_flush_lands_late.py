"""A client pipelines a GET and FLUSHALL to an any-key port, while the link to the key's owner stalls. It times out after
0.2 s, hangs up, flushes through the other node, and sets its keys again. A second later the link recovers.

Right: the keys stay. --control leaves out the GET.
"""

import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.network import free_address
from harness.protocol import Connection
from harness.script import main

KEYS, ROUNDS = [f"key:{n}" for n in range(1000)], 3


def case(lab, control):
    cluster, listen = Cluster(lab, compute=0), free_address()
    link = lab.proxy(listen)
    front, owner = cluster.add(), cluster.add(listen, link.address)
    cluster.settle()
    lost = []
    for key in cluster.keys_on(owner, ROUNDS):
        with Connection(front.any_key, timeout=0.2) as first:
            first.call("GET", key)
            link.requests.clear()
            first.send([("FLUSHALL",)] if control else [("GET", key), ("FLUSHALL",)])
            assert not first.read_some(1)
        with Connection(owner.any_key) as client:
            assert client.call("FLUSHALL") == "OK"
            assert set(client.pipeline([("SET", key, 1) for key in KEYS])) == {"OK"}
            time.sleep(1)
            link.release()
            time.sleep(0.5)
            lost.append(client.pipeline([("GET", key) for key in KEYS]).count(None))
    return judge(not any(lost), f"of {len(KEYS)} acknowledged SETs, {lost} were lost")


main(case)
