"""Imports a stream of 20 MB.

Right: no reply of the source is over 2 MB, since it serves nobody else meanwhile. --control imports a list.
"""

from harness.checks import judge
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main
from harness.valkey import start_valkey


def case(lab, control):
    cluster, valkey = Cluster(lab, compute=1, mib=128), start_valkey(lab)
    source, add = Connection(valkey), ("RPUSH", "long") if control else ("XADD", "long", "*", "field")
    for _ in range(20):
        source.pipeline([(*add, "x" * 1000)] * 1000)
    source.call("CONFIG", "SET", "commandlog-reply-larger-than", 2_000_000)
    lab.run(lab.binary, "import", "--from", text(valkey), "--cluster", text(cluster.compute[0].address))
    long = source.call("COMMANDLOG", "LEN", "large-reply")
    return judge(long == 0, f"{long} replies were over 2 MB")


main(case)
