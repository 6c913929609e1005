"""redis-py, with its defaults, reaches the any-key ports through a load balancer. It sends a pipeline of 1,000 `INCR`s,
and stalls for 5 s between two of the pieces that it writes. Its node, which is leaving, closes its ports meanwhile.

Right: the counter ends at 1,000, or the call fails. --control: it stalls for 1 s.
"""

import signal
import socket
import time

import redis

from harness.checks import judge, wait_for
from harness.cluster import Cluster
from harness.script import main

INCREMENTS = 1000
# A leaver keeps its any-key port open for 10 s.
NOTICE = 10


def listens(address):
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


def case(lab, control):
    cluster = Cluster(lab, compute=2)
    leaver, survivor = cluster.compute
    stalls = [1 if control else 5]

    class Stalling(redis.Connection):
        def _connect(self):
            self.port = cluster.entrance((leaver if listens(leaver.any_key) else survivor).any_key)[1]
            return super()._connect()

        def send_packed_command(self, command, check_health=True):
            if len(command) > 2 and stalls:
                super().send_packed_command(command[:1])
                wait_for(lambda: not listens(leaver.any_key), "the leaver closes its ports", 30)
                time.sleep(stalls.pop())
                command = command[1:]
            super().send_packed_command(command)

    client = redis.Redis(*cluster.entrance(leaver.any_key))
    client.connection_pool.connection_class = Stalling
    pipeline = client.pipeline(transaction=False)
    for _ in range(INCREMENTS):
        pipeline.incr("trips")
    leaver.signal(signal.SIGTERM)
    time.sleep(NOTICE - 0.5)
    count = pipeline.execute()[-1]
    return judge(count == INCREMENTS, f"{INCREMENTS} increments counted to {count}")


main(case)
