"""A pool is made with `--hash-bits 2 --segment-size 4KiB`, both within their documented limits, and a third filled with
ordinary values.

Right: `init` refuses those settings, or a put is refused, or all is stored; no compute node crashes.
--control uses `--hash-bits 20`.
"""

import time

from harness.checks import Bug, Failure
from harness.lab import Lab
from harness.script import main
from harness.storage import Store, value_of


def panic(node) -> str:
    return " ".join(node.log.read_text().partition("panicked")[2].splitlines()[:2])


def case(lab: Lab, control: bool) -> str:
    try:
        pool = Store(lab, [96] * 3, ["--hash-bits", "20" if control else "2", "--segment-size", "4KiB"])
    except Failure as refusal:
        if "`init` exited" in str(refusal) and "hash" in str(refusal):
            return f"init refused the settings: {refusal}"
        raise
    stored: dict[str, bytes] = {}
    while len(stored) < 7000:
        values = {f"trip:{n}": value_of(f"trip:{n}", 8000) for n in range(len(stored), len(stored) + 50)}
        replies = pool.insist([("SET", key, value) for key, value in values.items()], 4)
        if set(replies) != {"OK"}:
            break
        stored |= values
    # A release build aborts when it panics. A development build only loses the thread.
    if not any(map(panic, pool.compute)):
        return f"{len(stored)} keys were stored, and no node crashed"
    said = [panic(node) for node in pool.compute]
    for node in pool.compute:
        node.kill()
    heir = pool.add()
    time.sleep(3)
    raise Bug(
        f"after {len(stored)} keys: {max(said)}. A new node, with no client, {'panics' if panic(heir) else 'lives'}"
    )


main(case)
