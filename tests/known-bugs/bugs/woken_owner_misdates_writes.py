"""The only compute node is paused for 5 s as a virtual machine is, so that none of its clocks counts the pause. Just before it
wakes, a client sends a bad write. The archiver is paused meanwhile too. The keys are rewound to the middle of the pause.

Right: the bad write is undone, or that second is refused. --control pauses the node with its clocks running.
--restart restarts the node before the archiver goes on.
"""

import signal
import struct
import sys
import time

from harness.archives import Archived
from harness.checks import expect, judge
from harness.libraries import PROJECT
from harness.protocol import Connection
from harness.script import main

KEYS, PAUSE = [f"trip:{n}" for n in range(32)], 5


def case(lab, control):
    shim, skew = lab.folder / "stopped.so", lab.folder / "skew"
    lab.run("cc", "-shared", "-fPIC", "-o", str(shim), str(PROJECT / "crates/tenure/tests/audit/skewed_clock.c"))
    skew.write_bytes(bytes(24))
    cluster = Archived(lab, compute=0, mib=48)
    cluster.restart_memory_on(lab.machines(0, 0, 0))
    owner = cluster.add(env={"LD_PRELOAD": str(shim), "CLOCK_SKEW_FILE": str(skew), "CLOCKS_MAY_STOP": "1"})
    cluster.settle(30)
    with Connection(owner.listen) as client:
        expect(client.pipeline([("SET", key, "good") for key in KEYS]), ["OK"] * len(KEYS), "the good writes")
        archiver = cluster.archive()
        archiver.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        owner.freeze()
        stopped_at, second = time.monotonic_ns(), int(time.time()) + 3
        time.sleep(PAUSE)
        client.send([("SET", key, "bad") for key in KEYS])
        with skew.open("r+b") as file:
            file.write(struct.pack("qqq", 0, 0, 0 if control else time.monotonic_ns() - stopped_at))
        owner.signal(signal.SIGCONT)
        expect(client.read_some(len(KEYS)), ["OK"] * len(KEYS), "the bad writes")
    if "--restart" in sys.argv:
        owner.kill()
        owner.env = {}
        owner.start()
        cluster.settle(30)
    archiver.send_signal(signal.SIGCONT)
    cluster.await_cover(time.time())
    done = cluster.rewind(second)
    if "is in a gap" in done.stderr:
        return "that second was refused"
    expect(done.returncode, 0, f"the rewind, which said {done.stderr[-300:]}")
    kept = len(KEYS) - cluster.client().call("MGET", *KEYS).count(b"good")
    return judge(not kept, f"a rewind exited 0, and kept {kept} of {len(KEYS)} writes that were sent over 2 s later")


main(case)
