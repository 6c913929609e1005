"""A machine with two memory nodes is moved by the manual. Later it loses its disk. No directory is ever copied.

Steps: six memory nodes on three hosts. Stop the two of one host, start them elsewhere on the same directories, `move-memory`.
Under a standing order that machine then dies, is given up, and returns empty.
--drain: no order. It returns empty at once, `repair` refills it, and later one of its nodes is drained.
Right: the compute nodes serve throughout. --control: the machine restarts in place instead of moving.
"""

import sys
import time

from harness.checks import check, judge, wait_for
from harness.network import free_address
from harness.script import main
from harness.tools import Pool, say


def case(lab, control):
    pool = Pool(lab, memory=[1, 2, 3, 1, 2, 3], mib=32)
    values = pool.fill(500)
    pool.await_safe()
    for at in 2, 5:
        (old := pool.memory[at]).kill()
        pool.memory[at] = pool.spare(old.listen if control else free_address("127.0.0.4"), old.disk)
    machine = pool.memory[2::3]
    for node in machine:
        check(pool.do("move-memory", "--address", node) == 0, "move-memory failed")
    pool.await_safe()
    check(pool.read(values)["right"] == len(values), "the move itself failed")
    if "--drain" not in sys.argv:
        check(pool.do("repair", "--after", "2s") == 0, "no order")
    for node in machine:
        pool.destroy(node)
    if "--drain" not in sys.argv:
        logs = [node.log for node in pool.compute]
        wait_for(lambda: sum(log.read_text().count("is being restored") for log in logs) >= 2, "both are given up", 60)
    for node in machine:
        pool.boot(node)
    if "--drain" in sys.argv:
        check(pool.do("repair") == 0, "repair failed")
        pool.do("repair", "--drain", machine[0], seconds=15)
    else:
        time.sleep(15)
    say(pool.brief())
    counts = pool.read(values)
    halted = sum("has also run at" in node.log.read_text() for node in pool.compute)
    seen = f"{dict(counts)}; {halted} of {len(pool.compute)} compute nodes say that the pool runs twice"
    return judge(counts["right"] == len(values) and not halted, seen)


main(case)
