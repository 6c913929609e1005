"""B642: a machine of three members comes back empty while another restarts, and no command can repair the pool.

Machines pause under writes first, so that logs lie on several members of each. Right: `repair` succeeds, and every key is back.
The control restarts no second machine.
"""

import signal
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

MEMBERS = 3


class Machines(Cluster):
    @property
    def pool(self):
        return ",".join(f"{host}:{port}-{port + MEMBERS - 1}" for host, port in (node.listen for node in self.memory))

    def start_memory(self, mib, listen, words=(), folder=None):
        return super().start_memory(mib, listen, ["--members", str(MEMBERS)])


def case(lab, control):
    cluster = Machines(lab, compute=0, memory=[1, 2, 3], mib=128, partitions=16, init_args=["--segment-size", "32KiB"])
    cluster.start_compute(1)
    owner, keys = cluster.compute[0], [f"key:{n}" for n in range(1800)]
    with Connection(owner.any_key, 20) as client:
        for turn, machine in enumerate(cluster.memory * 3):
            machine.freeze()
            replies = client.pipeline([("SET", key, key) for key in keys[turn::9]])
            machine.signal(signal.SIGCONT)
            judge(set(replies) == {"OK"}, f"writes got {set(replies)}")
            time.sleep(1)
    cluster.wait_safe()
    restarted, _, emptied = cluster.memory
    stopped = [owner, emptied] + [restarted] * (not control)
    for node in stopped:
        node.kill()
    emptied.replace_disk(None)
    for node in reversed(stopped):
        node.start()
    time.sleep(2)
    repair = cluster.attempt("repair")
    judge(repair.returncode == 0, f"repair said: {repair.stderr.splitlines()[-1:]}")
    with Connection(owner.any_key, 20) as client:
        judge(client.pipeline([("GET", key) for key in keys]) == [key.encode() for key in keys], "keys are missing")
    return "the pool was repaired, and has every key"


main(case)
