"""A Celery worker has the user that docs/messaging.md gives it, and gossips against its advice. Then a node dies.

Right: it is refused at its start, or each task runs once. --manual and --control start it as the manual says.
"""

import collections
import sys
import time

from harness.celery import Worker
from harness.checks import Bug, check, wait_for
from harness.cluster import Cluster
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=2, mib=48, partitions=8)
    gossips = not control and "--manual" not in sys.argv
    worker = Worker(lab, cluster, gossips)
    send, ran, log = worker.send, worker.ran, worker.log
    if not ran.read_text():
        check(gossips and "psubscribe" in log.read_text(), f"the worker exited: {log.read_text()}")
        return "the worker was refused its subscription, and ran no task"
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
