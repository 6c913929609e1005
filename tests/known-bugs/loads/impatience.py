"""Clients give up on writes after 0.1 to 1 s, and go on through either of two gateways, which fail too: BINARY [SECONDS].

No write may land behind a later one of its client. Half are scripts that do not declare their key.
"""

import collections
import random
import sys
import time

from harness.audit import disturb
from harness.checks import Crew, judge, now
from harness.fleet import Fleet
from harness.protocol import Error, Pinned
from harness.script import main


def case(lab, _):
    fleet, rng, counts, wrong = Fleet(lab, partitions=16), random.Random(), collections.Counter(), []
    gateways = [fleet.start_gateway() for _ in range(2)]

    def write(name):
        patience, least, version = rng.choice([0.1, 0.25, 1]), collections.defaultdict(int), 0
        while True:
            client = Pinned(rng.choice(gateways).address, patience)
            for _ in range(rng.choice([1, 1000])):
                keys, version = [f"{name}:{n}" for n in rng.sample(range(4), rng.choice([1, 4]))], version + 1
                ways = [rng.choice([(), ("EVAL", "return redis.call(unpack(ARGV))", 1, f"{{{key}}}")]) for key in keys]
                replies = client.ask([(*way, "SET", key, version, "GET") for way, key in zip(ways, keys)])
                for key, reply in zip(keys, replies):
                    counts[reply[:60] if isinstance(reply, Error) else "answered"] += 1
                    if not isinstance(reply, Error):
                        if int(reply or 0) < least[key]:
                            wrong.append(f"{time.time():.2f} {key} fell from {least[key]} to {reply}, at {patience} s")
                        least[key] = version
                yield
                if len(replies) < len(keys):
                    counts["given up"] += len(keys) - len(replies)
                    break
            client.drop()

    with Crew() as crew:
        for name in range(24):
            crew.repeat(write(name).__next__, 0.003)
        end = now() + int([*sys.argv, 50][2])
        while now() < end:
            with Crew() as faults:
                for node in rng.sample([rng.choice(kind) for kind in (gateways, fleet.compute, fleet.memory)], 2):
                    faults.repeat(lambda node=node: disturb(fleet, node, rng))
                    time.sleep(rng.uniform(0.02, 0.2))
    return judge(not wrong and counts["given up"], f"{dict(counts)}; {len(wrong)} wrong: {wrong[:8]}")


main(case)
