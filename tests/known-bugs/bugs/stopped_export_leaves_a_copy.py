"""An export is interrupted while it builds a large list. The application drains the list, and the export is run again.

Right: when that exits 0, Valkey has no key that the cluster lacks, unless it expires. --control interrupts nothing.
"""

import signal

from harness.checks import check, judge
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main
from harness.valkey import start_valkey


def case(lab, control):
    cluster, valkey = Cluster(lab, compute=1, mib=128, partitions=8), start_valkey(lab)
    source, destination = Connection(cluster.compute[0].address), Connection(valkey)
    for _ in range(40):
        source.call("RPUSH", "jobs", *["x" * 60] * 5000)
    words = ["export", "--to", text(valkey), "--cluster", text(cluster.compute[0].address)]
    first = cluster.background(*words)
    if not control:
        while not destination.call("DBSIZE") and first.poll() is None:
            pass
        first.send_signal(signal.SIGTERM)
    first.wait(60)
    check(control or not destination.call("EXISTS", "jobs"), "the export was interrupted too late")

    check(source.call("LTRIM", "jobs", -10, -1) == "OK", "the list is drained")
    lab.run(lab.binary, *words, "--overwrite")
    check(destination.call("LLEN", "jobs") == 10, "the list is copied")
    strays = [key for key in destination.call("KEYS", "*") if key != b"jobs" and destination.call("TTL", key) == -1]
    sizes = {key.decode(): destination.call("LLEN", key) for key in strays}
    return judge(not strays, f"after exit 0, these lists are only in Valkey, and never expire: {sizes}")


main(case)
