"""B357, for `import --follow`: one that is paused with a backlog, and replaced, wakes after the cut-over and undoes applications' writes.

Right: it fails, as an export does after a minute, and undoes nothing. --control: it has caught up when it is paused.
"""

import signal
import time

from harness.checks import check, judge, wait_for
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main
from harness.valkey import start_valkey

KEYS = [f"{{t}}{n}" for n in range(5000)]


def case(lab, control):
    cluster, source = Cluster(lab, compute=1, mib=32, partitions=8), start_valkey(lab)
    ours, theirs = Connection(cluster.compute[0].any_key, 30), Connection(source, 30)

    def follow():
        tool = cluster.background(
            "import", "--follow", "--from", text(source), "--cluster", text(cluster.compute[0].address)
        )
        check(any("Following" in line for line in tool.stdout), "the import did not follow")
        return tool

    def write(to, value):
        check(to.call("MSET", *[word for key in KEYS for word in (key, value)]) == "OK", "MSET failed")

    first = follow()
    if control:
        write(theirs, "old")
        wait_for(lambda: ours.call("DBSIZE") == len(KEYS), "it catches up")
    time.sleep(1)
    first.send_signal(signal.SIGSTOP)
    paused = time.time()
    if not control:
        write(theirs, "old")
    ours.call("FLUSHALL")
    second = follow()
    second.send_signal(signal.SIGUSR1)
    check("is a whole copy" in second.communicate(timeout=50)[0], "the cut-over failed")
    write(ours, "new")
    time.sleep(paused + 65 - time.time())
    first.send_signal(signal.SIGCONT)
    time.sleep(5)
    undone = sum(it != b"new" for it in ours.call("MGET", *KEYS))
    return judge(not undone, f"it undid {undone} of {len(KEYS)} writes; its exit status is {first.poll()}")


main(case)
