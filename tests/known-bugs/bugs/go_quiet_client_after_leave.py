"""Default go-redis cluster clients, each connected to a node, are quiet while it leaves. After it has exited, each sends one
request for a key that it had: a command, a pipeline, a transaction or a watch.

Right: "joins and leaves give these libraries no errors". --control: nobody leaves.

Valkey Cluster fails the watches in the same way. On both, whether a transaction fails depends on who has its key now:
python3 -m loads.on_valkey valkey-server go_quiet_client_after_leave
"""

import signal
import time

from harness.checks import Bug, wait_for
from harness.cluster import Cluster
from harness.libraries import Steps
from harness.network import text
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab)
    seed, leaver, _ = cluster.compute
    key = cluster.keys_on(leaver, 1)[0]
    clients = [
        (kind, Steps(lab, text(cluster.entrance(seed.address)), "cluster"))
        for kind in ("incr", "pipe", "tx", "watch")
        for _ in range(6)
    ]
    for kind, client in clients:
        assert client(kind, key, key).startswith("ok")
    if control:
        time.sleep(12)
    else:
        leaver.signal(signal.SIGTERM)
        print(f"the leaver stayed {wait_for(lambda: not leaver.running(), 'the leaver exits', 95):.1f} s")
    failed = {}
    for kind, client in clients:
        if (answer := client(kind, key, key)).startswith("error"):
            failed.setdefault(kind, []).append(answer[8:])
    if failed:
        raise Bug("; ".join(f"{kind}: {len(errors)} of 6 failed with {set(errors)}" for kind, errors in failed.items()))
    return "24 requests succeeded"


if __name__ == "__main__":
    main(case)
