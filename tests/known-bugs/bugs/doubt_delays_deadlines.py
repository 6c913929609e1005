"""Three machines have a memory node each. The first also has the compute node, and its clock is 5 s ahead. The third freezes.

Right: `TIME` stays quick. --control has right clocks.
"""

import statistics
import time
import timeit

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    machines = lab.machines(0 if control else 5000, 0, 0)

    class Machines(Cluster):
        def node(self, words, listen):
            node = super().node(words, listen)
            if words[0] == "memory":
                node.env = machines[len(self.memory)]
            return node

    cluster = Machines(lab, 0, [1, 2, 3], mib=48, partitions=16)
    node = cluster.add(env=machines[0])
    cluster.settle()
    cluster.wait_safe()
    cluster.memory[2].freeze()
    time.sleep(9)
    client = Connection(node.any_key, 20)
    wait = statistics.median(timeit.repeat(lambda: client.call("TIME"), number=1, repeat=5))
    return judge(wait < 0.5, f"the median wait was {wait:.3f} s")


main(case)
