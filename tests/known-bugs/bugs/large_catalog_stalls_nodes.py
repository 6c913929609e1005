"""With 128 large libraries, each change stalls every node.

Right: a `PING` waits under 50 ms. --control: there are eight.
"""

import select
import statistics
import time

from harness.checks import Bug, check
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main


def library(n, turn=0):
    functions = (
        f"redis.register_function('f{n}_{m}',function(k) return redis.call('INCR',k[1]) end)\n" for m in range(700)
    )
    return f"#!lua name=l{n}\n-- {turn}\n" + "".join(functions)


def case(lab, control):
    cluster = Cluster(lab, compute=2, mib=64)
    loader, waits = Connection(cluster.start_gateway().listen, 60), []

    def takeovers():
        return sum(node.log.read_text().count("cause=Silent") for node in cluster.compute)

    replies = loader.pipeline([["FUNCTION", "LOAD", library(n)] for n in range(8 if control else 128)])
    check(not any(isinstance(it, Error) for it in replies) and not takeovers(), "the libraries did not load cleanly")
    for turn in range(1, 16):
        loader.call("FUNCTION", "LOAD", "REPLACE", library(0, turn))
        for node in cluster.compute:
            caller, bystander = Connection(node.any_key), Connection(node.any_key)
            caller.send([["FCALL", "f1_1", 1, "k"]])
            waits.append(0)
            while not select.select([caller.socket], [], [], 0.001)[0]:
                sent = time.time()
                bystander.send([["PING"]])
                bystander.read_some(1)
                waits[-1] = max(waits[-1], time.time() - sent)
        time.sleep(0.3)
        if takeovers():
            raise Bug(f"after change {turn}, {takeovers()} partitions were taken from a living node")
    seen = f"at each change, a PING waited a median of {statistics.median(waits) * 1000:.0f} ms"
    if statistics.median(waits) > 0.05:
        raise Bug(seen)
    return seen


main(case)
