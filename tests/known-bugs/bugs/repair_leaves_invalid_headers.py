"""150 bits flip in the first MiB of one stopped memory node's image. It starts, and `repair` exits 0. Up to five rounds.

Right: `check` then passes. --control flips them in the third MiB.
"""

import random

from harness.checks import Bug, expect
from harness.hosts import Hosts
from harness.script import main

MIB = 1 << 20


def case(lab, control):
    pool, first = Hosts(lab, [1, 2, 3], mib=48), 2 * MIB if control else 0
    pool.fill(4000)
    for turn in range(20):
        pool.fill(500, "other", 8000 + turn)
    for turn in range(5):
        node = pool.memory[turn % 3]
        node.kill()
        image = node.disk / "disk/image"
        content = image.read_bytes()
        with image.open("r+b") as file:
            for place in random.sample([at for at in range(first, first + MIB) if content[at]], 150):
                file.seek(place)
                file.write(bytes([content[place] ^ 4]))
        pool.boot(node)
        expect(pool.do("repair", seconds=20), 0, "repair")
        if pool.do("check"):
            raise Bug(f"in round {turn + 1}, repair exited 0 and check said: {pool.output[-300:]}")
    return "check passed after each of five repairs"


main(case)
