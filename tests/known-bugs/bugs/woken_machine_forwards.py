"""A node is paused for 2 s as a virtual machine is, so that none of its clocks counts the pause. A client sends it a `SET` for
another node's key, times out and hangs up. It sets the key again on its owner, and then to a newer value. The node wakes.

Right: the newer value stays. --control pauses the process with its clocks running.
"""

import signal
import struct
import time

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.libraries import PROJECT
from harness.protocol import Connection
from harness.script import main

ROUNDS, PAUSE = 6, 2


def case(lab, control):
    shim, skew = lab.folder / "clock.so", lab.folder / "skew"
    lab.run("cc", "-shared", "-fPIC", "-o", str(shim), str(PROJECT / "crates/tenure/tests/audit/skewed_clock.c"))
    skew.write_bytes(bytes(16))
    cluster = Cluster(lab, compute=1)
    owner = cluster.compute[0]
    front = cluster.add(env={"LD_PRELOAD": str(shim), "CLOCK_SKEW_FILE": str(skew), "CLOCKS_MAY_STOP": "1"})
    undone = 0
    for turn in range(1, ROUNDS + 1):
        time.sleep(1)
        cluster.settle()
        (key,) = cluster.keys_on(owner, 1)
        with Connection(front.any_key, timeout=PAUSE) as first:
            expect(first.call("SET", key, "first"), "OK", "a write before the pause")
            front.freeze()
            first.send([("SET", key, "old")])
            expect(first.read_some(1), [], "a paused node's reply")
        with Connection(owner.listen) as client:
            expect(client.pipeline([("SET", key, "old"), ("SET", key, "new")]), ["OK", "OK"], "the later writes")
            with skew.open("r+b") as file:
                file.write(struct.pack("qq", 0, 0 if control else turn * PAUSE))
            front.signal(signal.SIGCONT)
            time.sleep(0.2)
        with Connection(owner.any_key) as client:
            undone += client.call("GET", key) != b"new"
    return judge(not undone, f"an acknowledged SET was undone in {undone} of {ROUNDS} rounds")


main(case)
