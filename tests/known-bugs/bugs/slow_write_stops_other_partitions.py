"""One slow write through a gateway makes that gateway's writes of other partitions wait, and then fail.

A script reads 3,000 keys that are not cached, from a pool that is 2 ms away, and writes one. Meanwhile another client sends
pipelines of `INCR` for a key of another partition, through the same gateway.
Right: those get no error, and none takes over 1 s. --control: the script goes through a second gateway.
"""

import time

from harness.checks import Crew, check, expect, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, Error, slot_of
from harness.script import main

SCRIPT = "local n = 0 for i = 1, 3000 do n = n + #redis.call('GET', KEYS[1] .. i) end return redis.call('SET', KEYS[1], n)"


def case(lab, control):
    cluster = Cluster(lab, compute=0, partitions=16, memory_args=["--delay", "2ms"])
    cluster.add(cache="1MiB")
    cluster.settle()
    gateway, second = cluster.start_gateway(), cluster.start_gateway()
    check(slot_of("report") // 1024 != slot_of("rides") // 1024, "the keys share a partition")
    reporter, counter = Connection((second if control else gateway).listen, 60), Connection(gateway.listen, 30)
    for first in range(1, 3001, 100):
        reporter.pipeline([["SET", f"{{report}}{n}", "x" * 3000] for n in range(first, first + 100)])
    waits, errors = [], []

    def count():
        began = now()
        errors.extend(it for it in counter.pipeline([["INCR", "rides"]] * 500) if isinstance(it, Error))
        waits.append(now() - began)

    with Crew() as crew:
        crew.repeat(count)
        time.sleep(1)
        began = now()
        expect(reporter.call("EVAL", SCRIPT, 1, "{report}"), "OK", "the script")
        took = now() - began
    seen = f"beside a script of {took:.1f} s, the longest of {len(waits)} pipelines took {max(waits):.1f} s"
    return judge(max(waits) < 1 and not errors, f"{seen}, and {len(errors)} writes failed {errors[:1]}")


main(case)
