"""A client publishes through a gateway, while another subscribes and unsubscribes 1,500 times. There is no fault.

Right: the subscriber gets each message for which PUBLISH answered 1, as on Valkey.
--control stops publishing before each UNSUBSCRIBE is sent.
"""

import contextlib
import itertools
import threading
import time

from harness.checks import Crew, check, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    address = Cluster(lab, compute=1, mib=48, partitions=8).start_gateway().listen
    publisher, subscriber = Connection(address), Connection(address)
    numbers, counted, heard, turn = itertools.count(), set(), set(), threading.Lock()

    def publish():
        batch = list(itertools.islice(numbers, 4))
        with turn:
            counts = publisher.pipeline([("PUBLISH", "offers", number) for number in batch])
        counted.update(number for number, count in zip(batch, counts) if count == 1)

    with Crew() as crew:
        crew.repeat(publish, 0.0001)
        for _ in range(1500):
            check(subscriber.call("SUBSCRIBE", "offers")[0] == b"subscribe", "it is subscribed")
            time.sleep(0.003)
            with turn if control else contextlib.nullcontext():
                subscriber.send([("UNSUBSCRIBE", "offers")])
                while (push := subscriber.read())[0] == b"message":
                    heard.add(int(push[2]))
            check(push[0] == b"unsubscribe", "it is unsubscribed")
    check(len(heard) > 100, "too few messages were heard")
    return judge(counted <= heard, f"{len(counted - heard)} of {len(counted)} counted messages never came")


main(case)
