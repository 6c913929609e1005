"""Two memory nodes' machines are lost. Both start elsewhere on the newest copies of their directories, and the operator
follows "Accepting a loss". The old addresses never answer again.

Right: every step succeeds, and the running compute nodes serve again. --control: the copies start at the old addresses.
--in-turn: no loss at all. One node after the other is started elsewhere on a snapshot, recorded with `move-memory` and repaired.
"""

import sys
import time

from harness.checks import judge
from harness.node import kill_together
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, memory=3, mib=32)
    values, failed = pool.fill(200), []

    def do(*step):
        if not failed and pool.do(*step, seconds=40) != 0 and "no loss to accept" not in pool.output:
            failed.append(f"`{step[0]}` failed: {pool.output[-200:]}")

    for members in [[0], [1]] if "--in-turn" in sys.argv else [[0, 1]]:
        pool.await_safe()
        copies = [pool.memory[member].copy_disk() for member in members]
        pool.fill(6000, f"later{members[0]}")
        kill_together([pool.memory[member] for member in members])
        words = []
        for member, copy in zip(members, copies):
            pool.destroy(old := pool.memory[member])
            pool.memory[member] = pool.spare(old.listen if control else None, copy)
            words += ["--member", member, "--address", pool.memory[member]]
        if len(members) > 1:
            do("accept-loss", *words)
        for member in members:
            do("move-memory", "--address", pool.memory[member])
        do("repair")
        do("check")
    time.sleep(3)
    counts = pool.read(values)
    halted = sum("has also run at" in node.log.read_text() for node in pool.compute)
    seen = f"{dict(counts)}; {halted} of {len(pool.compute)} compute nodes have halted for good; {failed}"
    return judge(not failed and counts["right"] + counts["absent"] == len(values), seen)


main(case)
