"""A list of 400,000 elements of 1.1 KB is trimmed to half. With --consumer, one of four that share 2.4 million pending entries is deleted.

Right: the command succeeds. --control has a tenth as many.
"""

import sys

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main

DELIVER = """
for n = 1, 1000 do redis.call('XADD', KEYS[1], '*', 'n', n) end
return #redis.call('XREADGROUP', 'GROUP', 'billing', ARGV[1], 'STREAMS', KEYS[1], '>')
"""


def case(lab, control):
    client = Connection(Cluster(lab, compute=1, mib=512, partitions=8).compute[0].any_key, 30)
    thousands = 40 if control else 400
    if "--consumer" in sys.argv:
        client.call("XGROUP", "CREATE", "rides", "billing", 0, "MKSTREAM")
        for n in range(6 * thousands):
            expect(client.call("EVAL", DELIVER, 1, "rides", n % 4), 1, "a delivery")
        reply = client.call("XGROUP", "DELCONSUMER", "rides", "billing", 0)
    else:
        for n in range(thousands):
            expect(client.call("RPUSH", "rides", *["x" * 1100] * 1000), 1000 * (n + 1), "a push")
        reply = client.call("LTRIM", "rides", 500 * thousands, -1)
    return judge(not isinstance(reply, Error), f"the removal got {reply}")


main(case)
