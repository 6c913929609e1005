"""An export that is paused for over a minute with a backlog copies all of it on waking, over the standby's own writes.

Steps: follow into Valkey, change 20,000 keys, and pause the export while it copies them. As the manual says, empty the
standby and start another export. Cut over, and write every key there. The first export wakes after 65 s.
Right: it fails, and undoes no write. --control: it has caught up when it is paused. --tenure: the standby is a cluster.
"""

import signal
import sys
import time

from harness.checks import Bug, check
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main
from harness.valkey import start_valkey

KEYS = 20_000


def case(lab, control):
    def start():
        return Cluster(lab, compute=1, mib=32, partitions=8)

    cluster = start()
    if "--tenure" in sys.argv:
        (node,) = start().compute
        seed, standby = node.address, node.any_key
    else:
        seed = standby = start_valkey(lab)
    ours, theirs = Connection(cluster.compute[0].any_key, 30), Connection(standby, 30)

    def follow():
        words = "export", "--follow", "--to", text(seed), "--cluster", text(cluster.compute[0].address)
        tool = cluster.background(*words)
        check(any("Following" in line for line in tool.stdout), "the export did not follow")
        return tool

    def write(to, value):
        check(to.call("MSET", *[w for n in range(KEYS) for w in (f"{{t}}{n}", value)]) == "OK", "MSET failed")

    first = follow()
    write(ours, "old")
    end = time.time() + 30
    while theirs.call("DBSIZE") < (KEYS if control else 1):
        check(time.time() < end, "nothing was copied")
    time.sleep(control)
    first.send_signal(signal.SIGSTOP)
    paused = time.time()
    time.sleep(1)
    copied = theirs.call("DBSIZE")
    check(control or copied < KEYS, "the pause came too late")
    theirs.call("FLUSHALL")
    second = follow()
    second.send_signal(signal.SIGUSR1)
    check("is a whole copy" in second.communicate(timeout=50)[0], "the cut-over failed")
    write(theirs, "new")
    time.sleep(paused + 65 - time.time())
    first.send_signal(signal.SIGCONT)
    said = first.communicate(timeout=90)[0].splitlines()[-1]
    undone = sum(it != b"new" for it in theirs.call("MGET", *[f"{{t}}{n}" for n in range(KEYS)]))
    seen = f"paused after {copied} keys; it undid {undone} of {KEYS} writes, and exited {first.returncode}: {said}"
    if undone:
        raise Bug(seen)
    return seen


main(case)
