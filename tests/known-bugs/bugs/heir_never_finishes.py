"""Three memory nodes have `--bandwidth 40Mbit`, in a pool that is nearly empty. An MSET of 16 MB is acknowledged. At once its
owner and one of its memory nodes are killed, as when a machine that runs both fails.
Right: a survivor serves a small key of that partition within 5 s. The script waits 30 s.
--control makes the same kills 1.5 s later. BANDWIDTH sets another rate.
"""

import os
import time
from pathlib import Path

from harness.checks import Bug, now
from harness.fleet import Fleet
from harness.protocol import Connection, Error
from harness.script import main


def written(node):
    return int(Path(f"/proc/{node.process.pid}/io").read_text().split("wchar:")[1].split()[0])


def wait_for_key(fleet, key, seconds):
    began, seen = now(), set()
    while now() - began < seconds:
        try:
            with Connection(fleet.live()[0].any_key, 4) as link:
                reply = link.call("GET", key)
        except OSError:
            reply = Error("time-out")
        if not isinstance(reply, Error):
            assert reply == b"v", reply
            return now() - began, True, seen
        seen.add(str(reply))
        time.sleep(0.05)
    return now() - began, False, seen


def case(lab, control):
    fleet = Fleet(
        lab, compute=0, mib=256, partitions=32, memory_args=["--bandwidth", os.environ.get("BANDWIDTH", "40Mbit")]
    )
    for _ in range(3):
        fleet.join(any_key=True)
    fleet.settle()
    owner = fleet.owner("{b}small")
    before = [written(node) for node in fleet.memory]
    with Connection(owner.any_key, 30) as link:
        assert link.call("SET", "{b}small", "v") == "OK"
        began = now()
        reply = link.call("MSET", *(word for n in range(4) for word in (f"{{b}}{n}", b"x" * 4_000_000)))
    assert reply == "OK", reply
    print(f"the MSET took {now() - began:.1f} s")
    time.sleep(1.5 * control)
    holder = max(zip(fleet.memory, before), key=lambda it: written(it[0]) - it[1])[0]
    owner.kill()
    holder.kill()
    wait, served, errors = wait_for_key(fleet, "{b}small", 30)
    tries = fleet.logged("its seats to take a new root")
    seen = f"the key was {'served' if served else 'still not served'} after {wait:.1f} s; errors {errors}; {tries} log lines say that a takeover timed out"
    if not served:
        print(fleet.tool("status"))
        holder.start()
        seen += f"; after the memory node's return it took {wait_for_key(fleet, '{b}small', 30)[:2]}"
    if wait > 5:
        raise Bug(seen)
    return seen


if __name__ == "__main__":
    main(case)
