"""One pipeline of a long read and a write stops a gateway's whole partition, until an unrelated slow script has ended.

A script reads 3,000 keys that are not cached, from a pool that is 2 ms away. One write of its slot waits for it, through
a gateway. Another client of that gateway then sends `GET` and `SET` of a value of 50 KB, and a third reads a short value.
Those two keys are in other slots of the same partition.
Right: no short read takes over 1 s. --control: the value has 20 KB.
"""

import time

from harness.checks import Crew, expect, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, slot_of
from harness.script import main

SCRIPT = "for i = 1, 3000 do redis.call('GET', KEYS[1] .. i) end return redis.call('SET', KEYS[1], 1)"


def case(lab, control):
    cluster = Cluster(lab, compute=0, partitions=16, memory_args=["--delay", "2ms"])
    node, slot = cluster.add(cache="1MiB"), slot_of("report")
    cluster.settle()
    gateway, value = cluster.start_gateway(), b"x" * (20_000 if control else 50_000)
    names = (f"session:{n}" for n in range(1000))
    long, short, *_ = (it for it in names if slot_of(it) // 1024 == slot // 1024 and slot_of(it) != slot)
    reporter, waits = Connection(node.any_key, 60), []
    writer, visitor, reader = (Connection(gateway.listen, 60) for _ in range(3))
    for first in range(1, 3001, 100):
        reporter.pipeline([["SET", f"{{report}}{n}", "x" * 3000] for n in range(first, first + 100)])
    expect(writer.pipeline([["SET", long, value], ["SET", short, 1]]), ["OK", "OK"], "the first writes")

    def read():
        began = now()
        expect(reader.call("GET", short), b"1", "a read")
        waits.append(now() - began)

    with Crew() as crew:
        crew.repeat(read, 0.01)
        began = now()
        reporter.send([["EVAL", SCRIPT, 1, "{report}"]])
        time.sleep(0.5)
        writer.send([["SET", "{report}note", "v"]])
        time.sleep(0.5)
        expect(visitor.pipeline([["GET", long], ["SET", long, value]]), [value, "OK"], "the pipeline")
        expect([reporter.read(), writer.read()], ["OK", "OK"], "the script, and the write behind it")
        took = now() - began
    return judge(max(waits) < 1, f"beside a script of {took:.1f} s, a read of another slot took {max(waits):.1f} s")


main(case)
