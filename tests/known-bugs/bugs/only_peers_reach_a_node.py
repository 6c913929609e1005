"""Clients lose their way to one of three compute nodes. The other nodes still reach it.

Right: every key is served again within about 5 s. The script allows 8.
--control cuts the other nodes from it too.
"""

import os
import time

from harness.checks import judge
from harness.islands import Islands
from harness.script import main, unshare
from harness.sessions import Load


def case(lab, control):
    fleet = Islands(lab, compute=3)
    good, _, cut = fleet.compute
    load = Load(fleet, timeout=0.3)
    time.sleep(2)
    load.take()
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
