"""Pipelines on shared counters through two gateways and random faults, beside the audit: BINARY [SECONDS] [FAULTS_AT_ONCE].

Each increment must run once, a connection must never see a counter fall, and no request may fail while one node does.
"""

import collections
import contextlib
import random
import sys
import time

from harness.audit import audited, disturb
from harness.checks import Crew, judge
from harness.fleet import Fleet
from harness.network import text
from harness.protocol import Connection, Error, in_doubt
from harness.script import main

TAGS = 12


def request(rng):
    """Its lines, and the key of each number in its last reply, with whether that was incremented."""
    tag = rng.randrange(TAGS)
    a, b = rng.sample([f"{{{tag}}}{name}" for name in "xyz"], 2)
    script = "return {redis.call('incr', KEYS[1]), redis.call('get', KEYS[2])}"
    return rng.choice(
        [
            *[([("GET", a)], [(a, False)])] * 4,
            *[([("INCR", a)], [(a, True)])] * 2,
            *[([("MGET", a, b)], [(a, False), (b, False)])] * 2,
            ([("MULTI",), ("INCR", a), ("GET", b), ("EXEC",)], [(a, True), (b, False)]),
            ([("MULTI",), ("GET", a), ("GET", b), ("EXEC",)], [(a, False), (b, False)]),
            ([("EVAL_RO", script.replace("incr", "get"), 2, a, b)], [(a, False), (b, False)]),
            ([("MGET", a, f"{{{tag}}}long")], [(a, False), ("long", False)]),
            ([("EVAL", script, 2, a, b)], [(a, True), (b, False)]),
            ([("EVAL", script.replace("KEYS", "ARGV"), 1, f"{{{tag}}}", a, b)], [(a, True), (b, False)]),
        ]
    )


@contextlib.contextmanager
def counting(lab, fleet, gateways, seconds, may_fail, flags=()):
    """Runs the pipelines and the audit, and judges them afterwards."""
    rng, counts = random.Random(), collections.Counter()
    results, doubted, wrong = collections.defaultdict(list), [], []
    for tag in range(0, TAGS, 2):
        fleet.ask(gateways[0], "SET", f"{{{tag}}}long", "0".ljust(40_000))

    def send(connection, seen):
        requests = [request(rng) for _ in range(rng.choice([3, 20, 60, 300]))]
        connection.send(line for lines, _ in requests for line in lines)
        for lines, keys in requests:
            reply = [connection.read() for _ in lines][-1]
            if isinstance(reply, Error):
                doubted.extend(key for key, is_write in keys if is_write and in_doubt(reply))
                counts[f"{lines[0][0]}: {reply[:90]}"] += 1
                continue
            counts["answered"] += 1
            for (key, is_write), value in zip(keys, reply if isinstance(reply, list) else [reply], strict=True):
                if (value := int(value or 0)) < seen[key][0] + is_write:
                    wrong.append(f"{time.time():.2f} {key}: {seen[key]}, and then {value, lines}")
                seen[key] = value, lines
                results[key] += [value] * is_write

    ports = ",".join(text(gateway.address) for gateway in gateways)
    with (
        audited(lab, fleet.compute, seconds, "--gateways", ports, "--pause", "10ms", *flags) as has_time,
        Crew() as crew,
    ):
        for gateway in gateways * 3:
            connection, seen = Connection(gateway.address, 20), collections.defaultdict(lambda: (0, None))
            crew.repeat(lambda connection=connection, seen=seen: send(connection, seen))
        yield has_time, crew
    for key, values in results.items():
        last = int(fleet.ask(gateways[0], "GET", key) or 0)
        if len(set(values)) < len(values) or not len(values) <= last <= len(values) + doubted.count(key):
            wrong.append(f"{key} is {last} after {len(values)} increments, with {len(set(values))} different replies")
    print(judge(not wrong and (may_fail or len(counts) == 1), f"{dict(counts)}; {len(wrong)} wrong: {wrong[:5]}"))


def case(lab, _):
    seconds, at_once = map(int, [*sys.argv[2:], *["40", "1"][len(sys.argv) - 2 :]])
    fleet, rng = Fleet(lab, compute=4, mib=256, partitions=16), random.Random()
    gateways = [fleet.start_gateway() for _ in range(2)]
    with counting(lab, fleet, gateways, seconds, may_fail=at_once > 1) as (has_time, crew):
        while has_time() and not crew.errors:
            with Crew() as faults:
                for node in rng.sample([*fleet.compute, rng.choice(fleet.memory)], at_once):
                    faults.repeat(lambda node=node: disturb(fleet, node, rng))
                    time.sleep(rng.uniform(0.02, 0.25))
    return "every answer was right"


if __name__ == "__main__":
    main(case)
