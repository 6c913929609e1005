"""Steps one machine's wall clock to and fro while nodes are killed and paused: BINARY [name=value ...].

Each machine runs a memory node and a compute node. No key may expire early, or come back once seen expired. While every
memory node answers, none may outlive its lifetime either, and `TIME` must be right. `SETTINGS` lists the names.
"""

import itertools
import random
import signal
import struct
import sys
import time
import uuid
from collections import Counter

from harness.checks import Crew, judge, now
from harness.protocol import Error, Pinned
from harness.script import main
from harness.storage import Store

SETTINGS = {"seconds": 40, "seed": 1, "machines": 3, "threads": 1, "memory_faults": 1, "compute_faults": 1}
OFFSETS_MS = [0, 700, -700, 3000, -3000, 3_600_000, -3_600_000, -(10**12)]
SLACK = 0.3


def case(lab, _):
    o = SETTINGS | {name: int(value) for name, value in (word.split("=") for word in sys.argv[2:])}
    dice, shim = random.Random(o["seed"]), lab.shim("clock")
    store = Store(lab, [64] * o["machines"], compute=0)
    folders = [lab.folder / f"machine-{n}" for n in range(o["machines"])]
    for node, folder in zip(store.memory, folders):
        folder.mkdir()
        (folder / "boot-id").write_text(f"{uuid.uuid4()}\n")
        (folder / "offset").write_bytes(bytes(8))
        node.kill()
        node.env = {"LD_PRELOAD": shim, "MACHINE": str(folder)}
        node.start()
    for node in store.memory:
        store.add(env=node.env | {"TENURE_THREADS": str(o["threads"])})
    store.await_ok()
    counts, wrong, numbers, whole_since = Counter(), [], itertools.count(), [now()]

    def ask(clients, *command):
        client, began = dice.choice(clients), now()
        (reply,) = client.ask([command]) or [Error("closed")]
        counts[reply[:60] if isinstance(reply, Error) else "answers"] += 1
        if isinstance(reply, Error):
            client.drop()
        return reply, began, now()

    def live_and_die(clients):
        key, life = f"key:{next(numbers)}", dice.choice([0.4, 1, 2])
        reply, sent, answered = ask(clients, "SET", key, "v", "PX", int(life * 1000))
        was_gone = False
        while reply == "OK" and now() < answered + life + 2 * SLACK:
            found, began, ended = ask(clients, "EXISTS", key)
            if found == 0 and ended < sent + life - SLACK:
                wrong.append(f"a key of {life} s was gone after {ended - sent:.2f} s")
            if found == 1 and was_gone:
                wrong.append("an expired key came back")
            if found == 1 and began > answered + life + SLACK and sent > whole_since[0]:
                wrong.append(f"a key of {life} s lived for {began - answered:.2f} s")
            was_gone |= found == 0
            time.sleep(0.02)

    def tell_time(clients):
        before = time.time()
        reply, sent, _ = ask(clients, "TIME")
        told = int(reply[0]) + int(reply[1]) / 1e6 if isinstance(reply, list) else before
        if not before - SLACK < told < time.time() + SLACK and sent > whole_since[0]:
            wrong.append(f"TIME was off by {told - before:.1f} s")

    def step_clock():
        with (folders[0] / "offset").open("r+b") as file:
            file.write(struct.pack("q", dice.choice(OFFSETS_MS)))
        time.sleep(dice.choice([0.05, 0.5, 2, 4]))

    def strike(nodes):
        node, is_memory = dice.choice(nodes), nodes is store.memory
        if is_memory:
            whole_since[0] = float("inf")
        node.freeze() if dice.random() < 0.5 else node.kill()
        time.sleep(dice.choice([0.05, 0.3, 2]))
        node.signal(signal.SIGCONT) if node.running() else node.start()
        if is_memory:
            store.await_ok("safe_to_stop_a_memory_node")
            whole_since[0] = now() + 1

    with Crew() as crew:
        for step in [live_and_die] * 24 + [tell_time]:
            clients = [Pinned(node.any_key, 1) for node in store.compute]
            crew.repeat(lambda step=step, clients=clients: step(clients), 0.01)
        crew.repeat(step_clock)
        for nodes in [store.memory] * o["memory_faults"] + [store.compute] * o["compute_faults"]:
            crew.repeat(lambda nodes=nodes: strike(nodes), 2)
        time.sleep(o["seconds"])
    return judge(not wrong, f"{len(wrong)} wrong {wrong[:3]}, {next(numbers)} keys, {dict(counts)}")


main(case)
