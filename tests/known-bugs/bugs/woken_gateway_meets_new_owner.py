"""A gateway is paused as a virtual machine is, so that none of its clocks counts the pause. A client connects, sends `SET key old`,
times out and hangs up. `SET key new` is acknowledged at the key's owner. That owner is restarted, and the gateway wakes.

Right: the key stays new. --unused: no node fails, and the gateway has never sent that owner anything.
--any-key pauses a compute node's port instead. --control pauses the process with its clocks running.
--beside: the node that the gateway follows is on its machine, and is paused with it.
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

ROUNDS, KEYS = 3, 8


def case(lab, control):
    shim, skew = lab.folder / "stopped.so", lab.folder / "skew"
    lab.run("cc", "-shared", "-fPIC", "-o", str(shim), str(PROJECT / "crates/tenure/tests/audit/skewed_clock.c"))
    env = {"LD_PRELOAD": str(shim), "CLOCK_SKEW_FILE": str(skew), "CLOCKS_MAY_STOP": "1"}
    cluster, is_unused, undone = Cluster(lab, compute=0, mib=48, partitions=8), "--unused" in sys.argv, 0
    machines = lab.machines(0, 0, 0)
    for node, machine in zip(cluster.memory, machines):
        node.kill()
        node.env = machine
        node.start()
    skew.write_bytes(bytes(24))
    seed, owner = cluster.add(env=env if "--beside" in sys.argv else machines[1]), cluster.add(env=machines[0])
    beside = [seed] * ("--beside" in sys.argv)
    for _ in range(ROUNDS):
        for node in beside:
            node.kill()
        skew.write_bytes(bytes(24))
        for node in beside:
            node.start()
        seed.wait_listening()
        if "--any-key" in sys.argv:
            front = cluster.add(env=env)
            entrance = front.any_key
        else:
            front = cluster.node(["gateway", "--cluster", text(seed.address)], entrance := free_address())
            front.env = env
            front.start()
        front.wait_listening()
        time.sleep(1)
        cluster.settle()
        keys = cluster.keys_on(owner, KEYS)
        with Connection(entrance) as client:
            expect(client.call("SET", cluster.keys_on(seed if is_unused else owner, 1)[0], "first"), "OK", "a write")
        time.sleep(0.3)
        for node in [*beside, front]:
            node.freeze()
        time.sleep(0.01)  # For their other threads.
        stopped_at, clients = time.monotonic_ns(), [Connection(entrance) for _ in keys]
        for client, key in zip(clients, keys):
            client.send([("SET", key, "old")])
        time.sleep(0.21)
        for client in clients:
            client.close()
        with Connection(owner.listen) as client:
            expect(client.pipeline([("SET", key, "new") for key in keys]), ["OK"] * KEYS, "the later writes")
        if not is_unused:
            owner.kill()
            owner.start()
            time.sleep(1)
            cluster.settle()
        with skew.open("r+b") as file:
            file.write(struct.pack("qqq", 0, 0, 0 if control else time.monotonic_ns() - stopped_at))
        for node in [*beside, front]:
            node.signal(signal.SIGCONT)
        time.sleep(1)
        with Connection(owner.any_key) as client:
            undone += sum(client.call("GET", key) != b"new" for key in keys)
        front.kill()
    return judge(not undone, f"{undone} of {ROUNDS * KEYS} acknowledged SETs were undone")


main(case)
