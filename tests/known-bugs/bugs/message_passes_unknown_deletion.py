"""B1123: a `PUBLISH` goes out behind a `DEL` of several slots that got `UNKNOWN`, and deleted nothing.

A gateway is cut off from one of two nodes for about 3.5 s. Its client pipelines a `DEL` of two keys of that node, and a `PUBLISH`
to a channel of the other. The cut ends in time for the gateway to learn that the `DEL` will not run later.
Right: the message is refused, or the keys are gone. In the control the two keys share a slot.
"""

import contextlib
import subprocess
import threading
import time

from harness.checks import Failure, expect, judge, wait_for
from harness.cluster import Cluster
from harness.network import Proxy, free_address, text
from harness.protocol import Connection
from harness.script import main


class OneCut(Proxy):
    """Holds back only the connections of the process `victim`, while `open` is clear."""

    def __init__(self):
        self.victim, self.open = None, threading.Event()
        self.open.set()
        super().__init__(free_address())

    def pump(self, source, sink, gate):
        with contextlib.suppress(OSError):
            port = (source if gate is self.requests else sink).getpeername()[1]
            Proxy.pump(source, sink, self.open if self.is_victims(port) else gate)

    def is_victims(self, port):
        found = subprocess.run(["ss", "-tnpH", f"sport = :{port}"], capture_output=True, text=True, check=True)
        return self.victim and f"pid={self.victim.process.pid}," in found.stdout


def case(lab, control):
    cluster, link = Cluster(lab, compute=1, mib=48, partitions=8), OneCut()
    lab.cleanup.callback(link.close)
    other, owner = cluster.compute[0], cluster.add(link.target, link.address)
    cluster.settle(30)
    gateway = cluster.node(["gateway", "--cluster", text(other.address)], free_address())
    gateway.start()
    link.victim = gateway
    gateway.wait_listening()
    for seconds in (3.3, 3.7, 3.1, 3.5, 4, 3.2, 3.6, 3.9):
        keys, (channel,) = cluster.keys_on(owner, 2), cluster.keys_on(other, 1)
        keys = [keys[0], f"{{{keys[0]}}}2"] if control else keys
        writer, subscriber = Connection(gateway.listen, 20), Connection(other.any_key, 0.5)
        sets = [("SET", key, "cached") for key in keys]
        wait_for(lambda sets=sets: Connection(gateway.listen, 20).pipeline(sets) == ["OK"] * 2, "the gateway serves")
        expect(subscriber.call("SUBSCRIBE", channel)[2], 1, "the subscription")
        link.open.clear()
        writer.send([("DEL", *keys), ("PUBLISH", channel, "deleted")])
        time.sleep(seconds)
        link.sever()
        link.open.set()
        deleted, published = writer.read(), writer.read()
        if "will not be later" in str(deleted):
            heard, left = len(subscriber.read_some(1)), Connection(owner.any_key).call("EXISTS", *keys)
            seen = f"DEL got {deleted!r}, and PUBLISH {published!r}; {heard} message came, and {left} keys are left"
            return judge(not heard or not left, seen)
    raise Failure("no DEL got that UNKNOWN")


main(case)
