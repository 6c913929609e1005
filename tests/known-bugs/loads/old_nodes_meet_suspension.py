"""Two compute nodes of 0.3.0 run beside one of this release, as in the middle of an upgrade: BINARY OLD_BINARY.
A memory node dies, and a second later the new compute node.

Right: the old nodes still run 2 s later. The control leaves the memory node running.
"""

import sys
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.script import main


def case(lab, control):
    new, lab.binary = lab.binary, sys.argv[2]
    cluster = Cluster(lab, compute=2, mib=32, partitions=16)
    old, lab.binary = list(cluster.compute), new
    upgraded = cluster.add()
    time.sleep(3)
    if not control:
        cluster.memory[0].kill()
    time.sleep(1)
    upgraded.kill()
    time.sleep(2)
    panics = sum("panicked" in node.log.read_text() for node in old)
    return judge(all(node.running() for node in old), f"{panics} of {len(old)} old nodes panicked")


main(case)
