"""Two of three compute nodes are cut off together. Clients with time-outs of 3 s retry, and reach only the third.

Right: in each of four cuts, the third node ends with slots. --control also asks it for a map five times a second.
"""

import time

from harness.checks import judge
from harness.islands import Islands
from harness.script import main, unshare
from harness.sessions import Load


def case(lab, control):
    fleet = Islands(lab, compute=3)
    *cut, good = fleet.compute
    load = Load(fleet, timeout=3)
    for _ in range(4):
        time.sleep(2)
        load.take()
        fleet.maroon(*(node.listen for node in cut))
        for _ in range(40):
            time.sleep(0.2)
            if control:
                fleet.slots(good)
        if not fleet.share(good, good):
            time.sleep(17)
        share, longest = fleet.share(good, good), load.take()["longest"]
        judge(share, f"the only node that clients reach has no slots, and a request has waited {longest} s")
        lab.run("nft", "flush chain inet cut out")
        fleet.settle()
    return "the node that clients reach had the keys after each cut"


unshare("--net")
main(case)
