"""A Celery worker that gossips runs tasks twice when any node dies.

Right: each runs once. --manual and --control start the worker as docs/messaging.md says.
"""

import collections
import sys
import time

from harness.celery import Worker
from harness.checks import Bug, wait_for
from harness.cluster import Cluster
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=2, mib=48, partitions=8)
    worker = Worker(lab, cluster, control or "--manual" in sys.argv)
    send, ran, log = worker.send, worker.ran, worker.log
    send("[bill.delay(n) for n in range(20)]")
    time.sleep(1)
    next(it for it in cluster.compute if it is not cluster.owner("{1}")).kill()
    wait_for(lambda: len(set(ran.read_text().split())) == 21, "every task runs", 60)
    # Tasks that were put back are ahead of this one.
    send("bill.delay('last')")
    wait_for(lambda: "last" in ran.read_text(), "the last task runs", 40)
    runs = collections.Counter(ran.read_text().split())
    seen = f"{sum(count > 1 for count in runs.values())} of 20 tasks ran twice, and the worker lost its connection {log.read_text().count('Connection to broker lost')} times"
    if max(runs.values()) > 1:
        raise Bug(seen)
    return seen


main(case)
