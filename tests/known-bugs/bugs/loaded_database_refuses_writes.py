"""Eight connections load up to 1.5 million short keys into database 1, through a gateway. The pool is 30 ms away, and
has room to spare. There is no fault.

Right: every write is answered OK, however slowly. --control loads the keys into database 0, over all partitions.
"""

import collections
import itertools

from harness.checks import Crew, judge, now, wait_for
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

KEYS, KEYS_PER_WRITE = 1_500_000, 100


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=256, partitions=16, memory_args=["--delay", "30ms"])
    address = cluster.start_gateway().listen
    tags, replies, waits = itertools.count(), collections.Counter(), [0.0]

    def write(tag):
        return ["MSET", *(word for key in range(KEYS_PER_WRITE) for word in (f"{{{tag}}}{key}", 1))]

    def load(client):
        began = now()
        replies.update(client.pipeline([write(next(tags)) for _ in range(10)]))
        waits.append(now() - began)

    with Crew() as crew:
        for _ in range(8):
            client = Connection(address, 30)
            client.call("SELECT", 0 if control else 1)
            crew.repeat(lambda client=client: load(client))
        wait_for(lambda: len(replies) > 1 or replies["OK"] * KEYS_PER_WRITE >= KEYS, "the keys are loaded", 110)
    keys = replies.pop("OK") * KEYS_PER_WRITE
    return judge(
        not replies, f"{keys} keys were loaded, the longest wait was {max(waits):.1f} s, errors: {dict(replies)}"
    )


main(case)
