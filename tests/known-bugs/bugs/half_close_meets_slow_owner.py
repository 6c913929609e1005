"""A client sends one SET to an any-key port and closes its sending half at once, as `nc -N` does. The channel to the
key's owner has been quiet, and the owner is paused for 0.12 s, which is too short for a takeover.

Right: the SET is applied. --control leaves out the half-close.
"""

import signal
import socket
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

ROUNDS = 8


def case(lab, control):
    cluster = Cluster(lab, compute=2)
    front, owner = cluster.compute
    replies = []
    for key in cluster.keys_on(owner, ROUNDS):
        with Connection(front.any_key) as connection:
            connection.call("SET", key, 0)
        time.sleep(0.3)
        owner.signal(signal.SIGSTOP)
        with Connection(front.any_key) as connection:
            connection.send([("SET", key, 1)])
            if not control:
                connection.socket.shutdown(socket.SHUT_WR)
            time.sleep(0.12)
            owner.signal(signal.SIGCONT)
            replies.append(connection.read())
    errors = [reply for reply in replies if reply != "OK"]
    return judge(not errors, f"{len(errors)} of {ROUNDS} writes were refused {set(errors) or ''}")


main(case)
