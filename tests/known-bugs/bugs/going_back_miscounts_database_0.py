"""Upgrades from OLD_BINARY, which is 0.4.0, begins to use database 3 once every node is new, and goes back.

Right: DBSIZE counts only database 0's keys. --control first selects database 3 before the upgrade.
"""

import os

from harness.checks import check, judge
from harness.protocol import Connection
from harness.script import main
from harness.tools import Pool


def restart_compute(pool, binary):
    """Returns a gateway of that release."""
    pool.lab.binary = binary
    for node in pool.live():
        pool.add()
        pool.start_compute(0)
        node.drain()
    return pool.start_gateway(*[node.address for node in pool.live()])


def case(lab, control):
    check("OLD_BINARY" in os.environ, "it needs OLD_BINARY")
    new, old = lab.binary, os.environ["OLD_BINARY"]
    lab.binary = old
    pool = Pool(lab, [1, 2, 3])
    pool.fill(100)
    if control:
        check(pool.ask(pool.live()[0], "SELECT", 3) == "OK", "the database is selected")
    for node in pool.memory:
        node.kill()
        node.command[0] = new
        pool.boot(node)
        pool.await_safe()
    gateway = restart_compute(pool, new)
    with Connection(gateway.listen) as client:
        replies = client.pipeline([("SELECT", 3), *[("SET", f"session:{n}", n) for n in range(10)]])
    check(set(replies) == {"OK"} and pool.ask(gateway, "DBSIZE") == 100, "the new release counts rightly")
    gateway.kill()

    gateway = restart_compute(pool, old)
    count, listed = pool.ask(gateway, "DBSIZE"), len(pool.ask(gateway, "KEYS", "*"))
    return judge(count == listed, f"after going back, DBSIZE is {count}, and KEYS lists {listed}")


main(case)
