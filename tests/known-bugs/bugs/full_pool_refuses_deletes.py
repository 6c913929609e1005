"""Three memory nodes of 416 MiB, with default settings, are filled with values of 1 KB until puts get OOM. One memory node is
killed. Clients then delete keys all over the key space, as the OOM error tells them to.

Right: every delete is served. The script repeats a refused one for 20 s.
--control kills no node. Needs 2 GB of disk and 2 GB of memory.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.checks import Bug, Failure, now
from harness.lab import Lab
from harness.protocol import Connection, Error, owner_in, slot_of
from harness.script import main
from harness.storage import Store, tally

PARTS = 64


def fill(pool: Store) -> list[str]:
    keys, value, refused_in_a_row = [], b"x" * 1000, 0
    for start in range(0, 900_000, 2000):
        names = [f"trip:{n}" for n in range(start, start + 2000)]
        taken = [
            name for name, reply in zip(names, pool.once([("SET", name, value) for name in names])) if reply == "OK"
        ]
        keys += taken
        refused_in_a_row = refused_in_a_row + 1 if len(taken) < 200 else 0
        if refused_in_a_row == 3:
            return keys
        time.sleep(0.06 if len(taken) < len(names) else 0)
    raise Failure("the pool never filled")


def case(lab: Lab, control: bool) -> str:
    pool = Store(lab, [416] * 3)
    keys = fill(pool)
    print(f"{pool.made.strip()} It took {len(keys)} keys.")
    if not control:
        pool.memory[1].kill()
    random.shuffle(keys)
    parts = [[] for _ in range(PARTS)]
    for key in keys:
        parts[slot_of(key) * PARTS // 16384].append(key)

    def ask(verb: str, key: str) -> Any:
        try:
            with Connection(owner_in(slots, key), 8) as connection:
                return connection.call(verb, key)
        except OSError:
            return Error("closed")

    with ThreadPoolExecutor(PARTS) as threads:
        for turn in range(120):
            left, start = [part.pop() for part in parts], now()
            while left:
                slots = pool.slots()
                replies = dict(zip(left, threads.map(lambda key: ask("DEL", key), left)))
                left = [key for key, reply in replies.items() if isinstance(reply, Error)]
                if left and now() - start > 20:
                    reads = tally(threads.map(lambda key: ask("GET", key), left))
                    space = {member: (it["free"], it["reserved"]) for member, it in pool.report()["space"].items()}
                    raise Bug(
                        f"after {turn * PARTS} deletes, {len(left)} of {PARTS} more were refused for {now() - start:.0f} s: "
                        f"{tally(replies.values())}. GET of them gives {reads}. Free and reserved segments: {space}"
                    )
    return f"{120 * PARTS} deletes were served"


main(case)
