"""Pipelines on three hot keys, whose reads are shared, at any-key ports and a gateway, through faults: BINARY [SECONDS].

Each key counts, as a string, a field or a score. No reply may be lower than one that came before its request was sent, or
earlier in its pipeline. Scripts use keys that they do not declare.
"""

import collections
import random
import sys
import time

from harness.audit import disturb
from harness.checks import Crew, judge, now
from harness.cluster import Cluster
from harness.protocol import Error, Pinned
from harness.script import main

STRING, HASH, SCORES = "{hot}s", "{hot}h", "{hot}z"
READS = [("GET", STRING), ("GETRANGE", STRING, 0, -1), ("HGET", HASH, "n"), ("HVALS", HASH), ("ZSCORE", SCORES, "n")]
WRITES = [("INCR", STRING), ("HINCRBY", HASH, "n", 1), ("ZINCRBY", SCORES, 1, "n")]
SCRIPT = ("return redis.call(unpack(ARGV))", 1, "{hot}other")


def request(rng):
    """Its lines, its key, and whether it adds one."""
    is_write = rng.random() < 0.1
    command = rng.choice(WRITES if is_write else READS)
    ways = [[("EVAL" if is_write else "EVAL_RO", *SCRIPT, *command)], [("MULTI",), command, ("EXEC",)]]
    return rng.choice(ways + [[command]] * (2 if is_write else 20)), command[1], is_write


def case(lab, _):
    cluster, rng, counts, wrong = Cluster(lab, partitions=16), random.Random(), collections.Counter(), []
    gateway, newest = cluster.start_gateway(), collections.Counter()

    def send(client):
        requests, seen = [request(rng) for _ in range(rng.choice([1, 1, 5, 200]))], newest.copy()
        replies = iter(client.ask([line for lines, _, _ in requests for line in lines]))
        for lines, key, is_write in requests:
            reply = [next(replies, Error("unanswered")) for _ in lines][-1]
            counts[reply.split()[0] if isinstance(reply, Error) else "answered"] += 1
            while isinstance(reply, list):
                reply = reply[0] if reply else 0
            if not isinstance(reply, Error):
                if (value := int(reply or 0)) < seen[key] + is_write:
                    wrong.append(f"{time.time():.2f} at {client.address[1]}, {lines} gave {value} after {seen[key]}")
                seen[key], newest[key] = max(value, seen[key]), max(value, newest[key])

    with Crew() as crew:
        for address in [gateway.address, *(node.any_key for node in cluster.compute)] * 3:
            crew.repeat(lambda client=Pinned(address): send(client))
        end, shared = now() + int([*sys.argv, 40][2]), 0
        while not time.sleep(1) and now() < end and not crew.errors:
            shared = max(shared, cluster.reading("shared_reads"))
            disturb(cluster, rng.choice(cluster.compute * 3 + cluster.memory), rng)
    return judge(not wrong and shared, f"{len(wrong)} wrong: {wrong[:4]}; {dict(counts)}; at least {shared} shared")


main(case)
