"""Import cuts a list of exactly 8,192 elements that grows between its LLEN and its WATCH, and exits 0.

Steps: 30 such lists in Valkey. LPUSH one element onto each, once the import has asked for its length.
Right: each copy is the list before or after. --control: the lists have 8,193. --follow: import with that flag.
"""

import signal
import sys

from harness.checks import Bug, check
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main
from harness.valkey import start_valkey


def case(lab, control):
    cluster, valkey = Cluster(lab, compute=1, mib=32, partitions=8), start_valkey(lab)
    ours, theirs, length = Connection(cluster.compute[0].any_key, 30), Connection(valkey), 8192 + control
    keys, flags = [f"q{n}" for n in range(30)], ["--follow"] * ("--follow" in sys.argv)
    theirs.pipeline([["RPUSH", key, *range(length)] for key in keys])
    monitor = Connection(valkey, 30)
    monitor.call("MONITOR")
    tool = cluster.background("import", *flags, "--from", text(valkey), "--cluster", text(cluster.compute[0].address))
    waiting = set(keys)
    while waiting:
        words = monitor.read().split('"')
        if words[1] == "LLEN" and words[3] in waiting:
            waiting.remove(words[3]), theirs.call("LPUSH", words[3], "new")
    if flags:
        check(any("Following" in line for line in tool.stdout), "it did not follow")
        tool.send_signal(signal.SIGUSR1)
    said = tool.communicate(timeout=90)[0]
    check(tool.returncode == 0, said)
    cut = sum(ours.call("LINDEX", key, -1) != b"%d" % (length - 1) for key in keys)
    if cut:
        raise Bug(f"{cut} of 30 lists lack their last element, which nobody touched")
    return "every list is whole"


main(case)
