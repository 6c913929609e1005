"""A pool of three nodes holds what the sizing rule allows: twice the data is under 80% of two nodes. A fifth of the keys are never
written again, and the others are overwritten. One memory node is killed, and nobody runs `repair`. It stays down after the
garbage on the other two's own segments has been used up.

Right: no unchanged value appears on a memory node that did not hold it. The script looks in the nodes' files.
--control kills no node.
"""

import random
import re
import signal
from typing import Any

from harness.checks import Bug
from harness.lab import Lab
from harness.node import Node
from harness.script import main
from harness.storage import Store, tally, value_of

COLD, HOT = 10_000, 40_000


def held_by(node: Node) -> set[bytes]:
    """Every unchanged value that is, or has been, in its journal or image."""
    node.freeze()
    found = {
        name
        for file in ("journal", "image")
        for name in re.findall(rb"<cold:(\d+)>", (node.disk / "disk" / file).read_bytes())
    }
    node.signal(signal.SIGCONT)
    return found


def case(lab: Lab, control: bool) -> str:
    pool = Store(lab, [64] * 3)
    keys = [f"cold:{n}" for n in range(COLD)] + [f"hot:{n}" for n in range(HOT)]
    random.shuffle(keys)
    pool.put_all({key: value_of(key, 1000) for key in keys})
    staying = pool.memory[::2]
    before = [held_by(node) for node in staying]
    pool.await_ok("safe_to_stop_a_memory_node")
    if not control:
        pool.memory[1].kill()
    replies: list[Any] = []
    for _ in range(300):
        replies += pool.insist([("SET", f"hot:{random.randrange(HOT)}", b"x" * 1000) for _ in range(500)], 5, 500)
    # A name can be split where a file's ring wraps or a block is written back, so a few are no proof.
    arrived = [len(held_by(node) - had) for node, had in zip(staying, before)]
    seen = (
        f"after {tally(replies)} overwrites of other keys, memory nodes 0 and 2 hold {arrived} of the {COLD} unchanged "
        f"values that they did not before; relocated_bytes is {pool.reading('relocated_bytes')}"
    )
    if sum(arrived) > 50:
        raise Bug(seen)
    return seen


main(case)
