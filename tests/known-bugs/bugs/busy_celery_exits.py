"""The only compute node stops for 9 s while a Celery worker is writing. The write gets UNKNOWN, and the worker exits.

Right: it goes on. --control: the node stops for 1 s.
"""

import signal
import time

from harness.celery import Worker
from harness.checks import judge, wait_for
from harness.cluster import Cluster
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=48, partitions=8)
    worker = Worker(lab, cluster)
    worker.send("[bill.delay(n, 0.01) for n in range(1500)]")
    wait_for(lambda: len(worker.ran.read_text().split()) > 20, "the worker is busy", 40)
    cluster.compute[0].signal(signal.SIGSTOP)
    time.sleep(1 if control else 9)
    cluster.compute[0].signal(signal.SIGCONT)
    worker.send("bill.delay('last')")
    wait_for(
        lambda: "last" in worker.ran.read_text() or "Unrecoverable" in worker.log.read_text(), "it goes on or ends", 90
    )
    errors = [line for line in worker.log.read_text().splitlines() if "Unrecoverable" in line]
    return judge(not errors, errors[0] if errors else "the worker went on")


main(case)
