"""Of three machines, one's clock falls a minute behind, and another's memory node is down. So the cluster's time is in doubt.
Meanwhile a key is written before and after some second.

Right: a rewind to that second gives the earlier value, or is refused. --control: no clock is wrong.
"""

import struct
import time
from pathlib import Path

from harness.archives import Archived, next_second
from harness.checks import expect, judge
from harness.clients import Client
from harness.script import main


def case(lab, control):
    cluster, machines = Archived(lab, compute=0, memory=[1, 2, 3], partitions=4), lab.machines(0, 0, 0)
    cluster.restart_memory_on(machines)
    cluster.add(env=machines[0])
    cluster.settle(30)
    cluster.archive()
    cluster.wait_safe()
    with Path(machines[1]["MACHINE"], "offset").open("r+b") as offset:
        offset.write(struct.pack("q", 0 if control else -60_000))
    time.sleep(2)
    cluster.memory[2].kill()
    time.sleep(3)
    client = Client(cluster)
    expect(client.call("SET", "trip:1", "good", resend=True), "OK", "a write")
    second = next_second()
    time.sleep(1)
    expect(client.call("SET", "trip:1", "bad", resend=True), "OK", "a write")
    time.sleep(2)
    cluster.memory[2].start()
    cluster.await_cover(time.time())
    done = cluster.rewind(second)
    value = client.call("GET", "trip:1")
    return judge(value == b"good" or "is in a gap" in done.stderr, f"the key is {value}, after: {done.stderr}")


main(case)
