"""A script sends 3,000 SETs of 2 KB to a lone node, and closes its sending half as `nc -N` does. That is more than the
sockets hold, so the hang-up is stuck behind them while the pool stalls for 0.2 s.

Right: every write is applied. --control: the pipeline ends with QUIT, and has no half-close.
"""

import signal
import socket
import threading
import time
from collections import Counter

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

WRITES = [("SET", f"key:{n}", b"v" * 2000) for n in range(3000)]


def case(lab, control):
    cluster = Cluster(lab, compute=1)
    time.sleep(2)

    def send():
        connection.send(WRITES)
        if control:
            connection.send([("QUIT",)])
        else:
            connection.socket.shutdown(socket.SHUT_WR)

    for node in cluster.memory:
        node.signal(signal.SIGSTOP)
    with Connection(cluster.compute[0].any_key) as connection:
        threading.Thread(target=send, daemon=True).start()
        time.sleep(0.2)
        for node in cluster.memory:
            node.signal(signal.SIGCONT)
        replies = Counter(connection.read_some(len(WRITES)))
    return judge(replies["OK"] == len(WRITES), f"replies: {dict(replies)}")


main(case)
