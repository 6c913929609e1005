"""Six memory nodes on one host are about half full. The operator begins to spread them, and moves one to a second host.

Right: `move-memory` refuses, as `add-memory` does for such a node, or overwrites go on. --control moves it within the host.
"""

from collections import Counter

from harness.checks import judge
from harness.clients import Client
from harness.hosts import Hosts
from harness.network import free_address
from harness.script import main


def case(lab, control):
    pool = Hosts(lab, [1] * 6)
    values = pool.fill(45_000)
    pool.await_safe()
    node = pool.memory[5]
    node.kill()
    node.listen = free_address("127.0.0.1" if control else "127.0.0.2")
    pool.boot(node)
    if pool.do("move-memory", "--address", node):
        return f"it refused: {pool.output}"
    said, client, replies = pool.output.strip(), Client(pool), Counter()
    commands = [("SET", key, value) for key, value in values.items()] * 2
    for start in range(0, len(commands), 500):
        replies.update(reply[:60] for reply in client.many(commands[start : start + 500]))
        if replies.total() - replies["OK"] > 1000:
            break
    return judge(set(replies) == {"OK"}, f"move-memory exited 0 with {said!r}, and overwrites got {dict(replies)}")


main(case)
