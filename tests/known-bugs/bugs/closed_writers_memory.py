"""Closing the largest connections frees none of their requests, so writers that reconnect exhaust the node.

One compute node has a cache of 8 MiB and one thread. For 8 s, 200 clients each write a value of 4 MB, one at a time,
and reconnect if their connection is closed. There is no fault: they only send faster than the pool takes it.

Right outcome: the node never holds more than 640 MiB. It may close or hold back connections.
--control has 50 clients, whose requests fit in the buffers, so that none is closed.
Needs 4 GB of memory.
"""

import collections
import threading
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

LIMIT_MIB, KILL_MIB, VALUE = 640, 3072, b"x" * 4_000_000


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=512)
    node, seen, end = cluster.compute[0], collections.Counter(), time.monotonic() + 8

    def write(number):
        while time.monotonic() < end:
            try:
                with Connection(node.listen) as connection:
                    while time.monotonic() < end:
                        for piece in (
                            b"*3\r\n$3\r\nSET\r\n$2\r\n%02d\r\n$%d\r\n" % (number % 32, len(VALUE)),
                            VALUE,
                            b"\r\n",
                        ):
                            connection.socket.sendall(piece)
                        seen[connection.read().split()[0]] += 1
            except OSError:
                seen["closed"] += 1
                time.sleep(0.05)

    threads = [threading.Thread(target=write, args=(n,), daemon=True) for n in range(50 if control else 200)]
    peak = 0
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads) and peak < KILL_MIB:
        time.sleep(0.02)
        peak = max(peak, node.peak_mib())
    return judge(
        peak <= LIMIT_MIB, f"the node's peak was {peak} MiB, and the limit is {LIMIT_MIB}; clients saw {dict(seen)}"
    )


main(case)
