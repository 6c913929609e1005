"""A client reads 60 MB by one `MGET`, through a gateway whose link carries 4 MB/s. Another reads 1 MB at the node itself.

Right: the other waits under 5 s. --control reads 20 MB.
"""

import threading
import time

from harness.checks import expect, judge, now
from harness.cluster import Cluster
from harness.links import add_behind_link
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, 0, mib=256)
    other = Connection(add_behind_link(cluster, "256MiB", rate=4e6).any_key, 60)
    keys = [f"{{large}}{n}" for n in range(20 if control else 60)]
    expect({other.call("SET", key, "x" * 10**6) for key in [*keys, "other"]}, {"OK"}, "the writes")
    client = Connection(cluster.start_gateway().listen, 60)
    threading.Thread(target=client.call, args=["MGET", *keys], daemon=True).start()
    longest, end = 0.0, now() + 8
    while (began := now()) < end:
        other.call("GET", "other")
        longest = max(longest, now() - began)
        time.sleep(0.05)
    return judge(longest < 5, f"the other client waited up to {longest:.2f} s")


main(case)
