"""One large `MSETEX` with events on gets its node deposed.

Right: nothing is taken over. --control: events are off.
"""

import time

from harness.checks import Bug, check
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=3)
    address = cluster.start_gateway().listen
    client, subscriber = Connection(address, 30), Connection(address)
    check(client.call("CONFIG", "SET", "notify-keyspace-events", "" if control else "Ex") == "OK", "CONFIG SET failed")
    subscriber.call("SUBSCRIBE", "__keyevent@0__:expired")
    words = [word for n in range(32_000) for word in ("{a}%d" % n, 1)]
    began = time.monotonic()
    reply = client.call("MSETEX", 32_000, *words, "EX", 1000)
    took = time.monotonic() - began
    time.sleep(0.5)
    subscriber.send([["PING"]])
    was_kept = subscriber.read_some(1)
    takeovers = sum(node.log.read_text().count("took over a partition") for node in cluster.compute)
    seen = (
        f"MSETEX gave {reply!r} after {took:.2f} s; {takeovers} partitions were taken over;"
        f" the subscriber was {'kept' if was_kept else 'disconnected'}"
    )
    if takeovers or not was_kept:
        raise Bug(seen)
    return seen


main(case)
