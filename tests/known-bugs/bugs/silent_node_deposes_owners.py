"""While one memory node is paused, healthy compute nodes take partitions from each other, and clients get errors.

Three memory nodes hold as much as the production guide allows with one left out, and clients overwrite it. One memory
node is paused for 5 s, and then each of the others in turn. No compute node has a fault.

Right: no partition is taken over. --control kills the memory node instead, so that its links are not silent.
"""

import contextlib
import random
import re
import signal
import time
from collections import Counter

from harness.checks import Bug, Crew
from harness.protocol import Connection, Error
from harness.script import main
from harness.storage import Store

MIB, PARTITIONS, VALUE = 64, 16, b"v" * 1000
KEYS = int(2 * (MIB << 20) * 0.8 / 2 / (len(VALUE) + 32))


def case(lab, control):
    pool = Store(lab, [MIB] * 3, ["--partitions", str(PARTITIONS)], 3)
    pool.put_all({f"k{n}": VALUE for n in range(KEYS)}, 400)
    errors = []

    def overwrite():
        with contextlib.suppress(OSError), Connection(random.choice(pool.compute).any_key, 20) as client:
            keys = [f"k{random.randrange(KEYS)}" for _ in range(400)]
            replies = client.pipeline([("SET", key, VALUE) for key in keys])
            errors.extend(reply for reply in replies if isinstance(reply, Error))

    def taken():
        logs = "".join(node.log.read_text() for node in pool.compute)
        return re.findall(r"took over a partition .* from=.* cause=(\w+)", logs)

    with Crew() as crew:
        for _ in range(4):
            crew.repeat(overwrite)
        time.sleep(4)
        before = len(taken())
        for node in pool.memory:
            if control:
                node.kill()
            else:
                node.freeze()
            time.sleep(5)
            if control:
                node.start()
            else:
                node.signal(signal.SIGCONT)
            if takeovers := taken()[before:]:
                break
            time.sleep(4)
    kinds = dict(Counter(reply[:36] for reply in errors))
    if takeovers:
        causes = dict(Counter(takeovers))
        raise Bug(f"takeovers from healthy nodes: {causes}; errors: {kinds}")
    return f"no takeover; errors: {kinds}"


main(case)
