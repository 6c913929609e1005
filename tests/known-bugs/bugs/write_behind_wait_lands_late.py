"""A client pipelines a GET, a WATCH and a transaction that sets another key to 1, through a proxy to an any-key port.
The link to the owner of the first key stalls. The client times out after 0.2 s, hangs up, and sets the second key to 1
and then 2 on a new connection. A second later the link recovers. --scan: a SCAN and a plain SET follow the GET.

Right: the key stays 2. --control leaves out the WATCH or SCAN.
"""

import sys
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.network import Network, free_address
from harness.protocol import Connection
from harness.script import main

ROUNDS = 3


def case(lab, control):
    cluster, listen = Cluster(lab, compute=0), free_address()
    link = lab.proxy(listen)
    front, owner = cluster.add(), cluster.add(listen, link.address)
    cluster.settle()
    network = Network(front.any_key)
    lab.cleanup.callback(network.close)
    address, undone = network.address, 0
    for far, key in zip(cluster.keys_on(owner, ROUNDS), cluster.keys_on(front, ROUNDS), strict=True):
        if "--scan" in sys.argv:
            rest = [("SCAN", 0), ("SET", key, 1)]
        else:
            rest = [("WATCH", key), ("MULTI",), ("SET", key, 1), ("EXEC",)]
        with Connection(address, timeout=0.2) as first:
            first.call("GET", far)
            link.requests.clear()
            first.send([("GET", far), *rest[control:]])
            assert not first.read_some(1)
        with Connection(address) as client:
            assert client.pipeline([("SET", key, 1), ("SET", key, 2)]) == ["OK", "OK"]
            time.sleep(1)
            link.release()
            time.sleep(0.3)
            undone += client.call("GET", key) != b"2"
    return judge(not undone, f"an acknowledged SET was undone in {undone} of {ROUNDS} rounds")


main(case)
