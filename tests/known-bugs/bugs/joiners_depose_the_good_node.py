"""One compute node serves clients. Two more start in a subnet where they reach the pool and each other, and where
neither that node nor any client reaches them.

Right: the joiners stop no key.
--control puts each joiner in such a subnet of its own.
"""

import time

from harness.checks import judge
from harness.islands import Islands
from harness.script import main, unshare
from harness.sessions import Load


def case(lab, control):
    fleet = Islands(lab, compute=1)
    good, load = fleet.compute[0], Load(fleet)
    time.sleep(2)
    load.take()
    for count in [1, 1] if control else [2]:
        fleet.join_marooned(count)
    time.sleep(12)
    seen = load.take()
    return judge(
        seen["longest"] <= 5,
        f"the only node that clients reach has {fleet.share(good, good)} slots, "
        f"and the longest wait was {seen['longest']} s",
    )


unshare("--net")
main(case)
