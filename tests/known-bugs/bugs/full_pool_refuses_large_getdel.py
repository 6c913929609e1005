"""Fills a small pool, and takes values of 4 MB with GETDEL through a gateway.

Right: the value. The control asks its owner directly.
"""

from itertools import count, takewhile

from harness.checks import check, judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main


def trial(lab, control):
    cluster = Cluster(lab, compute=1, partitions=None, mib=64)
    direct = Connection(cluster.compute[0].listen, 30)
    front = Connection(cluster.start_gateway().listen, 30)
    keys = list(takewhile(lambda key: direct.call("SET", key, "v" * 4_000_000) == "OK", count()))
    check(keys, "no value was stored")
    for batch in range(500):
        front.pipeline([("SET", f"fill:{batch}:{it}", "x" * 2000) for it in range(40)])
    client = Connection(cluster.compute[0].listen, 30) if control else front
    errors = [reply for key in keys[:4] if isinstance(reply := client.call("GETDEL", key), Error)]
    return judge(not errors, f"GETDEL's errors: {errors}")


main(trial)
