"""A client sets 1,500 new keys of 20 KB a second, each to last one second. So a tenth of the pool's room is ever live.

Right: no put is refused. --control gives the keys no deadline, and deletes each a second later.
"""

import time
from collections import Counter

from harness.checks import judge, now
from harness.protocol import Connection, Error
from harness.script import main
from harness.storage import Store

RATE, ROUNDS_A_SECOND, SECONDS = 1500, 20, 30


def case(lab, control):
    store = Store(lab, [224] * 3, compute=1)
    client, value, errors = Connection(store.compute[0].listen, 20), b"x" * 20_000, Counter()
    batch, began = RATE // ROUNDS_A_SECOND, now()
    for turn in range(SECONDS * ROUNDS_A_SECOND):
        numbers = range(turn * batch, (turn + 1) * batch)
        commands = [("SET", f"key:{n}", value, *(() if control else ("PX", 1000))) for n in numbers]
        commands += [("DEL", f"key:{n - RATE}") for n in numbers if control]
        errors.update(reply for reply in client.pipeline(commands) if isinstance(reply, Error))
        if errors:
            break
        time.sleep(max(0, began + (turn + 1) / ROUNDS_A_SECOND - now()))
    took, stored = now() - began, store.ask(store.compute[0], "DBSIZE")
    return judge(not errors, f"after {took:.0f} s, {stored} keys are stored and at most {RATE} live: {dict(errors)}")


main(case)
