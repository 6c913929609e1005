"""Two runs of `export --overwrite` to one Valkey overlap: the first is paused, and wakes after the second has ended.

Right: if both exit 0, Valkey has the whole list. --control lets the first run end before the second begins.
With --together nothing is paused, and both runs start at once.
"""

import signal
import sys

from harness.checks import check, judge, wait_for
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main
from harness.valkey import start_valkey


def case(lab, control):
    cluster, valkey = Cluster(lab, compute=1, mib=128, partitions=8), start_valkey(lab)
    source, destination = Connection(cluster.compute[0].address), Connection(valkey)
    jobs = [b"%07d" % number + b"." * 50 for number in range(200_000)]
    for start in range(0, len(jobs), 5000):
        check(source.call("RPUSH", "jobs", *jobs[start : start + 5000]) == start + 5000, "the list is written")
    words = ["export", "--overwrite", "--to", text(valkey), "--cluster", text(cluster.compute[0].address)]

    first = cluster.background(*words)
    if control:
        first.wait()
    elif "--together" not in sys.argv:
        while not destination.call("DBSIZE") and first.poll() is None:
            pass
        first.send_signal(signal.SIGSTOP)
        check(not destination.call("EXISTS", "jobs"), "the first export was paused too late")
    second = cluster.background(*words)
    wait_for(lambda: second.poll() is not None, "the second export ends", 60)
    first.send_signal(signal.SIGCONT)
    statuses = [first.wait(60), second.wait()]

    copy = destination.call("LRANGE", "jobs", 0, -1)
    lacking = len(set(jobs) - set(copy))
    seen = f"the exports exited {statuses}, and the list has {len(copy)} of {len(jobs)} elements, lacking {lacking}"
    check(0 in statuses, seen)
    return judge(copy == jobs, seen)


main(case)
