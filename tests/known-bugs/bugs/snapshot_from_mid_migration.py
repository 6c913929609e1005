"""A pool of 0.2.2, which BINARY_0_2 names, is migrated. The command is killed early, one disk is copied, and the command is
run again. After `repair`, that memory node comes back on the copy, and the operator follows the advice.

Right: `migrate` and `repair` bring it back. --control copies the disk before the migration. --unrepaired leaves out the first
`repair`, so that the copy, which lacks no value, has the only copy of some.
"""

import os
import sys

from harness.checks import Bug, check, expect, judge, wait_for
from harness.hosts import Hosts
from harness.network import text
from harness.script import main


def case(lab, control):
    new, lab.binary = lab.binary, os.environ.get("BINARY_0_2")
    check(lab.binary, "it needs BINARY_0_2, a program of release 0.2.2")
    pool = Hosts(lab, [1, 2, 3], 16)
    values, victim = pool.fill(3000), pool.memory[0]
    pool.stop_compute()
    lab.binary = new
    for node in pool.memory:
        node.kill()
        node.command[0] = new
        node.command += ["--delay", "10ms"]  # So that the migration can be caught.
        pool.boot(node)
    if not control:
        migrate = pool.begin("migrate")

        def has_begun():
            return pool.do("status", "--pool", text(victim.listen), lines=0) and "has not finished" in pool.output

        wait_for(has_begun, "the migration begins")
        migrate.kill()
    copy = victim.copy_disk()
    for node in pool.memory:
        node.kill()
        del node.command[-2:]
        pool.boot(node)
    expect(pool.do("migrate"), 0, "the migration")
    pool.start_compute()
    if "--unrepaired" not in sys.argv:
        expect(pool.do("repair", lines=1), 0, "the first repair")

    pool.destroy(victim)
    copy.rename(victim.disk)
    pool.boot(victim)
    pool.do("migrate", lines=1)
    if pool.do("repair", lines=1) and pool.do("repair", lines=1):
        refusal = pool.output.splitlines()[-1]
        accepted = pool.do("accept-loss", "--member", 0, lines=1)
        right = pool.read(values, 4)["right"]
        raise Bug(f"`repair` fails twice, `accept-loss` exits {accepted}, and {right} of 3000 keys are read: {refusal}")
    return judge(pool.read(values)["right"] == len(values), "the node is back")


main(case)
