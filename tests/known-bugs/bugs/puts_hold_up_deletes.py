"""A pool is filled with values of 50 KB, and 32 clients go on trying to put more. Four others delete one key after another,
and one reads keys that have just expired. Each repeats what is refused. --down also kills a memory node.

Right: no delete or read is refused. --control stops the puts once the pool is full.
"""

import itertools
import sys
import time
from collections import Counter

from harness.checks import Crew, judge, now
from harness.protocol import Error, Pinned, refused
from harness.script import main
from harness.storage import Store

VALUE = b"x" * 50_000
SECONDS = 20


def case(lab, control):
    store = Store(lab, [96] * 3, compute=1)
    address, numbers = store.compute[0].listen, itertools.count()
    waits, errors = {"DEL": [], "GET": []}, Counter()

    def ask(client, *command):
        (reply,) = client.ask([command]) or [Error("TRYAGAIN closed")]
        if refused(reply):
            client.drop()
        return reply

    def insist(client, name, key):
        began = now()
        while isinstance(reply := ask(client, name, key), Error) and not crew.stopped.is_set():
            errors[f"{name}: {reply[:50]}"] += 1
        waits[name].append(now() - began)

    loader, began = Pinned(address), now()
    loader.ask([("SET", f"brief:{n}", "v", "PX", 100 * n + 100) for n in range(600)])
    while not ask(loader, "SET", f"key:{next(numbers)}", VALUE).startswith("OOM"):
        pass
    if "--down" in sys.argv:
        store.memory[0].kill()
    doomed = itertools.count()
    with Crew() as crew:
        for client in (Pinned(address) for _ in range(0 if control else 32)):
            crew.repeat(lambda client=client: ask(client, "SET", f"key:{next(numbers)}", VALUE), 0.01)
        for client in (Pinned(address) for _ in range(4)):
            crew.repeat(lambda client=client: insist(client, "DEL", f"key:{next(doomed)}"), 0.2)
        crew.repeat(lambda: insist(loader, "GET", f"brief:{int((now() - began) * 10) - 2}"), 0.05)
        time.sleep(SECONDS)
    seen = ", ".join(f"{len(times)} {name}s took up to {max(times):.1f} s" for name, times in waits.items())
    return judge(not errors, f"{seen}; refusals: {dict(errors)}")


main(case)
