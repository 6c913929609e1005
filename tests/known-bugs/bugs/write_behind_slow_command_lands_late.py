"""One compute node is frozen. A client pipelines DBSIZE and `SET key old`, for a healthy node's key, and closes at once.
150 ms later `SET key new` is acknowledged.

Right: the key stays new. --control begins with a GET of the frozen node's key, for which the write does not wait.
--watch, --keys and --function begin with those commands.
"""

import sys
import time

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, mib=48)
    # This slot has the functions.
    frozen = cluster.owner("16")
    owner = next(it for it in cluster.compute if it is not frozen)
    (key,), (far,) = cluster.keys_on(owner, 1), cluster.keys_on(frozen, 1)
    firsts = {"--watch": ("WATCH", far), "--keys": ("KEYS", "none"), "--function": ("FUNCTION", "LIST")}
    first = ("GET", far) if control else next((firsts[it] for it in sys.argv if it in firsts), ("DBSIZE",))
    other, client = Connection(owner.any_key), Connection(owner.any_key)
    expect(other.call("SET", key, "first"), "OK", "the first write")
    client.call("GET", far)
    frozen.freeze()
    client.send([first, ("SET", key, "old")])
    client.close()
    time.sleep(0.15)
    before = other.call("SET", key, "new", "GET")
    time.sleep(3)
    value = other.call("GET", key)
    return judge(value == b"new", f"the later write replaced {before}, and then the key was {value}")


main(case)
