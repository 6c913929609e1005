"""A second compute node starts behind a firewall that lets it reach only the pool. It is rightly given no keys. Then the
good node is restarted with SIGTERM, while clients keep asking.

Right: the good node serves every key again within 5 s of its start.
--control restarts it with SIGKILL, so that the next planner inherits the verdict on the other.
"""

import time

from harness.checks import check, judge, wait_for
from harness.islands import Islands
from harness.protocol import SLOTS
from harness.script import main, unshare
from harness.sessions import Load


def case(lab, control):
    fleet = Islands(lab, compute=1)
    good = fleet.compute[0]
    fleet.join_marooned(1)
    wait_for(lambda: fleet.logged("no node reaches this address"), "the joiner is found unreachable")
    time.sleep(1)
    check(fleet.share(good, good) == SLOTS, "the good node keeps every slot")
    good.kill() if control else good.drain()
    time.sleep(1)
    good.start()
    load = Load(fleet)
    time.sleep(15)
    seen, share = load.take(), fleet.share(good, good)
    return judge(
        seen["longest"] <= 5 and share == SLOTS,
        f"15 s after its restart the good node has {share} slots; {seen['done']} requests were answered, "
        f"and the longest wait was {seen['longest']} s",
    )


unshare("--net")
main(case)
