"""A script sends FLUSHALL for 100,000 keys and closes its sending half with it, as `echo FLUSHALL | nc -N` does. It then
waits for the reply. Nothing fails.

Right: OK, and no key is left, as with 0.3.0. --control: it ends with QUIT, and has no half-close.
"""

import socket

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

KEYS = 100_000


def case(lab, control):
    port = Cluster(lab).compute[0].any_key
    with Connection(port, 60) as other:
        for first in range(0, KEYS, 2000):
            other.pipeline([("SET", f"key:{n}", "v") for n in range(first, first + 2000)])
        with Connection(port, 60) as connection:
            connection.send([("FLUSHALL",), ("QUIT",)] if control else [("FLUSHALL",)])
            if not control:
                connection.socket.shutdown(socket.SHUT_WR)
            reply = connection.read()
        left = other.call("DBSIZE")
    return judge(reply == "OK" and left == 0, f"{left} of {KEYS} keys are left after: {reply}")


main(case)
