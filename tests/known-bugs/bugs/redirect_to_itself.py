"""redis-py 4.6.0, with its defaults and one thread, increments a key of the lister. A node joins and takes the key, and
leaves again, with one `INCR` after each. Then the program calls `scan_iter()`. It needs pip, to fetch that version.
--alone: the fleet has one node before and after. --paused: so, and the program is paused for 0.5 s during its last `INCR`.

Right: the scan lists all 100 keys, or fails. --control leaves out the `INCR` between the join and the leave.
"""

import signal
import subprocess
import sys
import threading
import time

from bugs.scan_after_redirect import KEYS, fill, join, steps
from harness.checks import Failure, judge, wait_for
from harness.cluster import Cluster
from harness.libraries import TARGET
from harness.protocol import owner_in
from harness.script import main

LIBRARY = TARGET / "redis-py-4.6.0"
PROGRAM = """
import json, sys
sys.path.insert(0, sys.argv[1])
from redis import RedisCluster
client = RedisCluster(sys.argv[2], int(sys.argv[3]))
for key in map(str.strip, sys.stdin):
    try:
        answer = client.incr(key) if key else len(set(client.scan_iter("fixed*", 1000)))
    except Exception as error:
        answer = repr(error)
    print(json.dumps(answer), flush=True)
"""


def lose_and_regain_a_key(lab, cluster, control):
    """A leaver's slots may go to any node. So this starts over, with a new program, until the key returns to the lister."""
    for _ in range(20):
        keys = cluster.keys_on(lister := fill(cluster), 300)
        command = sys.executable, "-c", PROGRAM, str(LIBRARY), *map(str, lister.address)
        step = steps(program := lab.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        step(keys[0])
        joiner, taken = join(cluster, keys)
        if taken and not control:
            step(taken[0])
        joiner.signal(signal.SIGTERM)
        time.sleep(2)
        wait_for(lambda node=joiner: not node.running(), "the leaver has gone", 30)
        cluster.compute.remove(joiner)
        if taken and owner_in(cluster.slots(lister), taken[0]) == lister.address:
            return program, step, taken[0]
        program.kill()
        cluster.settle()
    raise Failure("the key always went to another node")


def case(lab, control):
    if not LIBRARY.exists():
        subprocess.run([sys.executable, "-m", "pip", "install", "-q", "--target", LIBRARY, "redis==4.6.0"], check=True)
    pauses = "--paused" in sys.argv
    cluster = Cluster(lab, compute=1) if pauses or "--alone" in sys.argv else Cluster(lab)
    program, step, key = lose_and_regain_a_key(lab, cluster, control)
    if pauses:
        threading.Timer(0.05, program.send_signal, [signal.SIGSTOP]).start()
        threading.Timer(0.55, program.send_signal, [signal.SIGCONT]).start()
    step(key)
    scans = [step() for _ in range(3)]
    return judge(all(isinstance(scan, str) or scan == KEYS for scan in scans), f"scans of {KEYS} keys gave {scans}")


main(case)
