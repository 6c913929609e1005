"""Many clients each run one short script that ends in `return redis.call('publish', ...)`. Nothing fails.

Right: no script gets an error. --control drops PUBLISH's result. --freeze: 1,200 clients, while the channel's node is frozen.
--pipelines: 100 clients send 40 each. --gateway goes through one.
"""

import collections
import signal
import sys

from harness.checks import Crew, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main


def case(lab, control):
    script = f"redis.call('incr', KEYS[1]) {'' if control else 'return'} redis.call('publish', ARGV[1], 1)"
    clients, depth = (1200, 1) if "--freeze" in sys.argv else (100, 40) if "--pipelines" in sys.argv else (4000, 1)
    cluster = Cluster(lab, compute=2)
    near, far = cluster.compute
    (other, *keys), (channel,) = cluster.keys_on(near, clients * depth + 1), cluster.keys_on(far, 1)
    bystander, *wires = (Connection(cluster.entrance(near.any_key), 60) for _ in range(clients + 1))
    for wire in wires:
        wire.call("PING")
    plain = collections.Counter()
    with Crew() as crew:
        crew.repeat(
            lambda: plain.update([bystander.call("EVAL", "return redis.call('set', KEYS[1], 1)", 1, other)]), 0.002
        )
        if "--freeze" in sys.argv:
            far.signal(signal.SIGSTOP)
        began = now()
        for wire in wires:
            wire.send([("EVAL", script, 1, keys.pop(), channel) for _ in range(depth)])
        replies = collections.Counter(wire.read() for wire in wires for _ in range(depth))
    seen = f"in {now() - began:.2f} s the scripts got {dict(replies)}, and one that publishes nothing {dict(plain)}"
    return judge(not any(isinstance(it, Error) for it in replies + plain), seen)


main(case)
