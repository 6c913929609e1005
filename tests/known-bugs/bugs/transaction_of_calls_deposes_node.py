"""A cluster has 128 libraries. One transaction calls a function of the last one 100,000 times, which is within the limits.

Right: it is answered, and no partition is taken over. --control calls a function of the first library.
--long sends one FCALL instead, whose function's name has 15 MiB, or with --control 15 bytes.
"""

import sys
import time

from harness.checks import check, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

LIBRARIES, CALLS = 128, 100_000


def case(lab, control):
    cluster = Cluster(lab, compute=3, mib=48, partitions=16)
    client = Connection(cluster.compute[0].any_key, 30)
    for number in range(LIBRARIES):
        text = f"redis.register_function('dispatch_nearest_driver_{number:03}', function() return 1 end)"
        name = client.call("FUNCTION", "LOAD", f"#!lua name=l{number:03}\n{text}")
        check(isinstance(name, bytes), f"a library is loaded: {name}")
    call = ("FCALL", f"dispatch_nearest_driver_{0 if control else LIBRARIES - 1:03}", 0)
    if "--long" in sys.argv:
        last = ("FCALL", b"f" * (15 if control else 15 << 20), 0)
    else:
        last = ("EXEC",)
        client.call("MULTI")
        for _ in range(CALLS // 1000):
            check(set(client.pipeline([call] * 1000)) == {"QUEUED"}, "the calls are queued")

    def takeovers():
        return sum(node.log.read_text().count("took over a partition") for node in cluster.compute)

    before = takeovers()
    reply = client.call(*last)
    time.sleep(1)
    taken = takeovers() - before
    return judge(not taken, f"{taken} partitions were taken over, and {last[0]} got {reply!r:.100}")


main(case)
