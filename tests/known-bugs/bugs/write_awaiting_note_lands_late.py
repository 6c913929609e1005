"""The catalog's node freezes. A new gateway gets its first write to a database whose own node is healthy. That client closes after 20 ms,
as a cancelled or dying one does. With --pipeline, 3 MB of other writes follow the write, and it closes after a time-out of 250 ms.
150 ms after the close, the key is written at its owner.

Right: that acknowledged write stays. --control: the gateway has used the database before.
"""

import contextlib
import sys
import time

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster, is_long = Cluster(lab, mib=48), "--pipeline" in sys.argv
    catalog = cluster.owner("16")
    database = next(it for it in range(1, 16) if cluster.owner(str(it)) is not catalog)
    other = Connection(cluster.owner(str(database)).any_key)
    expect(other.pipeline([("SELECT", database), ("SET", "k", "first")]), ["OK"] * 2, "the first write")
    client = Connection(cluster.start_gateway().listen)
    if control:
        client.pipeline([("SELECT", database), ("SET", "warm", 1)])
    writes = [("SET", "k", "old"), *[("SET", key, "x" * 10_000) for key in range(300 if is_long else 0)]]
    catalog.freeze()
    expect(client.call("SELECT", database), "OK", "SELECT")
    client.socket.settimeout(0.25 if is_long else 0.02)
    replies = []
    with contextlib.suppress(OSError):
        client.send(writes)
        replies = client.read_some(len(writes))
    client.close()
    time.sleep(0.15)
    before = other.call("SET", "k", "new", "GET")
    time.sleep(3)
    value = other.call("GET", "k")
    return judge(value == b"new", f"the client got {replies[:1]}; SET k new replaced {before}; 3 s later k is {value}")


main(case)
