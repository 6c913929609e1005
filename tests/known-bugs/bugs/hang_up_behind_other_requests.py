"""B470's scene, but the client's pipeline begins with requests that write nothing: five slow SCRIPT LOADs.

It sends them and many SETs to a paused node, closes its sending half, and writes the key elsewhere. Right: the key keeps
the new value. --control sends only the SETs. --pings begins with PINGs. --alone has no busy neighbour. --close closes fully.
--gateway pauses a gateway, and not a node.
"""

import signal
import socket
import sys
import time

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection, encode
from harness.script import main


def loads(name, count):
    return [("SCRIPT", "LOAD", f"return({'1 or ' * 4000}'{name}{n}')") for n in range(count)]


def case(lab, control):
    cluster = Cluster(lab, compute=2, partitions=1)
    owner = cluster.owner("a")
    node, elsewhere, values = next(it for it in cluster.compute if it is not owner), Connection(owner.any_key), []
    address = node.any_key
    if "--gateway" in sys.argv:
        node = cluster.start_gateway()
        address = node.listen
    for key in "abcdef":
        busy, client = Connection(address), Connection(address)
        busy.call("PING"), client.call("PING")
        first = [] if control else [("PING",)] * 20_000 if "--pings" in sys.argv else loads(key, 5)
        node.signal(signal.SIGSTOP)
        time.sleep(0.02)
        work = loads(key * 2, 0 if "--alone" in sys.argv else 40)
        for wire, requests in ((busy, work), (client, first + [("SET", key, "old" * 1333)] * 1000)):
            wire.socket.setblocking(False)
            wire.socket.send(encode(requests))
            wire.socket.settimeout(8)
        time.sleep(0.1)
        client.close() if "--close" in sys.argv else client.socket.shutdown(socket.SHUT_WR)
        time.sleep(0.15)
        expect(elsewhere.call("SET", key, "new"), "OK", "the later write")
        node.signal(signal.SIGCONT)
        time.sleep(2) if "--close" in sys.argv else client.read_some(10**6)
        busy.close()
        time.sleep(0.7)
        values.append(elsewhere.call("GET", key)[:3].decode())
    return judge(set(values) == {"new"}, f"the keys ended as {values}")


main(case)
