"""After a move, slow scripts on one key hold their partition's other keys.

Right: another key waits under 5 s. --control: another node dies.
"""

import signal
import threading
import time

from harness.checks import Bug, check
from harness.cluster import Cluster
from harness.protocol import Connection, Error, slot_of
from harness.script import main

SLOW = "local x = 0 for i = 1, tonumber(ARGV[1]) do x = x + i end return 1"


def case(lab, control):
    cluster = Cluster(lab, compute=3, partitions=16)
    gateway = cluster.start_gateway()
    key = next(key for key in map(str, range(200)) if slot_of(key) // 1024 == slot_of("slow") // 1024)
    owner = cluster.owner(key)
    heir, third = (node for node in cluster.compute if node is not owner)
    stop, longest, errors = threading.Event(), {}, []

    def read(name, address):
        with Connection(address, 40) as connection:
            while not stop.wait(0.01):
                began = time.monotonic()
                reply = connection.call("GET", key)
                longest[name] = max(longest.get(name, 0), time.monotonic() - began)
                if isinstance(reply, Error):
                    return errors.append((name, reply))

    with Connection(gateway.listen, 60) as connection:
        began = time.monotonic()
        check(connection.pipeline([("EVAL_RO", SLOW, 1, "slow", 5_000_000)] * 4) == [1] * 4, "the script failed")
        steps = int(20_000_000 * 0.5 / (time.monotonic() - began))
        for _ in range(20):  # A connection whose replies have been short may have more reads under way.
            connection.pipeline([("GET", "slow")] * 100)
        ways = [("the gateway", gateway.listen), ("a node", heir.any_key)]
        threads = [threading.Thread(target=read, args=way) for way in ways]
        for thread in threads:
            thread.start()
        began = time.monotonic()
        connection.send([("EVAL_RO", SLOW, 1, "slow", steps)] * 16)
        time.sleep(0.2)
        (third if control else owner).signal(signal.SIGKILL)
        replies = connection.read_some(16)
        took = time.monotonic() - began
    stop.set()
    for thread in threads:
        thread.join()
    waits = ", and ".join(f"{wait:.1f} s through {name}" for name, wait in longest.items())
    seen = f"the other key waited {waits}; the scripts took {took:.1f} s; errors: {errors[:2]}"
    if longest["the gateway"] > 5:
        raise Bug(seen)
    check(took > 5.5, f"the scripts were too quick to show it: {seen}, {set(replies)}")
    return seen


main(case)
