"""Twenty clients each send an owner one script that holds 4 MB and runs for 0.4 s, so they take turns. Nothing fails.
Another client sends the same script through a second node's any-key port.

Right outcome: it gets its result, or a refusal. It is not told that the owner failed.
--control sends that script straight to the owner.
"""

import time

from harness.checks import check, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, in_doubt
from harness.script import main

SCRIPT = "local s = string.rep('x', 4e6) for i = 1, ARGV[1] do end return redis.call('INCR', KEYS[1])"


def case(lab, control):
    cluster = Cluster(lab, compute=2)
    owner, front = cluster.compute
    last, *keys = cluster.keys_on(owner, 21)
    began = now()
    check(cluster.ask(owner, "EVAL", SCRIPT, 1, keys[0], 10**7) == 1, "the script runs alone")
    loops = int(0.4 * 10**7 / (now() - began))
    connections = [Connection(owner.listen, 60) for _ in keys]
    for connection, key in zip(connections, keys, strict=True):
        connection.send([("EVAL", SCRIPT, 1, key, loops)])
    time.sleep(0.3)
    began = now()
    reply = Connection((owner if control else front).any_key, 60).call("EVAL", SCRIPT, 1, last, loops)
    took = now() - began
    good = sum(isinstance(connection.read(), int) for connection in connections)
    return judge(not in_doubt(reply), f"after {took:.1f} s it got {reply!r}; {good} of the 20 others got results")


main(case)
