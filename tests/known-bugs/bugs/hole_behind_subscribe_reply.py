"""A subscriber reads its confirmation, then message 1, then message 3, and stays connected.

SUBSCRIBE names channels of two nodes, and one answers 60 ms late. Meanwhile the link to the other breaks once, with
message 2 on it. Right: no hole between two messages, or a disconnection. --control breaks the link after the reply.
"""

import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.network import free_address
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster, links = Cluster(lab, compute=0), [lab.proxy(free_address()) for _ in range(2)]
    nodes = [cluster.add(link.target, link.address) for link in links]
    cluster.settle(30)
    (late, broken), channels = links, [cluster.keys_on(node, 1)[0] for node in nodes]
    subscriber, publisher = Connection(cluster.start_gateway().listen, 2), Connection(nodes[1].any_key)
    subscriber.call("MGET", *channels)
    if not control:
        late.replies.clear()
    subscriber.send([["SUBSCRIBE", *channels]])
    time.sleep(0.02)
    counts = [publisher.call("PUBLISH", channels[1], 1)]
    time.sleep(0.01)
    broken.replies.clear()
    counts.append(publisher.call("PUBLISH", channels[1], 2))
    broken.sever()
    time.sleep(0.03)
    late.release()
    assert [it[0] for it in subscriber.read_some(2)] == [b"subscribe"] * 2
    counts.append(publisher.call("PUBLISH", channels[1], 3))
    heard = [int(message[2]) for message in subscriber.read_some(3)]
    return judge(heard != [1, 3], f"PUBLISH counted {counts}, and after its confirmation the subscriber heard {heard}")


main(case)
