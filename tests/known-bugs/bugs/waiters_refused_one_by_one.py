"""In a long outage, the blocked clients of one key get TRYAGAIN one at a time.

Right: all eight have an answer within 45 s. --control: there is one.
"""

import select
import time

from harness.checks import judge, now
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=1)
    address = cluster.start_gateway().listen
    waiters = [Connection(address) for _ in range(1 if control else 8)]
    for waiter in waiters:
        waiter.send([("BLPOP", "jobs", 0)])
    time.sleep(1)
    cluster.compute[0].kill()
    end = now() + 45
    silent = [it for it in waiters if not select.select([it.socket], [], [], max(0, end - now()))[0]]
    return judge(not silent, f"{len(silent)} of {len(waiters)} had no answer")


main(case)
