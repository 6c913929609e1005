"""A quiet channel carries each write twice. The link between two nodes stalls for 0.5 s as the second copy crosses. The
client times out after 0.2 s, hangs up, and sets the key to 1 and then 2 on its owner. Then the link recovers.

Right: the key stays 2. --control: the stall begins as the first copy crosses.
"""

import contextlib
import socket
import time

from harness.checks import Bug
from harness.cluster import Cluster
from harness.network import Proxy, free_address
from harness.protocol import Connection
from harness.script import main

VALUE, ROUNDS = b"the-first-value", 5


class Link(Proxy):
    copies_to_pass = None

    def pump(self, source, sink, gate):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if gate is self.requests and self.copies_to_pass is not None and VALUE in data:
                    self.copies_to_pass -= 1
                    if self.copies_to_pass == -1:
                        gate.clear()
                gate.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def case(lab, control):
    cluster, listen = Cluster(lab, compute=0), free_address()
    link = Link(listen)
    lab.cleanup.callback(link.close)
    front, owner = cluster.add(), cluster.add(listen, link.address)
    cluster.settle()
    undone = 0
    for key in cluster.keys_on(owner, ROUNDS):
        with Connection(front.any_key, timeout=0.2) as first:
            assert first.call("SET", key, 0) == "OK"
            time.sleep(3.2)
            link.copies_to_pass = 0 if control else 1
            first.send([("SET", key, VALUE)])
            assert not first.read_some(1)
        with Connection(owner.listen) as client:
            assert client.pipeline([("SET", key, VALUE), ("SET", key, 2), ("GET", key)]) == ["OK", "OK", b"2"]
            time.sleep(0.3)
            link.release()
            time.sleep(0.2)
            undone += client.call("GET", key) != b"2"
    if undone:
        raise Bug(f"an acknowledged SET was undone in {undone} of {ROUNDS} rounds")
    return "every write stayed"


main(case)
