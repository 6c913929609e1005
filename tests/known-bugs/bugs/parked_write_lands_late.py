"""A write waits at a gateway for a long check of its user's rights. With --function, it is an FCALL that waits for the
libraries, whose node has frozen. Its client closes at once, as a cancelled or dying one does. 150 ms later, the key is
written at its owner.

Right: that acknowledged write stays. --control: the client waits for its reply instead.
"""

import sys
import time

from harness.checks import expect, judge, wait_for
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.protocol import Connection
from harness.script import main

LIBRARY = "#!lua name=l\nredis.register_function('put', function(keys) return redis.call('SET', keys[1], 'old') end)"


def case(lab, control):
    cluster, is_function = Cluster(lab, mib=48), "--function" in sys.argv
    catalog = cluster.owner("16")
    owner = next(it for it in cluster.compute if it is not catalog)
    (key,) = cluster.keys_on(owner, 1, "key:%d" + "." * 200)
    address, users, other = free_address(), lab.folder / "users.acl", Connection(owner.any_key)
    rules = " ".join(f"~*rule{n}*" for n in range(100))
    users.write_text(f"user default on nopass {rules} ~*key* &* +@all\n")
    cluster.node(["gateway", "--acl-file", str(users), "--cluster", text(owner.address)], address).start()
    wait_for(lambda: Connection(address).call("SET", key, "first") == "OK", "the gateway serves")
    expect(other.call("FUNCTION", "LOAD", LIBRARY), b"l", "FUNCTION LOAD")
    write = ("FCALL", "put", 1, key) if is_function else ("MSET", *[key, "old"] * 200)
    # Checks take turns, so these make the write's a long one.
    readers = [Connection(address, 30) for _ in range(0 if is_function else 60)]
    for reader in readers:
        reader.send([("EXISTS", *[key] * 400)])
    if is_function:
        catalog.freeze()
    with Connection(address, 30) as client:
        client.send([write])
        if control:
            client.read_some(1)
    time.sleep(0.15)
    before = other.call("SET", key, "new", "GET")
    for reader in readers:
        reader.read_some(1)
    time.sleep(3 if is_function else 0.5)
    value = other.call("GET", key)
    return judge(value == b"new", f"the later write replaced {before}, and then the key was {value}")


main(case)
