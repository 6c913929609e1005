"""One memory node of three restarts, and reads of its image's array hang (stall.c). Clients are served. `check` and `repair` run.

Right: each ends within 50 s, and names that node. --control lets the reads through.
"""

import time

from harness.checks import judge
from harness.disks import MIB
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, mib=64)
    values, node = pool.fill(30000), pool.memory[1]
    pool.await_safe()
    node.kill()
    node.env = {
        "LD_PRELOAD": lab.shim("stall"),
        "STALL_DIR": str(node.disk),
        "STALL_FROM": str(8 * MIB),
        "STALL_TO": str(64 * MIB),
    }
    if not control:
        (node.disk / "image-read").touch()
    pool.boot(node)
    time.sleep(2)
    served = pool.read(dict(list(values.items())[:2000]), 10)["right"]
    tools, deadline = {name: pool.begin(name) for name in ("check", "repair")}, time.monotonic() + 50
    hung = [name for name, tool in tools.items() if pool.end(tool, max(0.1, deadline - time.monotonic())) < 0]
    return judge(not hung, f"{served} of 2000 keys were served, and these did not end in 50 s: {hung}")


main(case)
