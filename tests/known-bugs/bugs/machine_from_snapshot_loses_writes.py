"""B1120: one machine of two comes back from a snapshot, and writes that the other has are lost with no error.

Each machine runs two memory nodes. One node of the second is being restarted when the first is lost. The operator starts the first's
nodes on the newest copies of their directories, as docs/operations.md allows, and runs `accept-loss` and `repair`.
Right: every acknowledged write is there, since each was on both machines. In the control the nodes start empty.
With --late, no compute node starts until the tools have run.
"""

import sys
import time

from harness.checks import judge
from harness.clients import Client, named_values
from harness.cluster import Cluster
from harness.node import kill_together
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=1, memory=[1, 2, 1, 2], mib=32, partitions=8)
    owner, lost, client = cluster.compute[0], cluster.memory[::2], Client(cluster)
    client.load(named_values("early", 200))
    snapshots = [node.copy_disk() for node in lost]
    time.sleep(1)
    cluster.wait_safe()
    cluster.memory[1].kill()
    values = named_values("late", 400)
    client.load(values)
    kill_together([owner, *lost])
    for node, snapshot in zip(lost, snapshots):
        node.replace_disk(None if control else snapshot)
    for node in cluster.memory[:3]:
        node.start()
        node.wait_listening()
    if "--late" not in sys.argv:
        owner.start()
        time.sleep(2)
    for words in (["accept-loss", "--member", "0"], ["accept-loss", "--member", "2"]):
        done = cluster.attempt(*words, "--log", "off")
        print(*words, "exited", done.returncode, (done.stdout + done.stderr).strip()[-200:])
    if not owner.running():
        owner.start()
    cluster.tool("repair")
    checked = cluster.attempt("check").returncode
    replies = Client(cluster).many([("GET", key) for key in values])
    absent = sum(reply != value for reply, value in zip(replies, values.values()))
    return judge(not absent, f"{absent} of {len(values)} acknowledged writes are gone, and check exited {checked}")


main(case)
