"""With keyspace events on, every memory node's journal stalls for 7 s under an `INCR`. It gets `UNKNOWN`, and lands.

Right: the subscriber hears of it, or is disconnected. --control stalls for 1 s.
"""

import time

from harness.checks import expect, judge
from harness.clients import Client
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    stalling = {"LD_PRELOAD": lab.shim("stall"), "STALL_DIR": str(lab.folder), "STALL_FROM": "0", "STALL_TO": "0"}

    class Stalling(Cluster):
        def node(self, words, listen):
            node = super().node(words, listen)
            node.env = stalling if words[0] == "memory" else {}
            return node

    cluster, stall = Stalling(lab, compute=1, mib=16, partitions=4), lab.folder / "journal-sync"
    writer, subscriber = (Connection(cluster.compute[0].any_key, 15) for _ in range(2))
    expect(writer.call("CONFIG", "SET", "notify-keyspace-events", "KA"), "OK", "the setting")
    subscriber.call("SUBSCRIBE", "__keyspace@0__:key")
    writer.call("SET", "key", 1)
    subscriber.read()
    stall.touch()
    writer.send([("INCR", "key")])
    time.sleep(1 if control else 7)
    stall.unlink()
    expect(Client(cluster).call("GETDEL", "key"), b"2", "the value")
    try:
        event = subscriber.read()[2]
    except ConnectionError:
        return "the subscriber was disconnected"
    return judge(event == b"incrby", f"its next event was {event}")


main(case)
