"""A client pipelines 250 GETs of another node's key and a SET to an any-key port. That node is paused for 0.12 s, and
its link to the other stalls. The client times out after 0.2 s, hangs up, and sets its key to 1 and then 2 on a new
connection. A second later the link recovers.

Right: the key stays 2. --control leaves out the pause.
"""

import select
import signal
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.network import Network, free_address
from harness.protocol import Connection
from harness.script import main

ROUNDS = 5


def case(lab, control):
    cluster, listen = Cluster(lab, compute=0), free_address()
    link = lab.proxy(listen)
    front, owner = cluster.add(), cluster.add(listen, link.address)
    cluster.settle()
    network = Network(front.any_key)
    lab.cleanup.callback(network.close)
    undone = timed_out = 0
    for n in range(ROUNDS):
        far, key = cluster.keys_on(owner, ROUNDS)[n], cluster.keys_on(front, ROUNDS)[n]
        with Connection(network.address) as first:
            first.call("GET", far)
            link.requests.clear()
            if not control:
                front.signal(signal.SIGSTOP)
            first.send([("GET", far)] * 250 + [("SET", key, 1)])
            time.sleep(0.12)
            front.signal(signal.SIGCONT)
            timed_out += not select.select([first.socket], [], [], 0.08)[0]
        with Connection(network.address) as client:
            assert client.pipeline([("SET", key, 1), ("SET", key, 2)]) == ["OK", "OK"]
            time.sleep(1)
            link.release()
            time.sleep(0.3)
            undone += client.call("GET", key) != b"2"
    return judge(not undone, f"an acknowledged SET was undone after {undone} of {timed_out} time-outs")


main(case)
