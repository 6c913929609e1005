"""go-redis has the manual's tuning, and a few idle connections. Packets to one node's port are lost for about 0.5 s, during `SET k 1`. The library
resends it and reports OK. `SET k 2` then gets OK too. Nobody else writes. Two seconds later, k is read.

Right: 2. --control loses no packets. Needs root, unshare, ip and nft; it runs in a network namespace of its own.
"""

import subprocess
import threading
import time

from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import Steps, go_driver
from harness.network import text
from harness.script import main, unshare


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def case(lab, control):
    subprocess.run("ip link set lo up".split(), check=True)
    cluster = Cluster(lab)
    wrong, valid = [], 0
    application = Steps(lab, text(cluster.entrance(cluster.compute[0].address)), "tuned")
    for key, seconds in enumerate([0.45, 0.5, 0.55] * 2):
        assert application("warm", key) == "ok 0"
        owner = cluster.owner(key)
        if not control:
            nft(
                f"table inet blip {{ chain c {{ type filter hook input priority 0; tcp dport {owner.listen[1]} drop; }}; }}"
            )
            threading.Timer(seconds, nft, ["delete table inet blip"]).start()
        answers = application("set", key, 1), application("set", key, 2), application("get", key)
        time.sleep(2)
        if answers == ("ok 0", "ok 0", "ok 2"):
            valid += 1
            if (final := application("get", key)) != "ok 2":
                wrong.append(f"{seconds} s: {final[3:]}")
    assert valid, "every round gave the application an error"
    if wrong:
        raise Bug(f"in {len(wrong)} of {valid} rounds with no error, k was 2 and went back: {wrong}")
    return f"k stayed 2 in {valid} rounds"


go_driver("steps")  # While there is a network to fetch from.
unshare("--net")
main(case)
