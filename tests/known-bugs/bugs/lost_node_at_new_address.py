"""One memory node of four comes back at a new address, which only the operator's --pool has. `repair --lost` is run on it.

Right: within 60 s the command exits 0, or fails and names `move-memory`. --control runs `move-memory` first.
"""

from harness.checks import expect, judge, now
from harness.network import free_address
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, memory=4, mib=32)
    pool.fill(2000)
    pool.await_safe()
    node = pool.memory[3]
    node.kill()
    node.listen = free_address()
    pool.boot(node)
    if control:
        expect(pool.do("move-memory", "--address", node), 0, "move-memory")
        pool.await_safe()
    began = now()
    status = pool.do("repair", "--lost", 3)
    seen = f"repair's status was {status} after {now() - began:.0f} s: {pool.output[-200:]}"
    return judge(status == 0 or "move-memory" in pool.output, seen)


main(case)
