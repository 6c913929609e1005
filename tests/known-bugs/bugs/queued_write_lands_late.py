"""64 clients write values of 1 MB through one node's any-key port to another node. Others set
small keys there. Each that times out after 0.2 s hangs up, and sets its key again on the owner, and then to a newer value.

Right: the newer value stays. --control sends the large values straight to their owner.
"""

import itertools
import time

from harness.checks import Crew, judge
from harness.cluster import Cluster
from harness.protocol import Connection, Pinned
from harness.script import main

WRITERS, LARGE = 64, b"x" * 1_000_000


def case(lab, control):
    cluster = Cluster(lab, compute=2, mib=512)
    front, owner = cluster.compute
    keys, given_up = iter(cluster.keys_on(owner, 10_000)), []

    def write_small():
        key = next(keys)
        with Connection(front.any_key, timeout=0.2) as first:
            first.send([("SET", key, "old")])
            if first.read_some(1):
                return
        with Connection(owner.any_key) as second:
            if [second.call("SET", key, value) for value in ("old", "new")] == ["OK", "OK"]:
                given_up.append(key)

    with Crew() as crew:
        for _ in range(WRITERS):
            client = Pinned((owner if control else front).any_key)
            writes = [("SET", key, LARGE) for key in itertools.islice(keys, 2)]
            crew.repeat(lambda client=client, writes=writes: client.ask(writes))
        for _ in range(8):
            crew.repeat(write_small, 0.05)
        time.sleep(12)
    time.sleep(1)
    with Connection(owner.any_key) as client:
        undone = sum(client.call("GET", key) == b"old" for key in given_up)
    return judge(not undone, f"an acknowledged SET was undone after {undone} of {len(given_up)} time-outs")


main(case)
