"""Of three memory nodes, one is killed and stays down. 300 keys are written afterwards, so both their copies are on the other two. One
of those is then restarted with its disk as it was. The compute nodes run throughout.

Right: 10 s after that restart, every key can be read. The control leaves the restart out.
With --silent the first is frozen instead, as a dead machine seems to be, so it is not yet suspended at the restart.
"""

import sys
import time

from harness.checks import judge
from harness.clients import Client, ask_all, named_values
from harness.cluster import Cluster
from harness.protocol import Pinned
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=2, mib=32, partitions=16)
    first, second, _ = cluster.memory
    if "--silent" in sys.argv:
        first.freeze()
    else:
        first.kill()
    time.sleep(2)
    values = named_values("key", 300)
    Client(cluster).load(values)
    if not control:
        second.kill()
        second.start()

    def served(seconds):
        answers = ask_all(cluster, {key: ("GET", key) for key in values}, seconds)
        return sum(answers.get(key) == value for key, value in values.items())

    time.sleep(5)
    meanwhile = served(5)
    reply = Pinned(cluster.compute[0].any_key).ask([("GET", "key:0")])
    first.kill()
    first.start()
    return judge(
        meanwhile == len(values),
        f"{meanwhile} of {len(values)} keys could be read, and a GET gave {reply}; with the first node back, {served(10)}",
    )


main(case)
