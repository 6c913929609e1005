"""Four memory nodes hold 76% of what three have room for. One is killed under a standing order, while keys are overwritten.

Right: no `OOM`, since the manual allows 80%. --control kills none.
"""

import random
import time

from harness.checks import Crew, judge
from harness.protocol import Connection
from harness.script import main
from harness.tools import Pool

MIB = 128
KEYS = int(3 * MIB * 2**20 * 0.76 / 2 / 1042)


def case(lab, control):
    pool, replies = Pool(lab, [1, 2, 3, 4], MIB, partitions=None), set()
    pool.fill(KEYS)
    pool.tool("repair", "--after", "3s")
    pool.await_safe()
    client = Connection(pool.start_gateway().listen, 20)

    def overwrite():
        replies.update(client.pipeline([("SET", f"key:{random.randrange(KEYS)}", "y" * 1000) for _ in range(20)]))

    with Crew() as crew:
        crew.repeat(overwrite, 0.005)
        time.sleep(10)
        if not control:
            pool.memory[3].kill()
        time.sleep(30)
    return judge(not any(reply.startswith("OOM") for reply in replies), str(replies))


main(case)
