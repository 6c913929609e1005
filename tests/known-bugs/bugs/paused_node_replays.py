"""The only node pauses for 0.5 s. A client sends it 2,000 `SET`s through a proxy, gives up, and sets the last key anew on
another connection. The proxy passes the hang-up on only after the node has woken and that write is acknowledged.

Right: the key keeps the newer value. --control: the client waits for its pipeline.
--gateway: a gateway takes the place of the proxy, and so sees the hang-up.
"""

import signal
import threading
import time

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

KEYS = 2000


def case(lab, control):
    cluster = Cluster(lab, compute=1)
    node, last = cluster.compute[0], f"driver:{KEYS - 1}"
    address = cluster.entrance(node.listen)
    with Connection(address) as proxy, Connection(address) as client:
        expect([proxy.call("PING"), client.call("PING")], ["PONG", "PONG"], "the greetings")
        node.freeze()
        threading.Timer(0.5, node.signal, [signal.SIGCONT]).start()
        pipeline = [("SET", f"driver:{n}", "old".ljust(200)) for n in range(KEYS)]
        sender = threading.Thread(target=proxy.pipeline if control else proxy.send, args=[pipeline])
        sender.start()
        sender.join(None if control else 0.2)
        if cluster.gateway:
            sender.join()
            proxy.close()
        expect(client.call("SET", last, "new"), "OK", "the newer write")
        time.sleep(1)
        sender.join()
    value = cluster.ask(node, "GET", last).strip()
    return judge(value == b"new", f"the key ended as {value!r}")


main(case)
