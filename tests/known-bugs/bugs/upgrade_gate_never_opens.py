"""Release 0.3.0, which OLD_BINARY names, drains one memory node of four. The new `status` is then asked, as the manual's upgrade does.

Right: it says ok and `safe_to_stop_a_memory_node` within 6 s, as 0.3.0's does. --control drains no node.
"""

import os

from harness.checks import Bug, check, expect, now
from harness.hosts import Hosts
from harness.script import main


def case(lab, control):
    new, lab.binary = lab.binary, os.environ.get("OLD_BINARY")
    check(lab.binary, "it needs OLD_BINARY, a program of release 0.3.0")
    pool = Hosts(lab, [1, 2, 3, 4])
    pool.fill(1000)
    if not control:
        expect(pool.do("repair", "--drain", 3), 0, "the drain")
        pool.memory.pop().kill()
    pool.await_safe()
    lab.binary, deadline = new, now() + 6
    while now() < deadline:
        if pool.is_safe():
            return "the new status is ok and safe"
    raise Bug(f"after 6 s: {pool.brief()}")


main(case)
