"""A compute node behind a proxy is replaced as docs/cli.md says: a new one starts with the same --advertise, and the
proxy is pointed at it. The proxy keeps its old connections.

Right: the old node hands its keys over, and no request fails.
--control gives the new node an address of its own, and sends the old one SIGTERM.
"""

import time

from harness.checks import judge, wait_for
from harness.fleet import Fleet
from harness.network import free_address
from harness.script import main
from harness.sessions import Load


def case(lab, control):
    fleet, first, second = Fleet(lab, compute=1), free_address(), free_address()
    proxy = lab.proxy(first)
    old = fleet.join(first, proxy.address)
    fleet.settle()
    load = Load(fleet)
    time.sleep(2)
    load.take()
    fleet.join(second, second if control else proxy.address)
    time.sleep(2)
    if control:
        fleet.leaving.append(old)
        fleet.publish()
        old.drain()
    else:
        proxy.target = second
        wait_for(lambda: not old.running(), "the old node leaves", 40)
    time.sleep(1)
    seen, taken = load.take(), fleet.logged("took over a partition")
    return judge(
        not seen["failed"],
        f"{taken} partitions were taken over, and {seen['failed']} requests failed: {seen['errors']}",
    )


main(case)
