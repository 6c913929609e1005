"""Other clients' pipelines of a long read and a write make a gateway's script begin again, until it is refused.

A script works for about 0.3 s. Twenty times a second, a new client sends `GET` and `SET` of a value of 50 KB, in one
pipeline. That key is in the script's partition, and in another slot.
Right: the script is answered with its result within 5 s. --control: the value has 20 KB.
"""

import time

from harness.checks import Crew, expect, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, slot_of
from harness.script import main

SCRIPT = "local n = 0 for i = 1, tonumber(ARGV[1]) do n = n + i end return redis.call('INCR', KEYS[1])"


def case(lab, control):
    cluster = Cluster(lab, compute=1, partitions=16)
    gateway, value = cluster.start_gateway(), b"x" * (20_000 if control else 50_000)
    names = (f"session:{n}" for n in range(1000))
    key = next(it for it in names if slot_of(it) // 1024 == slot_of("report") // 1024 and slot_of(it) != slot_of("report"))
    reporter, turns = Connection(gateway.listen, 30), 100_000
    expect(reporter.call("SET", key, value), "OK", "a write")

    def run_script():
        began = now()
        reporter.send([["EVAL", SCRIPT, 1, "report", turns]])
        return reporter.read_some(1), now() - began

    def visit():
        with Connection(gateway.listen, 30) as visitor:
            expect(visitor.pipeline([["GET", key], ["SET", key, value]]), [value, "OK"], "a pipeline")

    while (alone := run_script()[1]) < 0.2:
        turns += turns // 2
    with Crew() as crew:
        crew.repeat(visit, 0.05)
        time.sleep(0.5)
        replies, took = run_script()
    seen = f"a script of {alone:.2f} s had {replies or 'no answer'} after {took:.1f} s"
    return judge(replies and isinstance(replies[0], int) and took < 5, seen)


main(case)
