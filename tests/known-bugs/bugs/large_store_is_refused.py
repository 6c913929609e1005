"""SINTERSTORE stores what two equal sets share: 100,000 members of 150 bytes.

Right: it stores them all. --control has a tenth as many.
"""

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    client = Connection(Cluster(lab, compute=1, partitions=8).compute[0].any_key, 30)
    count, sources = 10_000 if control else 100_000, ["{sets}a", "{sets}b"]
    for first in range(0, count, 1000):
        members = [f"{n:0150}" for n in range(first, first + 1000)]
        for key in sources:
            expect(client.call("SADD", key, *members), 1000, "an addition")
    reply = client.call("SINTERSTORE", "{sets}both", *sources)
    return judge(reply == count, f"SINTERSTORE got {reply}")


main(case)
