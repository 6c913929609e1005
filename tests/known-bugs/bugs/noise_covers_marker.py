"""Noise covers the end of a log in a running memory node. The other copy's node restarts, with the compute nodes.

Right: every key is read, since only one copy is damaged. --control: the damaged node restarts instead.
"""

import time

from harness.checks import judge
from harness.clients import Client
from harness.node import kill_together
from harness.script import main
from harness.tools import Pool
from harness.verbs import Verbs

LAST, MIB = b"the last value of its log", 16


def case(lab, control):
    pool = Pool(lab, memory=3, mib=MIB, partitions=4)
    values = pool.fill(100, size=50) | {"last": LAST}
    Client(pool).load({"last": LAST})
    pool.await_safe()
    time.sleep(1.5)
    holders = []
    for node in pool.memory:
        link = Verbs(node.listen)
        place = b"".join(link.read(at << 20, 1 << 20) for at in range(MIB)).find(LAST)
        holders += [(node, link, place)] * (place > 0)
    (damaged, link, place), (sound, _, _) = holders
    link.write([(place - 20, 500, b"U" * 500)])
    link.reply()
    restarted = damaged if control else sound
    kill_together([restarted, *pool.compute])
    pool.boot(restarted)
    pool.add()
    counts = pool.read(values)
    return judge(counts["right"] == len(values), str(dict(counts)))


main(case)
