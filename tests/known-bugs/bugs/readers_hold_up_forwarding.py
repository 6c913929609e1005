"""250 clients of one node's any-key port each read three 4 MB values of another node, at 4.5 MB/s.
Another client of that port sets a small key in the slot of one of them. Both nodes are paused once, for 0.2 s.

Right outcome: its writes are answered OK within 5 s.
--control leaves out the pause.
"""

import collections
import contextlib
import signal
import threading
import time

from harness.checks import Crew, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

SIZE, VALUES, PIECE = 4_000_000, 3, 225_000


def case(lab, control):
    cluster = Cluster(lab, compute=0, mib=192)
    owner, front = cluster.add(cache="64MiB"), cluster.add()
    cluster.settle()
    keys = cluster.keys_on(owner, 8)
    small = f"{{{keys[0]}}}small"
    for key in keys:
        cluster.ask(owner, "SET", key, b"v" * SIZE)

    def read(key):
        with contextlib.suppress(OSError), Connection(front.any_key, 10) as connection:
            connection.send([("GET", key)] * VALUES)
            left = VALUES * (SIZE + 12)
            while left > 0 and not crew.stopped.is_set() and (piece := connection.input.read(min(left, PIECE))):
                left -= len(piece)
                time.sleep(0.05)

    client, seen, worst = Connection(front.any_key, 20), collections.Counter(), 0
    with Crew() as crew:
        for number in range(250):
            crew.repeat(lambda key=keys[number % 8]: read(key))
        time.sleep(1)
        for node in () if control else (owner, front):
            node.signal(signal.SIGSTOP)
            threading.Timer(0.2, node.signal, [signal.SIGCONT]).start()
        end = now() + 10
        while now() < end:
            began = now()
            try:
                seen[client.call("SET", small, 1)] += 1
            except OSError:
                seen["closed"] += 1
                client = Connection(front.any_key, 20)
            worst = max(worst, now() - began)
            time.sleep(0.05)
    return judge(worst < 5 and set(seen) == {"OK"}, f"small writes waited up to {worst:.1f} s, and got {dict(seen)}")


main(case)
