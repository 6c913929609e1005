"""Every journal's syncs take 150 ms (stall.c), and one memory node is paused for 6 s, while 32 clients write.

Right: no write is refused. --control pauses nothing.
"""

import collections
import functools
import random
import time

from harness.checks import Crew, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, owner_in
from harness.script import main

VALUE = bytes(1000)


def case(lab, control):
    cluster, shim = Cluster(lab, compute=0, mib=256), lab.shim("stall")
    for node in cluster.memory:
        node.kill()
        node.env = {"LD_PRELOAD": shim, "STALL_DIR": str(node.disk), "STALL_FROM": "0", "STALL_TO": "0"}
        node.start()
    cluster.add()
    cluster.add()
    cluster.settle()
    slots, replies, waits = cluster.slots(), collections.Counter(), []

    def write(address):
        keys = (f"key:{random.randrange(100_000)}" for _ in range(64))
        commands = [("SET", key, VALUE) for key in keys if owner_in(slots, key) == address]
        with Connection(address, 20) as connection:
            began = now()
            replies.update(connection.pipeline(commands))
            waits.append(now() - began)

    with Crew() as crew:
        for node in cluster.compute * 16:
            crew.repeat(functools.partial(write, node.address), 0.01)
        for node in cluster.memory:
            (node.disk / "journal-sync").write_text("150")
        time.sleep(3)
        if not control:
            cluster.memory[0].freeze()
        time.sleep(6)
    return judge(set(replies) == {"OK"}, f"{dict(replies)}; the longest wait was {max(waits):.1f} s")


main(case)
