"""Four nodes with 100 keys restart in turn at their addresses. While each is away, a default redis-py cluster client starts,
and then stays idle. 15 s after the last restart, each of those clients scans.

Right: each scan has every key, or fails. With --once, a client that starts only now scans instead, and must get each key once.
--control: nothing restarts.
"""

import sys
import time

from redis import RedisCluster, RedisError

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

KEYS = 100


def case(lab, control):
    cluster, sweepers = Cluster(lab, compute=4, mib=48), []
    with Connection(cluster.compute[0].any_key) as writer:
        expect(writer.pipeline([("SET", f"trip:{n}", 1) for n in range(KEYS)]), ["OK"] * KEYS, "the writes")
    for node in cluster.compute:
        if not control:
            node.drain()
            cluster.settle(40)
        sweepers.append(RedisCluster(*cluster.live()[0].address))
        if not control:
            node.start()
            cluster.settle(40)
    time.sleep(15)
    if "--once" in sys.argv:
        count = len(list(RedisCluster(*cluster.compute[0].address).scan_iter(count=1000)))
        return judge(count == KEYS, f"a new client's scan of {KEYS} keys returned {count}")

    def sweep(client):
        try:
            return len(set(client.scan_iter(count=1000)))
        except RedisError:
            return "an error"

    seen = [sweep(client) for client in sweepers]
    return judge(set(seen) <= {KEYS, "an error"}, f"of {KEYS} keys, the idle clients found {seen}")


main(case)
