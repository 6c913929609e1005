"""A stopped pool is copied. The original takes writes and stops again. Compute nodes are then given the copy's addresses.

With --declared, `move-memory` first says that the copies are the members.
Right: no key has its old value. --control: the copy is made after those writes, and declared, as in a real move.
"""

import sys

from harness.checks import expect, judge
from harness.clients import Client
from harness.node import kill_together
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, memory=3, mib=32)
    newer = dict.fromkeys(pool.fill(100), b"new")

    def stop_and_copy():
        pool.stop_compute()
        return [node.copy_disk() for node in pool.memory]

    if not control:
        copies = stop_and_copy()
        pool.start_pair()
    Client(pool).load(newer)
    if control:
        copies = stop_and_copy()
    pool.stop_compute()
    kill_together(pool.memory)
    pool.memory[:] = [pool.spare(folder=copy) for copy in copies]
    for node in pool.memory if control or "--declared" in sys.argv else []:
        expect(pool.do("move-memory", "--address", node), 0, "move-memory")
    pool.join()
    counts = pool.read(newer, 8)
    return judge(counts["right"] == len(newer) if control else not counts["stale"] + counts["absent"], str(dict(counts)))


main(case)
