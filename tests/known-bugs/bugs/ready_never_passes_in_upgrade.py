"""An upgrade from 0.3.0, for a pool that once had a disk replaced. The compute nodes get the new release, as the changelog says,
and then the first memory node. --memory-first leaves the compute nodes as they are, and is expected to fail.

Right: its /ready passes, since a rolling update waits for that. --control replaces no disk. TENURE_0_3_0 names the old program.
"""

import contextlib
import os
import sys
import urllib.request

from harness.checks import Failure, check, expect, judge, wait_for
from harness.hosts import Hosts
from harness.network import free_address, text
from harness.script import main


def case(lab, control):
    new, lab.binary = lab.binary, os.environ.get("TENURE_0_3_0")
    check(lab.binary, "it needs TENURE_0_3_0")
    pool = Hosts(lab, [1, 2, 3])
    pool.fill(1000)
    if not control:
        pool.destroy(pool.memory[2])
        pool.boot(pool.memory[2])
        expect(pool.do("repair"), 0, "repair")
    pool.await_safe()

    if "--memory-first" not in sys.argv:
        pool.stop_compute()
        lab.binary = new
        pool.start_compute()
        pool.await_safe()

    node, metrics = pool.memory[0], text(free_address())
    node.kill()
    node.command = [new, *node.command[1:], "--metrics-listen", metrics]
    pool.boot(node)
    pool.await_safe()
    took, opener = None, urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(Failure):
        took = wait_for(lambda: opener.open(f"http://{metrics}/ready", timeout=2), "ready", 20)
    seen = "had not passed after 20 s" if took is None else f"passed after {took:.1f} s"
    return judge(took is not None, f"status was ok and safe, and the upgraded node's /ready {seen}")


main(case)
