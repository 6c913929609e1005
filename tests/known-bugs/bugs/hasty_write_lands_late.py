"""A client with a time-out of 50 ms sends `SET key old` just after a DBSIZE, which waits 0.11 s for a stalled node.
It closes, and `SET key new` is acknowledged at the key's owner.

Right: the key stays new. --pause stalls the client's gateway, and sends no DBSIZE. --control: nothing stalls.
"""

import signal
import sys
import time

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster, pauses, values = Cluster(lab, compute=2, mib=48, partitions=8), "--pause" in sys.argv, []
    (owner, slow), gateway = cluster.compute, cluster.start_gateway()
    stalled = gateway if pauses else slow
    for key in cluster.keys_on(owner, 5):
        client, other = Connection(gateway.listen), Connection(owner.any_key)
        client.call("DBSIZE")
        if not control:
            stalled.freeze()
        client.send([("DBSIZE",)] * (not pauses))
        time.sleep(0.01)
        client.send([("SET", key, "old")])
        time.sleep(0.05)
        client.close()
        expect(other.call("SET", key, "new"), "OK", "the later write")
        time.sleep(0.05)
        stalled.signal(signal.SIGCONT)
        time.sleep(0.5)
        values.append(other.call("GET", key))
    return judge(set(values) == {b"new"}, f"the keys were {values}")


main(case)
