"""A hot key with a large value makes a gateway close its prompt clients.

Right: none is closed. --control: they read 50 keys.
"""

import selectors
import socket

from harness.checks import Bug, check, now
from harness.cluster import Cluster
from harness.protocol import Connection, encode
from harness.script import main

SIZE, CLIENTS = 200_000, 5000


def case(lab, control):
    cluster = Cluster(lab, 3, mib=128)
    door, keys = cluster.start_gateway().listen, cluster.keys_on(cluster.compute[0], 50 if control else 1)
    with Connection(door) as link:
        check({link.call("SET", key, b"x" * SIZE) for key in keys} == {"OK"}, "the keys are written")
    ready, whole, buffer = selectors.DefaultSelector(), len(b"$%d\r\n\r\n" % SIZE) + SIZE, bytearray(1 << 20)
    for n in range(CLIENTS):
        ready.register(
            socket.create_connection(door), selectors.EVENT_READ, [encode([("GET", keys[n % len(keys)])]), 0, now()]
        )
    for it in ready.get_map().values():
        it.fileobj.sendall(it.data[0])
    end, answered, closed, longest = now() + 10, 0, 0, 0.0
    while now() < end and ready.get_map():
        for it, _ in ready.select(0.1):
            try:
                count = it.fileobj.recv_into(buffer)
                check(it.data[1] or not count or buffer[0] == ord("$"), f"a reply was {bytes(buffer[:80])}")
                it.data[1] += count
                if it.data[1] == whole:
                    answered, longest, it.data[1:] = answered + 1, max(longest, now() - it.data[2]), [0, now()]
                    it.fileobj.sendall(it.data[0])
            except OSError:
                count = 0
            if not count:
                closed += 1
                ready.unregister(it.fileobj)
    seen = (
        f"{answered} reads were answered, in up to {longest:.1f} s, and {closed} of {CLIENTS} connections were closed"
    )
    if closed:
        raise Bug(seen)
    return seen


main(case)
