"""A compute node is given copies of three memory nodes, which are down, and a proxy for the fourth. It uses their originals.

Steps: replace three disks of four in turn. Declare copies of all elsewhere, and overwrite keys there. Stop the copies, and
start the original.
Right: no read gives an old value. --control: no proxy. --old: none either, but `OLD_BINARY` replaced the disks.
"""

import os
import sys

from harness.checks import check, expect, judge
from harness.clients import ask_all
from harness.network import text
from harness.node import kill_together
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    binary, is_old = lab.binary, "--old" in sys.argv
    if is_old:
        check(os.environ.get("OLD_BINARY"), "it needs OLD_BINARY")
        lab.binary = os.environ["OLD_BINARY"]
    pool = Pool(lab, memory=4, mib=16, partitions=4)
    keys = pool.fill(40)
    for member, node in enumerate(pool.memory[:3]):
        pool.await_safe()
        pool.destroy(node)
        pool.boot(node)
        expect(pool.do("repair", "--lost", member), 0, "repair")
    pool.stop_compute()
    folders = [node.copy_disk() for node in pool.memory]
    kill_together(pool.memory)
    lab.binary = binary
    copies = [pool.spare(folder=folder) for folder in folders]
    given = [node.listen for node in copies]
    for node in copies:
        expect(pool.do("move-memory", "--address", node, "--pool", ",".join(map(text, given))), 0, "move-memory")
    pool.join(pool=given)
    written = ask_all(pool, {key: ("SET", key, "new") for key in keys}, 15)
    check(written, "the copies took no write")
    kill_together([*pool.compute, *copies])

    for node in pool.memory:
        pool.boot(node)
    fourth = pool.memory[3].listen
    pool.join(pool=[*given[:3], fourth if control or is_old else lab.proxy(fourth).address])
    counts = pool.read(dict.fromkeys(written, b"new"), 8)
    return judge(not counts["stale"] + counts["absent"], str(dict(counts)))


main(case)
