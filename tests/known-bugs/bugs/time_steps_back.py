"""The pool and a compute node share a machine. Another's clock is 0.9 s ahead, or with --far 5 s, and its compute node leaves.

Right: scripts on one of its keys see `TIME` rise. --control has right clocks.
"""

import itertools
import signal
import sys
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

SCRIPT = "local t = redis.call('TIME') return t[1] * 1e6 + t[2]"


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=48, partitions=8)
    leaver = cluster.add(env=lab.machines(0 if control else 5000 if "--far" in sys.argv else 900)[0])
    cluster.settle()
    client, [key] = Connection(cluster.compute[0].any_key), cluster.keys_on(leaver, 1)
    times, end = [client.call("EVAL", SCRIPT, 1, key)], time.monotonic() + 4
    leaver.signal(signal.SIGTERM)
    while time.monotonic() < end:
        times.append(client.call("EVAL", SCRIPT, 1, key))
    step = min(later - earlier for earlier, later in itertools.pairwise(it for it in times if isinstance(it, int)))
    return judge(step > 0, f"the least of {len(times)} steps was {step} microseconds")


main(case)
