"""Clients lose their way to one of three compute nodes. The other nodes still reach it.

Right: every key is served again within about 5 s. The script allows 8.
--island has four nodes, of which three reach only each other and the pool.
--control cuts one node from the clients and from all the others.
"""

import os
import sys
import time

from harness.checks import judge
from harness.islands import Islands
from harness.script import main, unshare
from harness.sessions import Load


def case(lab, control):
    is_island = "--island" in sys.argv and not control
    fleet = Islands(lab, compute=4 if is_island else 3)
    good, cut = fleet.compute[:2]
    load = Load(fleet, timeout=0.3)
    time.sleep(2)
    load.take()
    if is_island:
        fleet.maroon(*(node.listen for node in fleet.compute[1:]))
    else:
        callers = "" if control else f"meta skgid {os.getgid()}"
        lab.run("nft", f"add rule inet cut out {callers} tcp dport {cut.listen[1]} drop")
    time.sleep(10)
    seen = load.take()
    return judge(
        seen["longest"] <= 8,
        f"after 10 s the node has {fleet.share(cut, good)} slots, and the longest wait was {seen['longest']} s",
    )


unshare("--net")
main(case)
