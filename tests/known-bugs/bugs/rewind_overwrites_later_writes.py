"""One compute node of three is frozen as a rewind begins. Its keys move, and a client writes them 3 s after the start.

Right: the writes stay. --control: no node is frozen.
"""

import subprocess
import time

from harness.archives import Archived, next_second
from harness.checks import expect, judge
from harness.network import text
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster = Archived(lab, compute=0, partitions=32)
    cluster.start_compute(3)
    cluster.settle()
    # The rewind asks the owner of slot 0 for the time.
    first = next(node for node in cluster.compute if node.address == cluster.slots()[0][2])
    other = next(node for node in cluster.compute if node is not first)
    keys, client = cluster.keys_on(other, 20, "trip:%d"), Connection(first.any_key, 30)
    client.pipeline([("SET", key, "good") for key in keys])
    cluster.archive()
    second = next_second()
    client.pipeline([("SET", key, "bad") for key in keys])
    cluster.await_cover(second)
    words = *cluster.rewinding(second)[:-1], text(first.listen)
    if not control:
        other.freeze()
    rewind = lab.spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    time.sleep(3)
    for key in keys:
        expect(client.call("SET", key, "new"), "OK", "a client's write")
    other.kill()
    rewind.communicate(timeout=70)
    lost = len(keys) - client.pipeline([("GET", key) for key in keys]).count(b"new")
    return judge(not lost, f"{lost} of {len(keys)} writes were replaced, and the rewind exited {rewind.returncode}")


main(case)
