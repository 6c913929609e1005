"""A script sends FLUSHALL for 400,000 keys, and closes its connection at once. Half a second later it writes 2,000 new keys.

Right: every new key is still there once the flush has ended. --control: it waits for the flush's reply.
"""

import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

OLD, NEW = 400_000, 2000


def case(lab, control):
    port = Cluster(lab).compute[0].any_key
    with Connection(port, 60) as other:
        for first in range(0, OLD, 2000):
            other.pipeline([("SET", f"old:{n}", "v") for n in range(first, first + 2000)])
        with Connection(port, 60) as connection:
            connection.send([("FLUSHALL",)])
            if control:
                connection.read()
        time.sleep(0.5)
        written = other.pipeline([("SET", f"new:{n}", "v") for n in range(NEW)]).count("OK")
        counts = [None, other.call("DBSIZE")]
        while counts[-1] != counts[-2]:
            time.sleep(2)
            counts.append(other.call("DBSIZE"))
        left = sum(other.pipeline([("EXISTS", f"new:{n}") for n in range(NEW)]))
    return judge(left == written, f"{left} of {written} keys that were written after the flush was sent are left")


main(case)
