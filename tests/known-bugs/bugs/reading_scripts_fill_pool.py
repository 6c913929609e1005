"""In a half-full pool of 192 MiB, 40 clients of a gateway repeat an `EVAL` that only reads, and returns 1 MB.

Right: another client's `SET`s are never refused. --control uses `EVAL_RO`.
"""

import time
from collections import Counter
from functools import partial

from harness.checks import Crew, expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main


def case(lab, control):
    gateway = Cluster(lab, compute=1, mib=64, partitions=None).start_gateway().listen
    client, reads, puts = Connection(gateway, 30), Counter(), Counter()
    for key in range(48):
        expect(client.call("SET", key, "v" * 1_000_000), "OK", "a large value")

    for first in range(0, 5000, 100):
        client.pipeline([("SET", f"small:{key}", "p" * 2000) for key in range(first, first + 100)])

    def read(reader, key):
        reply = reader.call("EVAL_RO" if control else "EVAL", "return redis.call('GET', KEYS[1])", 1, key)
        reads[reply if isinstance(reply, Error) else "OK"] += 1

    with Crew() as crew:
        for key in range(40):
            crew.repeat(partial(read, Connection(gateway, 30), key))
        crew.repeat(lambda: puts.update([client.call("SET", f"small:{puts.total() % 20}", "p" * 100_000)]), 0.005)
        time.sleep(12)
    return judge({*puts, *reads} == {"OK"}, f"SET got {dict(puts)}, and the scripts {dict(reads)}")


main(case)
