"""A fourth memory node is added while node 2 is down, and --pool keeps naming the first three. Node 2 returns, and the pool is
ok and safe. Later nodes 0 and 1 lose their disks, and the operator accepts both losses.

Right: the pool serves again, with the fourth node. --control has node 2 up during the addition.
"""

import time

from harness.checks import judge
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, [1, 2, 3])
    if not control:
        pool.memory[2].kill()
    pool.grow(4)
    pool.memory.pop()
    if not control:
        pool.boot(pool.memory[2])
    pool.await_safe()
    time.sleep(3)
    values = pool.fill(12_000)
    pool.await_safe()
    for node in pool.memory[:2]:
        pool.destroy(node)
    for node in pool.memory[:2]:
        pool.boot(node)
    statuses = [pool.do("accept-loss", "--member", number, "--log", "off", seconds=15) for number in (0, 1, 0, 1)]
    said, repaired = pool.output, pool.do("repair", seconds=15)
    counts = pool.read(values, 5)
    is_served = counts["right"] + counts["absent"] == len(values)
    return judge(
        is_served and repaired == 0 and "3:up" in pool.brief(),
        f"accept-loss exited {statuses}, and repair {repaired}; {dict(counts)} {pool.brief()} {said}",
    )


main(case)
