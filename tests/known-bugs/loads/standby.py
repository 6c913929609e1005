"""Runs `export --follow` to a Valkey while the cluster takes every kind of write and suffers faults: BINARY [SECONDS] [cluster|tenure].

Then it cuts over, and compares all keys. The destination may instead be a cluster of three Valkeys, or another Tenure.
"""

import random
import signal
import sys
import time

from harness.audit import disturb
from harness.checks import Crew, judge, now
from harness.fleet import Fleet
from harness.network import text
from harness.protocol import Connection, Error, moved_to
from harness.script import main
from harness.valkey import start_valkeys
from loads.follow import WRITES

MORE_WRITES = (
    "ZADD K N V|ZINCRBY K 0.1 V|ZADD K inf V|ZPOPMIN K|ZREMRANGEBYRANK K 0 N|GEOADD K 13.4 V V|SADD K V N|SPOP K|SMOVE K K V|"
    "RPUSH K V N|LPOP K|LMOVE K K LEFT RIGHT|LTRIM K 1 -1|LSET K 0 V|XADD K * F V|XADD K MAXLEN 0 * F V|XTRIM K MAXLEN 1|"
    "XGROUP CREATE K F 0 MKSTREAM|XGROUP CREATECONSUMER K F V|XREADGROUP GROUP F V COUNT 1 STREAMS K >|XGROUP DESTROY K F|"
    "XAUTOCLAIM K F V 0 0|XGROUP SETID K F 0|EVAL S 1 K K V"
).split("|")
LARGE = "for n = 1, 4000 do redis.call(ARGV[1], KEYS[1], n, string.rep('x', 40) .. n) end"
READS = {
    "string": ["GET K"],
    "hash": ["HGETALL K", "HPEXPIRETIME K FIELDS 3 0 1 2"],
    "zset": ["ZRANGE K 0 -1 WITHSCORES"],
}
READS |= {"set": ["SMEMBERS K"], "list": ["LRANGE K 0 -1"], "none": []}
READS |= {"stream": ["XRANGE K - +", "XINFO GROUPS K", "XPENDING K 0", "XPENDING K 1", "XPENDING K 2"]}
TAGS, NAMES = 500, 4


def a_write(rng):
    tag = rng.randrange(rng.choice([20, TAGS]))
    draws = {
        "K": lambda: f"{{{tag}}}{rng.randrange(NAMES)}",
        "V": lambda: rng.randrange(20),
        "F": lambda: rng.randrange(3),
        "T": lambda: rng.choice([1, 30, 300, 1500, 9_000_000]),
        "N": lambda: rng.randrange(500),
        "S": lambda: "return redis.call('set', ARGV[1], ARGV[2])",
    }
    if rng.random() < 0.001:
        return ["EVAL", LARGE, 1, draws["K"](), rng.choice(["HSET", "ZADD", "SADD", "RPUSH"])]
    return [draws[word]() if word in draws else word for word in rng.choice(WRITES + MORE_WRITES * 6).split()]


def contents(addresses, database):
    found = {}
    for address in addresses:
        with Connection(address, 20) as connection:
            connection.call("SELECT", database)
            for key in (f"{{{tag}}}{name}" for tag in range(TAGS) for name in range(NAMES)):
                # A hash whose fields have all expired can stay until it is visited.
                if not moved_to(kind := connection.pipeline([("HLEN", key), ("TYPE", key)])[1]):
                    reads = [line.replace(" K", f" {key}").split() for line in [*READS[kind], "PEXPIRETIME K"]]
                    first, *rest = ["error" if isinstance(it, Error) else it for it in connection.pipeline(reads)]
                    first = dict(zip(first[::2], first[1::2])) if kind == "hash" else first
                    found[database, key] = kind, rest, set(first) if kind == "set" else first
    return found


def case(lab, _):
    fleet, rng, log, writes, faults = Fleet(lab, partitions=16), random.Random(), lab.folder / "export.log", [], 0
    gateway, databases = fleet.start_gateway(), [0] if "cluster" in sys.argv else [0, 2]
    if "tenure" in sys.argv:
        destination = [Fleet(lab, compute=2, partitions=8).start_gateway().address]
    else:
        destination = start_valkeys(lab, 3 if "cluster" in sys.argv else 1)
    with Crew() as crew, log.open("w") as output:
        for database in databases:
            (writer := Connection(gateway.address, 20)).call("SELECT", database)
            crew.repeat(lambda it=writer: writes.extend(it.pipeline([a_write(rng) for _ in range(50)])), 0.005)
        time.sleep(3)
        words = ["export", "--follow", "--to", text(destination[0]), "--cluster", text(fleet.compute[0].listen)]
        follower, end = lab.spawn(lab.binary, *words, stderr=output, env={}), now() + int([*sys.argv, 30][2])
        while not time.sleep(0.5) and now() < end and follower.poll() is None:
            disturb(fleet, rng.choice(fleet.compute * 2 + fleet.memory), rng)
            faults += 1
    follower.send_signal(signal.SIGUSR1)
    judge(follower.wait(60) == 0, f"the export failed: {log.read_text()[-600:]}")
    time.sleep(2)  # Until the short lifetimes have ended.
    ours, theirs = ({}, {})
    for database in databases:
        ours, theirs = ours | contents([gateway.address], database), theirs | contents(destination, database)
    wrong = [f"{key}: {ours[key]!r:.500} became {theirs[key]!r:.500}" for key in ours if ours[key] != theirs[key]]
    applied = sum(not isinstance(reply, Error) for reply in writes)
    return judge(
        not wrong, f"after {applied} writes and {faults} faults, {len(wrong)} of {len(ours)} keys differ {wrong[:4]}"
    )


if __name__ == "__main__":
    main(case)
