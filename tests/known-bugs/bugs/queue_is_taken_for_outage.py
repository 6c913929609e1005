"""A queue of slow commands is taken for an outage.

Right: nothing is refused. --control: the last command is on the slow key itself.
"""

import collections
import threading
import time

from harness.checks import Bug, check
from harness.cluster import Cluster
from harness.protocol import Connection, Error, slot_of
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=2, partitions=16)
    gateway = cluster.start_gateway()
    refusals, texts, waits = collections.Counter(), set(), []

    def send(connection, commands):
        began = time.monotonic()
        connection.send(commands)
        for command in commands:
            if isinstance(reply := connection.read(), Error):
                refusals[command[0]] += 1
                texts.add(reply)
        waits.append(time.monotonic() - began)

    first, second, third = (lab.cleanup.enter_context(Connection(gateway.listen, 60)) for _ in range(3))
    behind, last = ("LMOVE", "{t}long", "{t}other", "LEFT", "LEFT"), ("LLEN", "{t}other")
    for part in range(20):
        check(first.call("RPUSH", "{t}long", *(f"{part}.{n}" for n in range(20_000))) > 0, "RPUSH failed")
    for _ in range(20):  # A connection whose replies have been short may have more reads under way.
        first.pipeline([("LLEN", "{t}long")] * 100)
    threads = [
        threading.Thread(target=send, args=[first, [("LPOS", "{t}long", n) for n in range(180)]]),
        threading.Thread(target=send, args=[second, [behind]]),
        threading.Thread(target=send, args=[third, [("LLEN", "{t}long") if control else last]]),
    ]
    # Other slots of the same partition. They fail too, but only if they are waiting at that instant.
    stop, partition = threading.Event(), slot_of("t") // 1024

    def bystander(key):
        with Connection(gateway.listen, 60) as connection:
            while not stop.wait(0.001):
                if isinstance(connection.call("INCR", key), Error):
                    refusals["INCR of another slot"] += 1

    keys = [key for key in map(str, range(200)) if slot_of(key) // 1024 == partition][:8]
    others = [threading.Thread(target=bystander, args=[key]) for key in keys]
    for thread in others:
        thread.start()
    for thread in threads:
        thread.start()
        time.sleep(0.05)
    for thread in threads:
        thread.join()
    stop.set()
    for thread in others:
        thread.join()
    if refusals:
        raise Bug(f"after {min(waits):.1f} s, with no fault, {dict(refusals)} got {texts}")
    check(len(waits) == 3 and min(waits) > 2.3, f"the commands were too quick to show it: {waits}")
    return f"all were answered, after {min(waits):.1f} s or more"


main(case)
