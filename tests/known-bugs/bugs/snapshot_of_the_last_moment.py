"""Every process dies just after some writes. One memory node stays down, and its partner comes back without those writes.

The snapshot is a copy of the directory, or with --in-place is written over the same files, as a device's snapshot would be.
The third node is paused first, so that it hears of nothing later. The standing order's time passes, and the first node returns.
Right: no key has its old value. --control: the partner keeps its own disk.
"""

import shutil
import sys
import time

from harness.checks import check, judge
from harness.clients import Client, ask_all
from harness.cluster import Cluster
from harness.node import kill_together
from harness.script import main

KEYS = [f"key:{n}" for n in range(100)]


def case(lab, control):
    cluster = Cluster(lab, compute=1, memory=[1, 2, 3], mib=16, partitions=4)
    old, absent, third = cluster.memory
    cluster.tool("repair", "--after", "3s")
    Client(cluster).load(dict.fromkeys(KEYS, b"old"))
    cluster.wait_safe()
    time.sleep(2)
    third.freeze()
    snapshot = old.copy_disk()
    Client(cluster).load(dict.fromkeys(KEYS, b"new"))
    kill_together([*cluster.compute, *cluster.memory])
    if not control and "--in-place" in sys.argv:
        shutil.copytree(snapshot, old.disk, dirs_exist_ok=True)
    elif not control:
        old.replace_disk(snapshot)
    old.start(), third.start(), cluster.add()
    time.sleep(15)
    absent.start()
    replies = list(ask_all(cluster, {key: ("GET", key) for key in KEYS}, 60).values())
    stale = replies.count(b"old")
    check(stale + replies.count(b"new") == len(KEYS), "some keys could not be read")
    return judge(not stale, f"{stale} of {len(KEYS)} acknowledged overwrites are gone")


main(case)
