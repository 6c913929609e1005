"""Through a gateway, `GET k` is pipelined ahead of a script that increments `k` without declaring it. The answers are lost, and the owner dies.

Right: the read gives the value from before the script, or UNKNOWN.
--control declares the key.
"""

from harness.audit import start_gateway
from harness.checks import judge, wait_for
from harness.cluster import Cluster
from harness.network import free_address
from harness.protocol import Connection, in_doubt
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=1, partitions=16)
    client, proxy = Connection(start_gateway(cluster).address), lab.proxy(free_address())
    owner = cluster.add(proxy.target, proxy.address)
    cluster.settle()
    key = cluster.keys_on(owner, 1, "{%d}count")[0]
    client.call("SET", key, 0)
    proxy.replies.clear()
    client.send([("GET", key), ("EVAL", "return redis.call('incr', ARGV[1])", 1, key if control else f"{key}:other", key)])
    wait_for(lambda: cluster.ask(owner, "GET", key) == b"1", "the script runs")
    owner.kill()
    proxy.sever()
    read, written = client.read(), client.read()
    return judge(read == b"0" or in_doubt(read), f"the read gave {read}, and the script behind it {written}")


main(case)
