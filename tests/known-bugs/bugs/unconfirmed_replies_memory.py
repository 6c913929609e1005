"""While the pool stalls, replies that wait for their confirmation are charged to nobody.

One compute node has a cache of 64 MiB and one thread. 100 clients each send 32 GETs of a cached value of 1 MB, while two
memory nodes are paused for 1.5 s. The clients then take every reply as fast as they can.

Right outcome: the node never holds more than 640 MiB. It may close or hold back connections.
--control leaves the pause out. Needs 4 GB of memory.
"""

import contextlib
import signal
import threading
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

LIMIT_MIB, VALUE, DEPTH = 640, 1_000_000, 32


def read_all(connection):
    buffer, wanted = bytearray(1 << 20), DEPTH * VALUE
    with contextlib.suppress(OSError):
        while wanted > 0 and (count := connection.socket.recv_into(buffer)):
            wanted -= count


def case(lab, control):
    cluster = Cluster(lab, compute=0)
    node = cluster.add(cache="64MiB")
    cluster.settle()
    connections = [Connection(node.listen, 4) for _ in range(100)]
    assert connections[0].call("SET", "map", b"x" * VALUE) == "OK"
    for connection in connections:
        assert len(connection.call("GET", "map")) == VALUE
        connection.pipeline([("EXISTS", "map")] * 16)
    paused = [] if control else cluster.memory[1:]  # The third still tells the time, without which no read runs.
    for memory in paused:
        memory.freeze()
    threads = [threading.Thread(target=read_all, args=(connection,), daemon=True) for connection in connections]
    for connection, thread in zip(connections, threads):
        connection.send([("GET", "map")] * DEPTH)
        thread.start()
    time.sleep(1.5)
    for memory in paused:
        memory.signal(signal.SIGCONT)
    for thread in threads:
        thread.join(30)
    return judge(
        node.peak_mib() <= LIMIT_MIB, f"the node's peak was {node.peak_mib()} MiB, and the limit is {LIMIT_MIB}"
    )


main(case)
