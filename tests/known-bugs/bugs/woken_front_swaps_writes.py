"""The only compute node is paused as a virtual machine is, so that none of its clocks counts the pause. A client connects, sends
`SET key old`, times out and hangs up. It sends `SET key new` to the same place, on a connection that it already had. The node wakes.

Right: the key is new once that is acknowledged. --gateway pauses a gateway instead. --control pauses it with its clocks running.
--shared: the pool is on three machines, of which the paused one runs a memory node too. --alone: it runs the whole pool.
--late-clock: a memory node stalls just before the pause, and tells the time at its end.
"""

import signal
import struct
import sys
import time

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.libraries import PROJECT
from harness.network import free_address, text
from harness.protocol import Connection
from harness.script import main

ROUNDS, KEYS = 10 if "--late-clock" in sys.argv else 4, [f"key:{n}" for n in range(8)]


def case(lab, control):
    shim, skew = lab.folder / "stopped.so", lab.folder / "skew"
    lab.run("cc", "-shared", "-fPIC", "-o", str(shim), str(PROJECT / "crates/tenure/tests/audit/skewed_clock.c"))
    skew.write_bytes(bytes(24))
    env = {"LD_PRELOAD": str(shim), "CLOCK_SKEW_FILE": str(skew), "CLOCKS_MAY_STOP": "1"}
    cluster, has_gateway = Cluster(lab, compute=0, mib=48, partitions=8), "--gateway" in sys.argv
    paused = cluster.memory[: 1 if "--shared" in sys.argv else 3 if "--alone" in sys.argv else 0]
    for node, machine in zip(cluster.memory, lab.machines(0, 0, 0)) if paused else []:
        node.kill()
        node.env = env if node in paused else machine
        node.start()
    front = cluster.add(env={} if has_gateway else env)
    cluster.settle()
    if has_gateway:
        front = cluster.node(["gateway", "--cluster", text(front.address)], free_address())
        front.env = env
        front.start()
        front.wait_listening()
    paused.append(front)
    stood_still_ns, undone, kept = 0, 0, Connection(front.listen)
    for _ in range(ROUNDS):
        time.sleep(1.5)
        expect(kept.pipeline([("SET", key, "first") for key in KEYS]), ["OK"] * len(KEYS), "writes before the pause")
        if "--late-clock" in sys.argv:
            cluster.memory[2].freeze()
            time.sleep(0.5)
        for node in paused:
            node.freeze()
        time.sleep(0.01)  # For their other threads.
        stopped_at, clients = time.monotonic_ns(), [Connection(front.listen) for _ in KEYS]
        for client, key in zip(clients, KEYS):
            client.send([("SET", key, "old")])
        time.sleep(0.25)
        for client in clients:
            client.close()
        kept.send([("SET", key, "new") for key in KEYS])
        if "--late-clock" in sys.argv:
            cluster.memory[2].signal(signal.SIGCONT)
        time.sleep(0.05)
        stood_still_ns += 0 if control else time.monotonic_ns() - stopped_at
        with skew.open("r+b") as file:
            file.write(struct.pack("qqq", 0, 0, stood_still_ns))
        for node in paused:
            node.signal(signal.SIGCONT)
        acknowledged = [key for key in KEYS if kept.read() == "OK"]
        time.sleep(0.5)
        undone += sum(kept.call("GET", key) != b"new" for key in acknowledged)
    return judge(not undone, f"{undone} of {ROUNDS * len(KEYS)} acknowledged SETs were undone")


main(case)
