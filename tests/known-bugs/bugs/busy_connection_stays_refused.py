"""After an outage has ended, a gateway refuses every write of a busy connection, for as long as that stays busy.

200 tasks share one connection. Each awaits its command: an `MGET` of two slots, or one time in twenty a `SET`.
The only compute node is killed, and is started again once an `MGET` has got `TRYAGAIN`.
Right: no request that is sent 5 to 10 s after that gets an error. --control: the node is started again after 1 s.
--ioredis: the client is ioredis, with its defaults.
"""

import collections
import json
import random
import sys
import time

from harness.checks import Crew, check, expect, judge, wait_for
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.protocol import Connection, Error
from harness.script import main

TASKS = 200
PROGRAM = """
import Redis from "ioredis";
const [host, port, tasks] = process.argv.slice(2);
const client = new Redis({ host, port }), key = () => `trip:${Math.floor(Math.random() * 100000)}`;
for (let task = 0; task < tasks; task++) (async () => {
  for (;;) {
    const [at, name] = [Date.now() / 1000, Math.random() < 0.05 ? "SET" : "MGET"];
    console.log(JSON.stringify([at, name, await client.call(name, key(), key()).then(() => "", (error) => error.message)]));
  }
})();
"""


def plain_client(address):
    """Returns a function that gives the next outcome: when the request was sent, its name, and its error if any."""
    shared, sent = Connection(address, 30), collections.deque()

    def send():
        sent.append((time.time(), "SET" if random.random() < 0.05 else "MGET"))
        shared.send([[sent[-1][1], *(f"trip:{random.randrange(100_000)}" for _ in range(2))]])

    def next_outcome():
        reply = shared.read()
        send()
        return *sent.popleft(), reply if isinstance(reply, Error) else ""

    for _ in range(TASKS):
        send()
    return next_outcome


def ioredis_client(lab, address):
    program = node_program(lab, PROGRAM, *map(str, address), str(TASKS))
    return lambda: json.loads(program.stdout.readline())


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=48, partitions=16, memory_args=["--delay", "500us"])
    gateway, node, outcomes = cluster.start_gateway(), cluster.compute[0], []
    next_outcome = ioredis_client(lab, gateway.listen) if "--ioredis" in sys.argv else plain_client(gateway.listen)
    with Crew() as crew:
        crew.repeat(lambda: outcomes.append(next_outcome()))
        wait_for(lambda: len(outcomes) > 2 * TASKS, "the tasks run")
        check(not any(error for *_, error in outcomes), "there were errors before the fault")
        node.kill()
        if control:
            time.sleep(1)
        else:
            wait_for(lambda: any(name == "MGET" and error for _, name, error in outcomes), "an MGET is refused", 20)
        node.start()
        began = time.time()
        time.sleep(5)
        expect(cluster.ask(gateway, "SET", "trip:1", "v"), "OK", "a write on a new connection")
        time.sleep(6)
    late = [(name, error) for at, name, error in outcomes if began + 5 < at < began + 10]
    writes, errors = [error for name, error in late if name == "SET"], [error for _, error in late if error]
    check(writes, "no write was answered")
    seen = f"5 to 10 s after the outage, {sum(map(bool, writes))} of {len(writes)} writes were refused"
    return judge(not errors, f"{seen}, and {len(errors)} of all {len(late)} requests {errors[-1:]}")


main(case)
