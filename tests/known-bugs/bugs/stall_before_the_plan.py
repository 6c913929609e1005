"""All memory nodes freeze for 1.5 s just as a lone compute node has begun to serve. Nobody can replace it.

Right: it gives up no partition. --control freezes them 2 s later.
"""

import signal
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=0)
    node = cluster.add()
    while "serving" not in node.log.read_text():
        time.sleep(0.001)
    time.sleep(2 * control)
    for memory in cluster.memory:
        memory.freeze()
    time.sleep(1.5)
    for memory in cluster.memory:
        memory.signal(signal.SIGCONT)
    time.sleep(1)
    lost = node.log.read_text().count("lost the partition")
    return judge(not lost, f"it gave up {lost} partitions")


main(case)
