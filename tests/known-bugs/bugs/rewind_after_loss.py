"""Of six memory nodes, two lose their disks. Partitions that have no seat there go on, and clients write them.
The operator accepts the loss, and rewinds to the archive's last second.

Right: the lost keys come back, and the later writes stay. --control: nobody writes after the disks are lost.
--deletes: once the loss is accepted, clients delete the keys that they wrote. Right: those stay deleted.
"""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor

from harness.archives import Archived
from harness.checks import check, expect, judge, wait_for
from harness.node import kill_together
from harness.protocol import Connection
from harness.script import main

KEYS = [f"trip:{n}" for n in range(400)]


def case(lab, control):
    cluster = Archived(lab, memory=6, partitions=16, mib=32)
    expect(set(cluster.client().pipeline([("SET", key, "old") for key in KEYS])), {"OK"}, "the first writes")
    archiver, lost = cluster.archive(), cluster.memory[:2]
    kill_together(lost)

    def write(key):
        with contextlib.suppress(OSError), Connection(cluster.compute[0].listen, 0.5) as connection:
            return connection.call("SET", key, "new") == "OK"

    with ThreadPoolExecutor(50) as threads:
        control or wait_for(lambda: any(list(threads.map(write, KEYS))), "some partition is served", 30)
    for node in lost:
        node.replace_disk(None)
        node.start()
        node.wait_listening()
    cluster.tool("accept-loss", "--member", "0", "--member", "1")
    cluster.tool("repair")
    cluster.settle(30)
    wait_for(lambda: archiver.poll() is not None, "the archiver exits", 30)
    before = cluster.client().pipeline([("GET", key) for key in KEYS])
    check(None in before, "nothing was lost")
    deleted = [key for key, value in zip(KEYS, before, strict=True) if value == b"new" and "--deletes" in sys.argv]
    cluster.client().pipeline([("DEL", key) for key in deleted])
    done = cluster.rewind(cluster.covered()[-1][1])
    if deleted:
        back = sum(cluster.client().pipeline([("EXISTS", key) for key in deleted]))
        return judge(
            not back, f"{back} of {len(deleted)} deleted keys are back, and the rewind exited {done.returncode}"
        )
    after = cluster.client().pipeline([("GET", key) for key in KEYS])
    undone = sum(old == b"new" != new for old, new in zip(before, after, strict=True))
    seen = (
        f"{after.count(None)} of {before.count(None)} lost keys are missing, and {undone} later writes were taken back"
    )
    return judge(None not in after and not undone, f"{seen}; the rewind exited {done.returncode}")


main(case)
