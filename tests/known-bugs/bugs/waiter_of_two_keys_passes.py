"""A client waits for one list, and a later one for that and another. A push to the other list wakes the later client.
While its try is on its way to the owner, a job is pushed to the first list.

Right: each gets a job. --control pushes to the first list only after the later client is served.
"""

import select
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.network import free_address
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster, listen = Cluster(lab, compute=0, mib=48, partitions=8), free_address()
    proxy = lab.proxy(listen)
    pusher = Connection(cluster.add(listen, proxy.address).any_key)
    cluster.settle()
    address = cluster.start_gateway().listen
    first, later = Connection(address), Connection(address)
    for waiter, keys in ((first, ["{q}high"]), (later, ["{q}high", "{q}low"])):
        waiter.send([("BLPOP", *keys, 0)])
        time.sleep(0.5)
    if not control:
        proxy.requests.clear()
    pusher.call("RPUSH", "{q}low", 1)
    select.select([later.socket], [], [], 5 if control else 0.1)
    pusher.call("RPUSH", "{q}high", 1)
    proxy.release()
    is_served = bool(select.select([first.socket], [], [], 3)[0])
    return judge(is_served, f"the first client was served: {is_served}")


main(case)
