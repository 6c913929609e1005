"""redis-py 4.6.0, with its defaults and one thread, increments a key of the lister, which is alone. Five nodes join, and
the lister redirects an `INCR` of each key that they took. Four of them leave, so some keys must return to level the fleet.
While the leavers still answer, the program increments one of those, and calls `scan_iter()`. It needs pip, to fetch that version.
--alone: one node joins, and leaves. --paused: so, and the program is paused for 0.5 s during its last `INCR`.

Right: the scan lists all 100 keys, or fails. --control leaves out each `INCR` between the join and the leave.
"""

import signal
import subprocess
import sys
import threading

from bugs.scan_after_redirect import KEYS, fill, steps
from harness.checks import judge, wait_for
from harness.cluster import Cluster
from harness.libraries import TARGET
from harness.protocol import owner_in
from harness.script import main

LIBRARY = TARGET / "redis-py-4.6.0"
# redis-py fetches a map at every fifth redirect, which would hide the bug if that were the one to the node itself.
REDIRECTS_A_MAP = 5
PROGRAM = """
import json, sys
sys.path.insert(0, sys.argv[1])
from redis import RedisCluster
client = RedisCluster(sys.argv[2], int(sys.argv[3]))
lister = client.get_node(sys.argv[2], int(sys.argv[3]))
for line in sys.stdin:
    key, _, by_lister = line.strip().partition(" ")
    try:
        if key:
            answer = client.execute_command("INCRBY", key, 1, target_nodes=lister if by_lister else None)
        else:
            answer = len(set(client.scan_iter("fixed*", 1000)))
    except Exception as error:
        answer = repr(error)
    print(json.dumps(answer), flush=True)
"""


def lose_and_regain_a_key(cluster, step, is_alone, control):
    """The planner avoids giving a node the slots that it has redirected (M6). So the lister redirects all that it loses."""
    (lister,) = cluster.compute
    keys = cluster.keys_on(lister, 300)
    step(keys[0])
    joiners = [cluster.add() for _ in range(1 if is_alone else 5)]
    cluster.settle()

    def kept():
        slots = cluster.slots(lister)
        return {key for key in keys if owner_in(slots, key) == lister.address}

    wait_for(lambda: is_alone or 0 < len(kept()) < len(keys) / 3, "the lister has given up its surplus", 30)
    cluster.settle()
    taken = sorted(set(keys) - kept())
    del taken[: len(taken) % REDIRECTS_A_MAP]
    for key in [] if control else taken:
        step(f"{key} by the lister")
    for leaver in joiners[:4]:
        leaver.signal(signal.SIGTERM)
        cluster.compute.remove(leaver)
    cluster.settle()
    wait_for(lambda: kept().intersection(taken), "a key has returned to the lister", 30)
    return min(kept().intersection(taken))


def case(lab, control):
    if not LIBRARY.exists():
        subprocess.run([sys.executable, "-m", "pip", "install", "-q", "--target", LIBRARY, "redis==4.6.0"], check=True)
    pauses = "--paused" in sys.argv
    cluster = Cluster(lab, compute=1)
    command = sys.executable, "-c", PROGRAM, str(LIBRARY), *map(str, fill(cluster).address)
    step = steps(program := lab.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    key = lose_and_regain_a_key(cluster, step, pauses or "--alone" in sys.argv, control)
    if pauses:
        threading.Timer(0.05, program.send_signal, [signal.SIGSTOP]).start()
        threading.Timer(0.55, program.send_signal, [signal.SIGCONT]).start()
    step(key)
    scans = [step() for _ in range(3)]
    return judge(all(isinstance(scan, str) or scan == KEYS for scan in scans), f"scans of {KEYS} keys gave {scans}")


main(case)
