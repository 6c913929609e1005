"""A standby loses two of its three disks, and the loss is accepted. That takes the key with its position.

Right: `tenure standby` copies every partition afresh, and still has its delay. --status loses two other disks, which leaves that key.
Right: `tenure status --standby` no longer says that it has every write. --control loses one disk.
"""

import json
import subprocess
import sys
import time

from harness.checks import expect, judge, wait_for
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main

KEYS = 2000


def case(lab, control):
    source, standby = Cluster(lab, compute=1, partitions=4), Cluster(lab, compute=1, partitions=16)
    url = str(lab.folder / "archive")

    def status():
        return json.loads(standby.attempt("status", "--standby", "--json").stdout or "{}").get("standby") or {}

    def follow(*words):
        words = "standby", "--from", url, "--cluster", text(standby.compute[0].listen), *words
        return lab.spawn(lab.binary, *words, stderr=subprocess.DEVNULL)

    def count():
        with Connection(standby.compute[0].any_key, 30) as reader:
            return len(reader.call("KEYS", "*"))

    with Connection(source.compute[0].any_key, 30) as client:
        expect(client.pipeline([("SET", f"trip:{n}", n) for n in range(KEYS)]), ["OK"] * KEYS, "the writes")
    lab.spawn(lab.binary, "archive", url, "--cluster", text(source.compute[0].listen), stderr=subprocess.DEVNULL)
    wait_for(lambda: (lab.folder / "archive/tenure-archive").exists(), "the archive is begun", 30)
    copier = follow("--delay", "1h")
    wait_for(lambda: status().get("until"), "the standby is whole", 60)
    copier.kill()
    standby.wait_safe()
    lost = [0] if control else [0, 1] if "--status" in sys.argv else [1, 2]
    for member in lost:
        standby.memory[member].kill()
    for member in lost:
        standby.memory[member].replace_disk(None)
        standby.memory[member].start()
        standby.memory[member].wait_listening()
    time.sleep(2)
    for member in [] if control else lost:
        standby.tool("accept-loss", "--member", str(member))
    standby.tool("repair")
    standby.settle(30)
    left = count()
    judge(left == KEYS or not status().get("until"), f"it has {left} of {KEYS} keys, and status says {status()}")
    copier = follow()
    wait_for(lambda: status().get("until") or copier.poll() is not None, "the standby is whole again", 60)
    held, delay = count(), status().get("delay_seconds")
    return judge(
        (held, delay) == (KEYS, 3600), f"the loss left {left} keys; it then had {held}, and a delay of {delay}"
    )


main(case)
