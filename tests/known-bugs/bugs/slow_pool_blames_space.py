"""96 clients each keep two values of 1 MB under way, on links of 400 Mbit/s to a pool that is nearly empty.

Right: a write may be refused, since the load is beyond the links, but no refusal asks for more memory nodes.
It shows in about one run of three. --control has four clients.
"""

import collections
import functools
import time

from harness.checks import Crew, judge
from harness.fleet import Fleet
from harness.protocol import Connection
from harness.script import main

VALUE = bytes(1_000_000)


def case(lab, control):
    fleet = Fleet(lab, compute=1, mib=1024, partitions=256, memory_args=["--bandwidth", "400Mbit"])
    replies = []

    def write(number):
        with Connection(fleet.compute[0].address, 20) as connection:
            replies.extend(connection.pipeline([("SET", f"k{number}", VALUE), ("SET", f"j{number}", VALUE)]))

    with Crew() as crew:
        for number in range(4 if control else 96):
            crew.repeat(functools.partial(write, number))
        time.sleep(8)
    return judge(not any("add two memory nodes" in reply for reply in replies), str(dict(collections.Counter(replies))))


main(case)
