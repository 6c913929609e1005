"""After one `UNKNOWN`, a gateway refuses that connection's `MGET` and `DEL` of keys that are served, until the outage ends.

One memory node of a pool of one copy is frozen, and a write of one of its keys gets `UNKNOWN`. The same connection then
names two keys of other memory nodes, in different slots.
Right: that is served, as on any other connection. --control: a read meets the outage, in place of the write.
"""

import contextlib
import time

from harness.checks import check, expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error, in_doubt, slot_of
from harness.script import main

PARTITIONS = 8


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=48, partitions=PARTITIONS, init_args=["--copies", "1"])
    gateway = cluster.start_gateway()
    keys = {slot_of(f"trip:{n}") * PARTITIONS // 16384: f"trip:{n}" for n in range(200)}.values()
    clients = {key: Connection(gateway.listen, 10) for key in keys}
    for key, client in clients.items():
        expect(client.call("SET", key, "v"), "OK", "a write")
    cluster.memory[2].freeze()
    for key, client in clients.items():
        client.send([["GET", key] if control else ["SET", key, "v"]])
    replies = {key: client.read() for key, client in clients.items()}
    struck = [key for key, reply in replies.items() if (isinstance(reply, Error) if control else in_doubt(reply))]
    sound = [key for key, reply in replies.items() if not isinstance(reply, Error)][:2]
    check(struck and len(sound) == 2, f"the outage did not strike just some keys: {replies}")
    time.sleep(6)
    with contextlib.closing(Connection(gateway.listen)) as other:
        expect(other.call("MGET", *sound), [b"v", b"v"], "the same read on a new connection")
    client = clients[struck[0]]
    expect([client.call("GET", key) for key in sound], [b"v", b"v"], "each key alone")
    seen = [client.call(name, *sound) for name in ("MGET", "EXISTS", "DEL")]
    return judge(seen == [[b"v", b"v"], 2, 2], f"6 s after {replies[struck[0]]!r:.60}, keys that are served gave {seen}")


main(case)
