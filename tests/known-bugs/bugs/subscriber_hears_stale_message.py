"""A new subscriber hears message 1, which was meant for one that has gone, and then message 3.

The owner's news is late. Meanwhile a channel's only subscriber hangs up, message 2 goes to nobody, and another client of
that gateway subscribes. Right: no hole between two messages. --control delays nothing.
"""

import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.network import free_address
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster, link = Cluster(lab, compute=0, partitions=1), lab.proxy(free_address())
    node = cluster.add(link.target, link.address)
    cluster.settle(30)
    gateway, publisher = cluster.start_gateway().listen, Connection(node.any_key)
    leaver, comer = Connection(gateway), Connection(gateway, 2)
    leaver.call("SUBSCRIBE", "a")
    comer.call("SUBSCRIBE", "b")
    if not control:
        link.replies.clear()
    publisher.call("PUBLISH", "a", 1)
    leaver.close()
    while publisher.call("PUBSUB", "NUMSUB", "a")[1]:
        time.sleep(0.001)
    publisher.call("PUBLISH", "a", 2)
    comer.send([["SUBSCRIBE", "a"]])
    time.sleep(0.03)
    link.release()
    comer.read()
    publisher.call("PUBLISH", "a", 3)
    heard = [int(message[2]) for message in comer.read_some(2)]
    return judge(heard != [1, 3], f"after its confirmation the subscriber heard {heard}")


main(case)
