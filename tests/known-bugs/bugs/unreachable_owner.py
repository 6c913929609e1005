"""One of three compute nodes is reached through a proxy, which stops. The node still reaches the pool, but its address
refuses every client and peer. With --joiner, a healthy cluster is instead joined by a node whose --advertise has the
wrong port.

Right: its keys are served by the others within 5 s, and go on being served; a joiner that nobody reaches stops no key.
--control kills the node along with its proxy, or gives the joiner the right port.
"""

import sys
import time

from harness.checks import Bug
from harness.fleet import Fleet
from harness.network import Proxy, free_address
from harness.script import main
from harness.sessions import Load


def case(lab, control):
    fleet, listen = Fleet(lab, compute=2), free_address()
    if "--joiner" not in sys.argv:
        proxy = Proxy(listen)
        node = fleet.join(listen, proxy.address)
        fleet.settle()
    load = Load(fleet)
    time.sleep(2)
    load.take()
    if "--joiner" in sys.argv:
        node = fleet.join(listen, listen if control else free_address())
    else:
        proxy.close()
        if control:
            node.kill()
    time.sleep(25)
    seen = load.take()
    text = f"the longest wait was {seen['longest']} s, {seen['slow']} of 32 sessions waited over 5 s, the node has "
    text += f"{fleet.share(node)} slots, status says ok={fleet.status()['ok']}, and peers logged "
    text += f"{fleet.logged('cannot forward')} lines about it"
    if seen["longest"] > 5 or seen["wrong"]:
        raise Bug(text)
    return text


main(case)
