"""Each sync takes 0.3 s, and a client writes a key just before a rewind comes to it.

Right: the write stays. --control: the rewind is paused while the client writes.
"""

import signal
import subprocess
import time

from harness.archives import Archived, next_second
from harness.checks import expect, judge, wait_for
from harness.script import main

KEYS = [f"trip:{n:05}" for n in range(200)]


def case(lab, control):
    cluster = Archived(lab, compute=0, partitions=1)
    stalling = {"LD_PRELOAD": lab.shim("stall"), "STALL_DIR": str(lab.folder), "STALL_FROM": "0", "STALL_TO": "0"}
    cluster.restart_memory_on([stalling] * 3)
    cluster.add()
    cluster.settle(30)
    client = cluster.client()
    client.pipeline([("SET", key, "good") for key in KEYS])
    cluster.archive()
    second = next_second()
    time.sleep(0.3)
    client.pipeline([("SET", key, "bad") for key in KEYS])
    cluster.await_cover(second)
    (lab.folder / "journal-sync").write_text("300")

    # At this rate its second batch comes a second after its first.
    rewind = lab.spawn(*cluster.rewinding(second, "--rate", "128KiB"), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    wait_for(lambda: client.call("GET", KEYS[0]) == b"good", "the first batch", 30)
    rewind.send_signal(signal.SIGSTOP if control else signal.SIGCONT)
    time.sleep(0.85)
    expect(client.call("SET", KEYS[-1], "new"), "OK", "the write")
    rewind.send_signal(signal.SIGCONT)
    rewind.communicate(timeout=60)
    value = client.call("GET", KEYS[-1])
    return judge(value == b"new", f"the rewind exited {rewind.returncode}, and the key is {value}")


main(case)
