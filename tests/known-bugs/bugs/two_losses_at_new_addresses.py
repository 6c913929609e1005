"""Two memory nodes are lost. One starts elsewhere on an old copy, and the other empty. One `accept-loss` names both.

Right: that and the manual's later steps succeed, and every key is answered. --control: at the old addresses.
"""

from harness.checks import judge
from harness.node import kill_together
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, memory=3, mib=32)
    values = pool.fill(200)
    pool.await_safe()
    copy = pool.memory[0].copy_disk()
    pool.fill(6000, "later")
    kill_together(pool.memory[:2])
    words = []
    for member, folder in enumerate([copy, None]):
        node = pool.memory[member] = pool.spare(pool.memory[member].listen if control else None, folder)
        words += ["--member", member, "--address", node]
    for step in ["accept-loss", *words], ["move-memory", "--address", pool.memory[0]], ["repair"], ["check"]:
        if pool.do(*step) != 0:
            return judge(False, f"{step[0]} failed: {pool.output[-300:]}")
    counts = pool.read(values)
    return judge(counts["right"] + counts["absent"] == len(values), str(dict(counts)))


main(case)
