"""Imports, from a source that has no PEXPIRETIME, leases beside sorted sets of 200,000 members. No client writes.

Right: each lease keeps its deadline, within 250 ms. --control leaves the sorted sets out.
The source is the program in REDIS_6 if that is set, and otherwise a Valkey without that command.
"""

import os
import subprocess
import time

from harness.checks import check, judge, wait_for
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.protocol import Connection
from harness.script import main

CITIES, LEASES = 6, 600


def case(lab, control):
    cluster, address = Cluster(lab, compute=1, mib=256, partitions=8), free_address()
    redis_6 = os.environ.get("REDIS_6")
    server = [redis_6] if redis_6 else ["valkey-server", "--rename-command", "PEXPIRETIME", ""]
    words = ["--bind", address[0], "--port", str(address[1]), "--save", "", "--dir", str(lab.folder)]
    lab.spawn(*server, *words, stdout=subprocess.DEVNULL)
    wait_for(lambda: Connection(address).call("PING"), "the source starts")
    source, destination = Connection(address), Connection(cluster.compute[0].address)
    for batch in range(0 if control else 240):
        members = [word for n in range(5000) for word in (n, f"driver:{batch}:{n}")]
        source.call("ZADD", f"{{city{batch % CITIES}}}drivers", *members)
    deadlines = {f"{{city{n % CITIES}}}lease:{n}": int(time.time() * 1000) + 600_000 for n in range(LEASES)}
    for key, deadline in deadlines.items():
        source.pipeline([("SET", key, "held"), ("PEXPIREAT", key, deadline)])

    lab.run(lab.binary, "import", "--from", text(address), "--cluster", text(cluster.compute[0].address))
    copied = {key: destination.call("PEXPIRETIME", key) for key in deadlines}
    check(min(copied.values()) > 0, "the leases are imported")
    late = [deadline - deadlines[key] for key, deadline in copied.items()]
    return judge(max(late) < 250, f"{sum(ms >= 250 for ms in late)} leases last too long, by up to {max(late)} ms")


main(case)
