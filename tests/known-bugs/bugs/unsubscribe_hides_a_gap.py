"""A gateway's link from a channel's node stalls. A PUBLISH there counts the gateway's subscriber, which then unsubscribes.

Right: it gets the message first, or no confirmation. --control: the link does not stall.
"""

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.network import Proxy, free_address
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster, listen = Cluster(lab, compute=0), free_address()
    link = Proxy(listen)
    lab.cleanup.callback(link.close)
    owner = cluster.add(listen, link.address)
    cluster.settle()
    with Connection(cluster.start_gateway().address, 15) as subscriber:
        expect(subscriber.call("SUBSCRIBE", "news"), [b"subscribe", b"news", 1], "the subscription")
        if not control:
            link.replies.clear()
        expect(cluster.ask(owner, "PUBLISH", "news", "hello"), 1, "the count of subscribers")
        subscriber.send([("UNSUBSCRIBE",)])
        first = subscriber.read_some(1)
    return judge(first != [[b"unsubscribe", b"news", 0]], f"the subscriber first got {first}")


main(case)
