"""A bad deploy deletes sessions, and a slow rewind restores them. Meanwhile clients log out of some, with DEL.

Right: a key that a client has deleted during the rewind stays deleted, or the rewind names it and exits 1.
--control has the clients SET those keys just before they delete them.
"""

import time

from harness.checks import check, judge, wait_for
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=1, partitions=8)
    client, url = Connection(cluster.compute[0].address), str(lab.folder / "archive")
    words, keys = ["--cluster", text(cluster.compute[0].address)], [f"session:{number}" for number in range(4000)]
    client.pipeline([("SET", key, "logged in") for key in keys])
    cluster.background("archive", url, *words)
    time.sleep(4)
    second = int(time.time())
    time.sleep(1.1)
    client.pipeline([("DEL", key) for key in keys])

    slowly = ["--rate", "500KiB", "--jobs", "1"]
    rewind = cluster.background("rewind", "--from", url, "--to", str(second), "--match", "session:*", *slowly, *words)
    wait_for(lambda: client.call("DBSIZE"), "the rewind writes", 20)
    ended = keys[:100]
    for key in ended:
        client.pipeline([*[("SET", key, "logged out")] * control, ("DEL", key)])
    check(rewind.poll() is None, "the rewind ended too soon")
    output = rewind.communicate()[0]
    back = [key for key in ended if client.call("EXISTS", key) and f'"{key}"' not in output]
    return judge(not back, f"the rewind exited {rewind.returncode}, and {len(back)} of 100 deleted keys are back")


main(case)
