"""Of three compute nodes, two are cut off together. Clients reach only the third, at its any-key port. One asks for any key, and so
soon waits for the other two. Another reads one of the third node's own keys, every two seconds.

Right: the third node goes on serving its own keys. The control cuts off only one node.
With --late, no client comes until 4 s into the cut. The third node then wins back a share, which need not hold the keys that it had.
"""

import random
import sys
import time

from harness.checks import Crew, judge
from harness.islands import Islands
from harness.protocol import Pinned, refused
from harness.script import main, unshare

SECONDS = 20
LATE = "--late" in sys.argv


def case(lab, control):
    fleet = Islands(lab, compute=0)
    good, *cut = [fleet.join(any_key=True) for _ in range(3)]
    fleet.settle()
    (own,) = fleet.keys_on(good, 1)
    busy, light, replies = Pinned(good.any_key), Pinned(good.any_key), []
    light.ask([("SET", own, "v")])

    def read(client, key):
        (reply,) = client.ask([("GET", key)]) or ["no reply"]
        if refused(reply):
            client.drop()
        return reply

    with Crew() as crew:
        if not LATE:
            crew.repeat(lambda: read(busy, f"key:{random.randrange(1000)}"), 0.01)
        time.sleep(2)
        before = fleet.share(good, good)
        fleet.maroon(*(node.listen for node in cut[: 1 if control else 2]))
        time.sleep(4 if LATE else 0)
        crew.repeat(lambda: replies.append(read(light, own)), 2)
        time.sleep(SECONDS)
    return judge(
        set(replies) == {b"v"},
        f"the only node that clients reach had {before} slots, and {SECONDS} s into the cut has {fleet.share(good, good)}; "
        f"{replies.count(b'v')} of {len(replies)} reads of its own key were answered, the last with {replies[-1]!r}",
    )


unshare("--net")
main(case)
