"""One compute node of three is cut off with a client on its machine, which asks it for a key twice a second.

The other clients have time-outs of 3 s, and retry. Right: neither of the two nodes that they reach is deposed.
--control has no client on that machine.
"""

import sys
import time

from harness.checks import judge
from harness.islands import Islands
from harness.network import text
from harness.script import main, unshare
from harness.sessions import Load

LOCAL_CLIENT = """
import sys, time
from harness.protocol import Pinned
client = Pinned(("127.0.0.1", int(sys.argv[1])), 1)
while True:
    client.ask([("GET", "health")])
    time.sleep(0.5)
"""


def case(lab, control):
    fleet = Islands(lab, compute=3)
    cut, *good = fleet.compute
    port = str(cut.listen[1])
    if not control:
        lab.spawn("setpriv", "--regid", port, "--clear-groups", sys.executable, "-c", LOCAL_CLIENT, port)
    load = Load(fleet, timeout=3)
    time.sleep(2)
    load.take()
    fleet.maroon(cut.listen)
    time.sleep(12)
    deposed = sum(bool(fleet.logged(f'to have no partitions address="{text(node.address)}"')) for node in good)
    share, longest = sum(fleet.share(node, good[0]) for node in good), load.take()["longest"]
    seen = f"{deposed} good nodes were deposed; they have {share} slots; the longest wait was {longest} s"
    return judge(not deposed, seen)


unshare("--net")
main(case)
