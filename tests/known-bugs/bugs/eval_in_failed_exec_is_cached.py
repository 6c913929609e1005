"""A transaction with an EVAL is aborted, because its watched key has changed.

Right: SCRIPT EXISTS says 0, as Valkey's does. --control discards the transaction instead.
"""

import hashlib

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

SCRIPT = "return 7"


def case(lab, control):
    with Connection(Cluster(lab, compute=1).compute[0].address, 5) as connection:
        for command in [("WATCH", "k"), ("SET", "k", "1"), ("MULTI",)]:
            expect(connection.call(*command), "OK", command[0])
        expect(connection.call("EVAL", SCRIPT, "1", "k"), "QUEUED", "EVAL")
        expect(connection.call("DISCARD" if control else "EXEC"), "OK" if control else None, "the transaction's end")
        exists = connection.call("SCRIPT", "EXISTS", hashlib.sha1(SCRIPT.encode()).hexdigest())
    return judge(exists == [0], f"SCRIPT EXISTS says {exists}")


main(case)
