"""One connection gets at most 192 reads a round trip, and falls ever further behind while its node is idle.

One compute node reaches its pool in 100 ms. One connection sends it 3,000 GETs a second of 100-byte values for 12 s, on time
whatever comes back.

Right: no read waits over 2 s. With --control, four connections share the same reads.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import expect, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

KEYS, TICKS, EACH_TICK = 1000, 600, 60


def value(n):
    return b"%0100d" % (n % KEYS)


def case(lab, control):
    cluster = Cluster(lab, compute=0, partitions=16, memory_args=["--delay", "100ms", "--allow-volatile"])
    node = cluster.add()
    cluster.settle(40)
    with Connection(node.listen, 30) as loader:
        expect(loader.pipeline([("SET", f"key:{n}", value(n)) for n in range(KEYS)]), ["OK"] * KEYS, "the writes")
    connections, waits = [Connection(node.listen, 30) for _ in range(4 if control else 1)], []
    start, share = now() + 0.2, EACH_TICK // len(connections)

    def send(connection):
        for tick in range(TICKS):
            time.sleep(max(0, start + tick / 50 - now()))
            connection.send([("GET", f"key:{n % KEYS}") for n in range(tick * share, (tick + 1) * share)])

    def receive(connection):
        for n in range(TICKS * share):
            judge(connection.read() == value(n), "a wrong answer")
            waits.append(now() - start - n // share / 50)

    def ticks_used():
        with open(f"/proc/{node.process.pid}/stat") as file:
            return sum(map(int, file.read().split()[13:15]))

    before = ticks_used()
    with ThreadPoolExecutor(8) as pool:
        for task in [pool.submit(step, it) for it in connections for step in (send, receive)]:
            task.result()
    took = now() - start
    return judge(
        max(waits) < 2,
        f"{len(waits) / took:.0f} reads a second were answered, and the longest waited {max(waits):.1f} s. "
        f"The node used {(ticks_used() - before) / took:.0f}% of a core.",
    )


main(case)
