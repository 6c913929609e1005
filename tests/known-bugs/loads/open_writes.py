"""Owners die under forwarded writes while the pool is frozen, so that the writes "may yet" land: BINARY [ROUNDS [THREADS]].

The clients call themselves ioredis, have writes open in several partitions, and ask for DBSIZE. Some hang up.
Right: every client that stays can count again or is closed, and its first count is final: none of the open writes lands after it.
"""

import signal
import sys
import time
from collections import Counter

from harness.checks import judge, now
from harness.fleet import Fleet
from harness.protocol import Connection, Error
from harness.script import main


def count(client):
    """A connection that has been refused a listing may be closed instead."""
    deadline = now() + 5
    while now() < deadline:
        try:
            if isinstance(reply := client.call("DBSIZE"), int):
                return "counted"
        except ConnectionError:
            return "closed"
        time.sleep(0.02)
    return f"WRONG: {reply}"


def case(lab, _):
    rounds, threads = [*sys.argv[2:], *["3", "1"][len(sys.argv) - 2 :]]
    fleet, seen = Fleet(lab, compute=0, compute_args=["--threads", threads]), Counter()
    door = fleet.join(any_key=True)
    for turn in range(int(rounds)):
        owner = fleet.join()
        fleet.settle()
        with Connection(door.any_key) as other:
            other.pipeline([("SET", f"listed:{n}", 1) for n in range(50)])
        keys = fleet.keys_on(owner, 120, f"{turn}:%d")
        clients = [(Connection(door.address if n % 2 else door.any_key, 15), keys[n::12]) for n in range(12)]
        for client, own in clients:
            client.call("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
            client.call("SCAN", 1, "COUNT", 1000)  # The cluster port then forwards, and does not redirect.
        for node in fleet.memory:
            node.freeze()
        for client, own in clients:
            client.send([("APPEND", key, "a") for key in own])
        time.sleep(0.3)
        owner.freeze() if turn % 2 else owner.kill()
        for client, own in clients:
            seen.update(str(client.read())[-24:] for _ in own)
        for client, _ in clients[8:]:
            client.close()
        for client, _ in clients[:4]:
            seen["WRONG: counted while the pool was frozen"] += not isinstance(client.call("DBSIZE"), Error)
        for node in [*fleet.memory, *([owner] if turn % 2 else [])]:
            node.signal(signal.SIGCONT)
        first = []
        for n, (client, own) in enumerate(clients[:8]):
            port, outcome = "cluster" if n % 2 else "any-key", count(client)
            seen[f"{outcome} on the {port} port"] += 1
            if outcome != "counted":
                continue
            with Connection(door.any_key) as other:
                first += zip(own, other.pipeline([("GET", key) for key in own]), strict=True)
        time.sleep(1.5)
        with Connection(door.any_key) as other:
            for key, value in first:
                last = other.call("GET", key)
                seen[
                    f"stayed {value}" if last == value and value in (None, b"a") else f"WRONG: {value}, then {last}"
                ] += 1
        for client, _ in clients:
            client.close()
        owner.kill()
    return judge(not any(name.startswith("WRONG") for name in +seen) and not fleet.logged("panicked"), str(dict(+seen)))


main(case)
