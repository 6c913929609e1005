"""Takes a backup of 3 million small keys in database 1, from a memory node whose link carries 100 Mbit.

The link stands for 12 million keys, which is a database's limit, at 400 Mbit.
Right: the backup exits 0. --control has the same keys in database 0.
"""

from harness.checks import check, judge, now, wait_for
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection, Error
from harness.script import main

KEYS, AT_ONCE = 3_000_000, 10_000


def case(lab, control):
    cluster = Cluster(lab, compute=0, memory=1, mib=512, partitions=64, init_args=["--copies", "1"])
    node = cluster.join(words=["--cache", "64MiB"])
    cluster.settle(40)
    client = Connection(node.address, 60)
    client.call("SELECT", 0 if control else 1)
    for first in range(0, KEYS, AT_ONCE):
        names = [b"{%03d}%04d" % (first // AT_ONCE, number) for number in range(AT_ONCE)]
        pairs = b"".join(b"$9\r\n%s\r\n$1\r\nv\r\n" % name for name in names)
        client.socket.sendall(b"*%d\r\n$4\r\nMSET\r\n" % (2 * AT_ONCE + 1) + pairs)
        check(client.read() == "OK", "the keys are written")
    memory = cluster.memory[0]
    memory.kill()
    memory.command += ["--bandwidth", "100Mbit"]
    memory.start()
    memory.wait_listening()
    cluster.settle(40)
    wait_for(lambda: not isinstance(cluster.ask(node, "GET", "key"), Error), "keys are served", 30)
    began = now()
    count = Connection(node.address, 60).call("DBSIZE")
    check(not isinstance(count, Error), count)
    took = now() - began

    done = lab.attempt(lab.binary, "backup", "keys", "--cluster", text(node.address), "--rate", "10GiB", seconds=200)
    seen = f"DBSIZE in database 0 takes {took:.1f} s, and the backup exits {done.returncode}: {done.stderr}"
    return judge(done.returncode == 0, seen)


main(case)
