"""An any-key port gets pipelines of `GET k`, a script that increments `k` without declaring it, and `GET k`, until `k` is hot.

Right: each second read sees the script's write.
--control declares the key.
"""

from harness.checks import judge, now
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster, key, stale, rounds = Cluster(lab, compute=2, partitions=16), "{hot}count", 0, 0
    forwarder = next(node for node in cluster.compute if node is not cluster.owner(key))
    script = ("EVAL", "return redis.call('incr', ARGV[1])", 1, key if control else "{hot}other", key)
    connection, end = Connection(cluster.entrance(forwarder.any_key)), now() + 3
    while now() < end:
        replies = connection.pipeline([("GET", key), script, ("GET", key)] * 50)
        stale += sum(int(read or 0) < written for written, read in zip(replies[1::3], replies[2::3]))
        rounds += 50
    return judge(not stale, f"{stale} of {rounds} reads missed the write that was pipelined before them")


main(case)
