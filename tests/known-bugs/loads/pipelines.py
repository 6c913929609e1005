"""Sends the same pipelines to the cluster and to a Valkey, through random faults: BINARY [SECONDS] [CACHE] [--control].

Each connection has keys of its own, so every reply must be the same. Pipelines are cut at any byte, and most keys are not cached.
--control has one compute node, and no faults.
"""

import collections
import itertools
import random
import sys
import time

from harness.audit import disturb
from harness.checks import Crew, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, Error, encode, in_doubt, refused
from harness.script import main
from harness.valkey import start_valkeys

PLAIN = ["GET K"] * 12 + ["SET K V"] * 8
OTHERS = (
    "DEL K|INCR K|APPEND K 1|SET K V NX|SET K V GET|SET K V EXAT 4000000000|SET K V PXAT 1|EXPIRETIME K|PERSIST K|GETDEL K|EXISTS K|"
    "STRLEN K|MGET K K|MSET K V K V|RENAME K K|COPY K K REPLACE|HSET K f V|HGET K f|RPUSH K V|LPOP K|ZADD K 1 V|ZCARD K|TYPE K"
).split("|")
LARGE = (
    "ZADD z MANY|ZADD z N N|ZREM z N N N|ZPOPMIN z F|ZPOPMAX z F|ZPOPMIN z|ZRANK z N|ZSCORE z N|ZCOUNT z N N|ZRANGE z F F REV|"
    "ZRANGE z N N BYSCORE LIMIT F 9|RPUSH l MANY|LPOP l F|RPOP l F|LPOP l|LINDEX l N|LLEN l|HSET h MANY|HDEL h N N|HGET h N|HLEN h"
).split("|")
SCRIPT = "return redis.pcall(unpack(ARGV))"


def pipeline(rng, name, spans_slots):
    tags, kinds = [rng.randrange(rng.choice([3, 600])) for _ in range(rng.choice([1, 3, 60]))], rng.choice([[], OTHERS])
    for _ in range(rng.choice([1, 4, 40, 300])):
        tag, length = rng.choice(tags), rng.choice([1, 3, 30] * 30 + [250] * 10 + [6000] * (rng.random() < 0.1))
        draws = {
            "K": lambda tag=tag: f"{{{tag}}}{name}:{rng.randrange(3)}",
            "V": lambda n=length: str(rng.randrange(9999)) * n,
        }
        line = [draws[word]() if word in draws else word for word in rng.choice(PLAIN + kinds).split()]
        ways = [
            [("EVAL", SCRIPT, 1, f"{{{tag}}}", *line)],
            [("MULTI",), line, ("EXEC",)],
            [("PING",), line],
            [("GET",), line],
        ]
        ways += [[(rng.choice(["MGET", "DEL"]), "absent", line[1])], [("SELECT", rng.choice([0, 0, 3]))]] * spans_slots
        yield from rng.choice(ways) if kinds and rng.random() < 0.2 else [line]


def pipeline_on_large_collections(rng, name, _):
    draws = {"N": (20_000, 1), "F": (60, 1), "MANY": (20_000, 400)}
    for line in rng.choices(LARGE, k=rng.choice([1, 30])):
        words = [
            rng.sample(range(draws[word][0]), draws[word][1]) if word in draws else [word] for word in line.split()
        ]
        command, key, *rest = itertools.chain(*words)
        yield command, f"{key}{name}", *rest


def gist(reply):
    return (
        list(map(gist, reply)) if isinstance(reply, list) else reply.split()[0] if isinstance(reply, Error) else reply
    )


def case(lab, control):
    seconds, cache = [
        *(words := [word for word in sys.argv[2:] if word != "--control"]),
        *["40", "128KiB"][len(words) :],
    ]
    cluster, rng, counts, wrong = Cluster(lab, compute=0, partitions=8), random.Random(), collections.Counter(), []
    steady, *others = [cluster.add(cache=cache) for _ in range(1 if control else 3)]
    cluster.settle()
    gateway, [valkey], names = cluster.start_gateway(), start_valkeys(lab, 1), itertools.count()

    def converse(address):
        """Until a refusal or a doubt, after which the two may differ."""
        with Connection(address, 20) as ours, Connection(valkey) as theirs:
            name = next(names)
            while not crew.stopped.is_set():
                kind = rng.choice([pipeline] * 3 + [pipeline_on_large_collections])
                lines = list(kind(rng, name, address != steady.address))
                cut = rng.randrange(len(sent := encode(lines)))
                ours.socket.sendall(sent[:cut])
                wanted = theirs.pipeline(lines)
                ours.socket.sendall(sent[cut:])
                for at, reply in enumerate(ours.read() for _ in lines):
                    if refused(reply) or in_doubt(reply):
                        return counts.update([reply[:40]])
                    if gist(reply) != gist(wanted[at]):
                        return wrong.append(
                            f"{address}: {lines[at]!r:.150} gave {reply!r:.150}, not {wanted[at]!r:.60}"
                        )
                counts["same"] += len(lines)

    with Crew() as crew:
        for address in [gateway.address, steady.any_key, steady.address if control else gateway.address] * 2:
            crew.repeat(lambda address=address: converse(address))
        end = now() + int(seconds)
        while not time.sleep(0.5) and now() < end and not crew.errors:
            if not control:
                disturb(cluster, rng.choice(others * 3 + cluster.memory), rng)
    return judge(not wrong and counts["same"], f"{len(wrong)} wrong: {wrong[:4]}; {dict(counts)}")


main(case)
