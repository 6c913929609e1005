"""Sixty clients of one node's any-key port read 4 MB values of another node, and the first node is paused.
A client of the owner reads a 300 KB key, which does not move. It is tried up to three times.

Right outcome: that client does not wait for a second.
--control kills the node in place of pausing it.
"""

import signal
import time

from harness.checks import Crew, check, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, Pinned
from harness.script import main


def case(lab, control):
    cluster, waits = Cluster(lab, compute=0, mib=192), []
    owner = cluster.add(cache="64MiB")
    while len(waits) < 3 and max(waits, default=0) < 1:
        front = cluster.add()
        cluster.settle()
        probe, *keys = cluster.keys_on(owner, 9)
        client, worst = Connection(owner.listen, 20), 0
        client.pipeline([("SET", probe, b"v" * 300_000), *(("SET", key, b"v" * 4_000_000) for key in keys)])
        with Crew() as crew:
            for number in range(60):
                reader = Pinned(front.any_key, 2)
                crew.repeat(lambda reader=reader, key=keys[number % 8]: reader.ask([("GET", key)]))
            time.sleep(1.5)
            front.signal(signal.SIGKILL if control else signal.SIGSTOP)
            crew.stopped.set()
            end = now() + 2
            while now() < end:
                began = now()
                check(client.call("GET", probe) == b"v" * 300_000, "the key stays with its owner")
                worst = max(worst, now() - began)
        front.kill()
        waits.append(round(worst, 2))
    return judge(max(waits) < 1, f"the owner's own client waited up to {waits} s")


main(case)
