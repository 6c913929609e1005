"""A client sets a key to 1 through a proxy that stalls. It times out after 0.2 s, hangs up, and sets the key to 1 and
then 2 by another way. The proxy then delivers the first copy, and the hang-up 50 ms later.

Right: the key stays 2. --control: the hang-up comes with the copy.
--between-nodes: the client is on an any-key port, whose busy link to the owner delays everything by 0.4 s, and it times
out after 0.6 s. Another client writes the key meanwhile, so the copy goes back once, and is trusted on its second crossing.
Its control has no other client on the key. With --gateway too, the client uses only a gateway.
"""

import contextlib
import queue
import socket
import sys
import threading
import time

from harness.checks import Crew, expect, judge, now
from harness.cluster import Cluster
from harness.network import Proxy, free_address
from harness.protocol import Connection
from harness.script import main


class SlowLink(Proxy):
    delay = 0.0

    def pump(self, source, sink, gate):
        pieces = queue.SimpleQueue()

        def deliver():
            with contextlib.suppress(OSError):
                for due, data in iter(pieces.get, None):
                    time.sleep(max(0, due - now()))
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_RDWR)

        threading.Thread(target=deliver, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                pieces.put((now() + self.delay * (gate is self.requests), data))
        pieces.put(None)


def write_twice(address, key):
    with Connection(address) as client:
        expect(client.pipeline([("SET", key, 1), ("SET", key, 2)]), ["OK", "OK"], "the later writes")


def through_proxy(lab, control):
    cluster = Cluster(lab, compute=1)
    owner = cluster.compute[0]
    # This is the proxy's own connection, which has nothing to send until the stall ends.
    with Connection(owner.listen) as proxy:
        expect(proxy.call("SET", "k", 0), "OK", "the first write")
        time.sleep(0.2)
        write_twice(owner.listen, "k")
        proxy.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, control)
        proxy.send([("SET", "k", 1)])
        time.sleep(0 if control else 0.05)
        proxy.socket.shutdown(socket.SHUT_WR)
        proxy.read_some(1)
    value = cluster.ask(owner, "GET", "k")
    return judge(value == b"2", f"the key ended as {value!r}")


def between_nodes(lab, control):
    cluster, listen = Cluster(lab, compute=0), free_address()
    link = SlowLink(listen)
    lab.cleanup.callback(link.close)
    front, owner = cluster.add(), cluster.add(listen, link.address)
    cluster.settle()
    key, other = cluster.keys_on(owner, 2)
    with Crew() as crew, Connection(cluster.entrance(front.any_key)) as busy, Connection(owner.listen) as rival:
        crew.repeat(lambda: busy.call("SET", other, 1))
        link.delay = 0.4
        time.sleep(2)
        with Connection(cluster.entrance(front.any_key), timeout=0.2 if control else 0.6) as first:
            first.send([("SET", key, 1)])
            if not control:
                # Its reply is read last: a slow sync would put the hang-up, or the later writes, behind the second crossing.
                rival.send([("SET", key, 0)])
            expect(first.read_some(1), [], "the reply to the first copy")
        write_twice(cluster.entrance(owner.listen), key)
        if not control:
            expect(rival.read_some(1), ["OK"], "the other client's write")
        time.sleep(0.5)
        crew.stopped.set()
    with Connection(owner.listen) as client:
        value = client.call("GET", key)
    return judge(value == b"2", f"the key ended as {value!r}")


main(between_nodes if "--between-nodes" in sys.argv else through_proxy)
