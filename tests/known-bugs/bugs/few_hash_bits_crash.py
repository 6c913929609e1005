"""A pool is made with `--hash-bits 2 --segment-size 4KiB`, both within their documented limits, and a third filled with
ordinary values.

Right: `init` refuses those settings, or a put is refused, or all is stored; no compute node exits.
--control uses `--hash-bits 20`.
"""

import time

from harness.checks import Bug, Failure, now
from harness.lab import Lab
from harness.script import main
from harness.storage import Store, value_of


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
    if all(node.running() for node in pool.compute):
        return f"{len(stored)} keys were stored, and no node exited"
    said = [line for node in pool.compute for line in node.log.read_text().splitlines()[-4:] if "panicked" in line]
    lives = []
    for _ in range(3):
        node, start = pool.add(), now()
        while node.running() and now() - start < 8:
            time.sleep(0.05)
        lives.append("lives" if node.running() else f"aborts after {now() - start:.1f} s")
    raise Bug(
        f"after {len(stored)} keys the compute nodes' exit statuses are {[node.process.poll() for node in pool.compute[:2]]}: "
        f"{said[:1]}. Three new ones in turn, with no client: {lives}"
    )


main(case)
