"""A client waits for one list, and a later one for that and another. A transaction pushes to the other list, then the first.

Right: each gets a job. --control pushes to the first list only after the later client is served.
"""

import select
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    address = Cluster(lab, compute=1).compute[0].any_key
    first, later, pusher = (Connection(address) for _ in range(3))
    for waiter, keys in ((first, ["{q}high"]), (later, ["{q}high", "{q}low"])):
        waiter.send([("BLPOP", *keys, 0)])
        time.sleep(0.5)
    pushes = [("RPUSH", "{q}low", 1), ("RPUSH", "{q}high", 1)]
    if control:
        pusher.call(*pushes.pop(0))
        later.read()
    pusher.pipeline([("MULTI",), *pushes, ("EXEC",)])
    is_served = bool(select.select([first.socket], [], [], 3)[0])
    return judge(is_served, f"the first client was served: {is_served}")


main(case)
