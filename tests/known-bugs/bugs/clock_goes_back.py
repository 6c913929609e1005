"""One machine runs the whole cluster. Its clock is an hour ahead for 3 s, and is then set right. Keys are written.

Right: a rewind to a later second keeps those keys, or is refused. One to before the step works. --control: no step.
"""

import struct
import time
from pathlib import Path

from harness.archives import Archived, next_second
from harness.checks import expect, judge
from harness.script import main

KEYS = [f"trip:{n}" for n in range(100)]


def case(lab, control):
    cluster, [machine] = Archived(lab, compute=0), lab.machines(0)
    cluster.restart_memory_on([machine] * 3)
    cluster.add(env=machine)
    cluster.settle(30)
    cluster.archive(env=machine)
    earlier = cluster.covered()[0][0]
    for offset_ms in (0 if control else 3_600_000, 0):
        with Path(machine["MACHINE"], "offset").open("r+b") as offset:
            offset.write(struct.pack("q", offset_ms))
        time.sleep(3)
    client = cluster.client()
    expect(set(client.pipeline([("SET", key, "good") for key in KEYS])), {"OK"}, "the writes")
    second = next_second()
    time.sleep(2)
    done = cluster.rewind(second)
    gone = client.pipeline([("GET", key) for key in KEYS]).count(None)
    judge(not gone, f"the rewind exited {done.returncode}, and {gone} keys from before its second are gone")
    done = cluster.rewind(earlier)
    return judge(client.call("DBSIZE") == 0, f"a rewind to before the step said: {done.stderr}")


main(case)
