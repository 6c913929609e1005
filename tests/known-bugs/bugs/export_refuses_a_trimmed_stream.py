"""Exports to Valkey a stream whose pending entries have been trimmed, and that counts only its present entries as added.

An import from Redis 6 leaves a stream so. With REDIS_6 set to such a server's program it is made that way, and otherwise
by XSETID. Right: the export exits 0, with the pending entries. --control acknowledges them before the trim.
"""

import os
import subprocess

from harness.checks import check, judge, wait_for
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.protocol import Connection
from harness.script import main
from harness.valkey import start_valkey


def case(lab, control):
    cluster, valkey = Cluster(lab, compute=1, partitions=8), start_valkey(lab)
    tenure = origin = cluster.compute[0].address
    if redis_6 := os.environ.get("REDIS_6"):
        origin = free_address()
        words = ["--bind", origin[0], "--port", str(origin[1]), "--save", "", "--dir", str(lab.folder)]
        lab.spawn(redis_6, *words, stdout=subprocess.DEVNULL)
        wait_for(lambda: Connection(origin).call("PING"), "Redis starts")
    client = Connection(origin)
    client.call("XGROUP", "CREATE", "rides", "billing", "0", "MKSTREAM")
    client.call("XADD", "rides", "1-0", "fare", 1)
    client.call("XREADGROUP", "GROUP", "billing", "crashed", "STREAMS", "rides", ">")
    if control:
        client.call("XACK", "rides", "billing", "1-0")
    client.pipeline([("XADD", "rides", "MAXLEN", 10, f"{n}-0", "fare", n) for n in range(2, 21)])
    if redis_6:
        lab.run(lab.binary, "import", "--from", text(origin), "--cluster", text(tenure))
    else:
        check(client.call("XSETID", "rides", "20-0", "ENTRIESADDED", 10) == "OK", "the count is set")

    done = lab.attempt(lab.binary, "export", "--to", text(valkey), "--cluster", text(tenure))
    judge(done.returncode == 0, done.stderr)
    wanted, copied = [Connection(it).call("XPENDING", "rides", "billing") for it in (tenure, valkey)]
    return judge(copied == wanted, f"Valkey has {copied[0]} of {wanted[0]} pending entries")


main(case)
