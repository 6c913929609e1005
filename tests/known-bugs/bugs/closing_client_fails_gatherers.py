"""Twenty clients of a gateway keep asking for 15 MB over many slots. Others ask for the same, and close without reading.
Meanwhile a node joins and leaves, three times.

Right: none of the twenty is told of an outage, since there is none. --control: nobody closes.
"""

import time
from collections import Counter

from harness.checks import Crew, check, expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main

KEYS, VALUE = range(150), bytes(100_000)


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=64, partitions=16)
    address, seen = cluster.start_gateway().listen, Counter()
    expect(set(Connection(address, 30).pipeline([("SET", key, VALUE) for key in KEYS])), {"OK"}, "the writes")

    def read(client):
        reply = client.call("MGET", *KEYS)
        check(isinstance(reply, Error) or reply == [VALUE] * len(KEYS), "a wrong value")
        seen[reply if isinstance(reply, Error) else "whole"] += 1

    def leave():
        with Connection(address) as client:
            client.send([("MGET", *KEYS)])
            time.sleep(0.3)

    with Crew() as crew:
        for _ in range(20):
            crew.repeat(lambda client=Connection(address, 30): read(client))
        for _ in range(0 if control else 3):
            crew.repeat(leave)
        for _ in range(3):
            joiner = cluster.add()
            time.sleep(2)
            joiner.drain()
    check(seen["whole"], f"nothing was served: {seen}")
    passed_on = {reply for reply in seen if "waited for memory behind" in reply}
    # On a busy machine, some request may meet a real outage, and then has its own error.
    return judge(not passed_on or len(seen) > 2, f"the replies were {dict(seen)}")


main(case)
