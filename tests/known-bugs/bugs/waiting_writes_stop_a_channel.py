"""Writes that wait behind one slow script stop all of a gateway's requests to that node, even short reads.

A script reads 3,000 keys that are not cached, from a pool that is 2 ms away, and writes one. Meanwhile 100 clients of the
gateway each store 100 KB in the script's slot, and so wait. Another client reads a key of another partition.
Right: no read takes over 1 s. --control: the 100 values are of 100 bytes. --other: the script has a gateway of its own.
"""

import sys
import time

from harness.checks import Crew, check, expect, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, slot_of
from harness.script import main

SCRIPT = "local n = 0 for i = 1, 3000 do n = n + #redis.call('GET', KEYS[1] .. i) end return redis.call('SET', KEYS[1], n)"


def case(lab, control):
    cluster = Cluster(lab, compute=0, partitions=16, memory_args=["--delay", "2ms"])
    cluster.add(cache="1MiB")
    cluster.settle()
    gateway = cluster.start_gateway()
    check(slot_of("report") // 1024 != slot_of("rides") // 1024, "the keys share a partition")
    reporter = Connection((cluster.start_gateway() if "--other" in sys.argv else gateway).listen, 60)
    reader, writers = Connection(gateway.listen, 60), [Connection(gateway.listen, 60) for _ in range(100)]
    for first in range(1, 3001, 100):
        reporter.pipeline([["SET", f"{{report}}{n}", "x" * 3000] for n in range(first, first + 100)])
    expect(reader.call("SET", "rides", 1), "OK", "a write")
    waits = []

    def read():
        began = now()
        expect(reader.call("GET", "rides"), b"1", "a read")
        waits.append(now() - began)

    with Crew() as crew:
        crew.repeat(read, 0.01)
        began = now()
        reporter.send([["EVAL", SCRIPT, 1, "{report}"]])
        time.sleep(0.5)
        for number, writer in enumerate(writers):
            writer.send([["SET", f"{{report}}photo:{number}", "x" * (100 if control else 100_000)]])
        expect(reporter.read(), "OK", "the script")
        took = now() - began
        expect({writer.read() for writer in writers}, {"OK"}, "the writes that waited")
    return judge(max(waits) < 1, f"beside a script of {took:.1f} s, a read of another partition took {max(waits):.1f} s")


main(case)
