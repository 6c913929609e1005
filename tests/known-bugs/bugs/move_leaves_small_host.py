"""A pool has three memory nodes on each of two hosts, and is about half full. Two are moved from one host to the other.

Right: `move-memory` refuses, or every key can still be overwritten. --control moves them within their host.
"""

import time

from harness.checks import judge
from harness.network import free_address
from harness.protocol import Connection, Error, owner_in
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, [1, 1, 1, 2, 2, 2])
    values = pool.fill(45_000)
    pool.await_safe()
    for node in pool.memory[4:]:
        node.kill()
        node.listen = free_address("127.0.0.2" if control else "127.0.0.1")
        pool.boot(node)
        if pool.do("move-memory", "--address", node):
            return f"the move was refused: {pool.output[-200:]}"
        time.sleep(2)
    slots, keys = pool.slots(), list(values) * 2
    clients = {node.address: Connection(node.address, 15) for node in pool.live()}
    for start in range(0, len(keys), 200):
        for address, client in clients.items():
            own = [key for key in keys[start : start + 200] if owner_in(slots, key) == address]
            replies = client.pipeline([("SET", key, values[key]) for key in own])
            errors = [reply for reply in replies if isinstance(reply, Error)]
            judge(not errors, f"both moves exited 0, and after {start} overwrites a put got {errors[:1]}")
    return "every key was overwritten twice"


main(case)
