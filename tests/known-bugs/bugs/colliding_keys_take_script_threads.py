"""Four scripts, one after another, fill a table with keys that all collide when it last grows. Each is refused, but
its step goes on, on one of the four threads for long steps. Then an ordinary script makes a table of 20,000 keys.

Right outcome: the ordinary script gets its result.
--control uses keys that do not collide.
"""

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

COLLIDING = """
local t = {}
for i = 0, 65536 do t[2^52 + i % 16 * (2^32 - 1) + 16 + math.floor(i / 16) * ARGV[1]] = 1 end
"""
ORDINARY = "local t = {} for i = 1, 20000 do t['k' .. i] = i end return 1"


def case(lab, control):
    connection = Connection(Cluster(lab, compute=1).compute[0].listen, 30)
    for _ in range(4):
        connection.call("EVAL", COLLIDING, 1, "a", 17 if control else 2**17 - 1)
    reply = connection.call("EVAL", ORDINARY, 1, "b")
    return judge(reply == 1, f"the ordinary script got {reply!r}")


main(case)
