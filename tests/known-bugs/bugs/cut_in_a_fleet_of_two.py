"""One of two compute nodes loses the clients' network, and keeps the pool's. The 32 sessions retry until they are
answered, so at once all of them wait for its keys, and ask the other node only for maps.

Right: the other node serves every key within about 5 s. The script allows 8.
--control has three nodes.
"""

import time

from harness.checks import judge
from harness.islands import Islands
from harness.script import main, unshare
from harness.sessions import Load


def case(lab, control):
    fleet = Islands(lab, compute=3 if control else 2)
    good, cut = fleet.compute[:2]
    load = Load(fleet, timeout=0.3)
    time.sleep(2)
    load.take()
    fleet.maroon(cut.listen)
    fleet.leaving.append(cut)
    fleet.publish()
    time.sleep(15)
    seen = load.take()
    return judge(
        seen["longest"] <= 8,
        f"after 15 s the cut node has {fleet.share(cut, good)} slots, and the longest wait was {seen['longest']} s",
    )


unshare("--net")
main(case)
