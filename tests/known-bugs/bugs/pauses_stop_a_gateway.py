"""A gateway that is paused for 0.2 s in each 0.8 s serves next to nothing, if clients keep connecting.

One client asks for a key over and over. Others connect, send `PING` and close, about 1,000 times a second.
Right: the first gets no error, and waits under 2 s. --control: the others keep their connections.
"""

import signal
import time

from harness.checks import Crew, expect, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=48, partitions=16)
    gateway = cluster.start_gateway()
    client, outcomes = Connection(gateway.listen, 30), []
    expect(client.call("SET", "trip:1", "v"), "OK", "a write")

    def read():
        began = now()
        outcomes.append((client.call("GET", "trip:1"), now() - began))

    def visit():
        with Connection(gateway.listen) as visitor:
            visitor.call("PING")

    with Crew() as crew:
        for _ in range(3):
            kept = Connection(gateway.listen, 30)
            crew.repeat((lambda kept=kept: kept.call("PING")) if control else visit, 0.002)
        time.sleep(0.5)
        gateway.freeze()
        crew.repeat(read, 0.01)
        for _ in range(15):
            gateway.freeze()
            time.sleep(0.2)
            gateway.signal(signal.SIGCONT)
            time.sleep(0.6)
    errors, longest = [reply for reply, _ in outcomes if reply != b"v"], max(took for _, took in outcomes)
    seen = f"{len(outcomes) - len(errors)} reads were served, and the longest wait was {longest:.1f} s; {len(errors)} got {errors[-1:]}"
    return judge(not errors and longest < 2, seen)


main(case)
