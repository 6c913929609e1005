"""One of three memory nodes is slow (`--delay 30ms`). A key's owner is killed, and a client asks the survivors for a small key.
Right: it is answered within 5 s.

By default `init` has its default settings, and the kill follows an acknowledged MSET of 16 MB to the key's partition.
With --idle all values are small, the partition has 400,000 keys, and nothing has been written for 3 s.
--control has no slow node. With DELAY=100ms the node is slow enough to be avoided, and the wait is short too.
"""

import os
import sys
import time

from harness.checks import Bug, now
from harness.fleet import Fleet
from harness.protocol import Connection, Error
from harness.script import main

IDLE = "--idle" in sys.argv


def send(node, commands):
    with Connection(node.any_key, 30) as link:
        for at in range(0, len(commands), 1):
            for _ in range(100):
                if not isinstance(reply := link.call(*commands[at]), Error):
                    break
                time.sleep(0.1)
            assert reply == "OK", reply


def mset(tag, keys, size):
    return ["MSET", *(word for n in keys for word in (f"{{{tag}}}{n}", b"x" * size))]


def case(lab, control):
    delay = os.environ.get("DELAY", "0s" if control else "30ms")
    fleet = Fleet.__new__(Fleet)
    fleet.lab, fleet.tls, fleet.trust, fleet.identity = lab, None, [], []
    fleet.compute, fleet.memory, fleet.leaving, fleet.compute_args, fleet.seeds = [], [], [], [], lab.folder / "seeds"
    for n in range(3):
        fleet.start_memory(256, ["--delay", delay] if n == 1 else [])
    fleet.pool = [node.listen for node in fleet.memory]
    print(fleet.tool("init").strip())
    for _ in range(3):
        fleet.join(any_key=True)
    fleet.settle()
    waits = []
    for tag in "bcfade":
        key = f"{{{tag}}}small"
        owner = fleet.owner(key)
        send(owner, [("SET", key, "v")])
        if IDLE:
            send(owner, [mset(tag, range(at, at + 20000), 1) for at in range(0, 400_000, 20000)])
            time.sleep(3)
            send(owner, [mset(tag, range(at, at + 100), 1000) for at in range(0, 9000, 100)])
            time.sleep(3)
        owner = fleet.owner(key)
        if not IDLE:
            send(owner, [mset(tag, range(4), 4_000_000)])
        owner.kill()
        began, seen = now(), set()
        while now() - began < 40:
            try:
                with Connection(fleet.live()[0].any_key, 1) as link:
                    reply = link.call("GET", key)
            except OSError:
                reply = Error("time-out")
            if not isinstance(reply, Error):
                break
            seen.add(str(reply))
            time.sleep(0.02)
        waits.append(round(now() - began, 2))
        assert reply == b"v" or isinstance(reply, Error), reply
        print(tag, waits[-1], seen, "lags logged:", fleet.logged("lags"), flush=True)
        if sum(wait > 5 for wait in waits) >= 2:
            break
        fleet.join(any_key=True)
        fleet.settle()
    took = sorted(
        int(line.split("took_ms=")[1].split()[0])
        for node in fleet.compute
        for line in node.log.read_text().splitlines()
        if "took_ms=" in line
    )
    seen = f"with one node at {delay}, the key waited {waits} s; the longest took_ms are {took[-3:]}"
    if max(waits) > 5:
        raise Bug(seen)
    return seen


if __name__ == "__main__":
    main(case)
