"""A node stands still for 1.2 s, five times, while its clients run scripts that publish to another node's channel.

Right: it then serves that channel's slot, and the subscriber has each answered script's message. --control: no pause.
"""

import contextlib
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main

SCRIPT = "redis.call('incr', KEYS[1]) redis.call('publish', ARGV[1], ARGV[2]) return 1"


def case(lab, control):
    cluster = Cluster(lab, compute=2)
    paused, other = cluster.compute
    channel, *keys = cluster.keys_on(other, 17)
    numbers, answered, is_over = itertools.count(), set(), threading.Event()

    def publish(key):
        while not is_over.is_set():
            with contextlib.suppress(OSError), Connection(paused.any_key, 15) as client:
                while not is_over.is_set() and client.call("EVAL", SCRIPT, 1, key, channel, n := next(numbers)) == 1:
                    answered.add(b"%d" % n)
                    time.sleep(0.002)

    with Connection(other.any_key, 15) as subscriber, ThreadPoolExecutor(len(keys)) as pool:
        subscriber.call("SUBSCRIBE", channel)
        publishers = pool.map(publish, keys)
        for _ in range(5):
            time.sleep(0.7)
            if not control:
                paused.signal(signal.SIGSTOP)
                time.sleep(1.2)
                paused.signal(signal.SIGCONT)
        time.sleep(1)
        is_over.set()
        list(publishers)
        with Connection(paused.any_key, 15) as client:
            reply = client.call("EXISTS", channel)
        subscriber.send([("UNSUBSCRIBE",)])
        missed = set(answered)
        while (heard := subscriber.read_some(1)) and heard[0][0] == b"message":
            missed.discard(heard[0][2])
    was_told = not heard or isinstance(heard[0], Error)
    seen = f"the slot got {reply!r}, and the subscriber missed {len(missed)} of {len(answered)} messages"
    return judge(reply == 0 and (was_told or not missed), seen + " and was disconnected" * was_told)


main(case)
