"""Two memory nodes were once moved, and --pool was corrected. Later each dies, and is replaced with `repair --lost --address`.

Right: a compute node starts with that --pool, since a replacement needs no correction (C41). --control: they never moved.
"""

import time

from harness.checks import check, judge
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, memory=3, mib=32)
    values = pool.fill(200)
    for member in [] if control else [0, 1]:
        (old := pool.memory[member]).kill()
        pool.memory[member] = pool.spare(None, old.disk)
        check(pool.do("move-memory", "--address", pool.memory[member]) == 0, "move-memory failed")
        pool.await_safe()
    corrected = [node.listen for node in pool.memory]
    pool.stop_compute()
    pool.start_pair()
    for member in 0, 1:
        pool.await_safe()
        pool.destroy(pool.memory[member])
        pool.memory[member] = pool.spare()
        check(pool.do("repair", "--lost", member, "--address", pool.memory[member]) == 0, "repair failed")
    pool.stop_compute()
    node = pool.join(pool=corrected)
    time.sleep(2)
    counts = pool.read(values, 10)
    return judge(counts["right"] == len(values), f"{dict(counts)}; its log ends: {node.log.read_text()[-400:]}")


main(case)
