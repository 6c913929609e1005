"""ioredis gives no library name, as iovalkey 0.4.0 and ioredis 5.4.1 never do. A node joins, and one `INCR` is redirected
from the lister. A second later the program scans every node of `nodes("master")`, three times.

Right: each scan lists all 100 keys. --control: the client gives its name.
"""

import json
import subprocess
import time

from harness.checks import Failure, judge
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.protocol import Connection, owner_in
from harness.script import main

KEYS = 100
PROGRAM = """
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
const [host, port, isNamed] = process.argv.slice(2);
const client = new Cluster([{ host, port }], { redisOptions: { disableClientInfo: !isNamed } });
async function scan() {
  const keys = new Set();
  for (const node of client.nodes("master"))
    for await (const page of node.scanStream({ match: "fixed*", count: 1000 })) page.forEach((key) => keys.add(key));
  return keys.size;
}
for await (const key of createInterface({ input: process.stdin }))
  console.log(JSON.stringify(await (key ? client.incr(key) : scan()).catch(String)));
"""


def steps(program: subprocess.Popen[str]):
    """A key is incremented, and an empty line scans."""

    def step(key=""):
        print(key, file=program.stdin, flush=True)
        return json.loads(program.stdout.readline())

    return step


def fill(cluster):
    """Returns the lister."""
    with Connection(cluster.compute[0].any_key) as client:
        client.pipeline([("SET", f"fixed{n}", 1) for n in range(KEYS)])
    for node in cluster.compute:
        if any(map(cluster.is_lister, node.addresses)):
            return node
    raise Failure("no node lists the keys")


def join(cluster, keys):
    """Returns one of the keys that a new node took. A joiner's slots may come from any node, so several may have to join."""
    for _ in range(5):
        joiner = cluster.add()
        cluster.settle()
        time.sleep(1.5)
        slots = cluster.slots()
        if taken := [key for key in keys if owner_in(slots, key) == joiner.address]:
            return taken[0]
    raise Failure("no joiner took a key from the lister")


def case(lab, control):
    cluster = Cluster(lab)
    keys = cluster.keys_on(lister := fill(cluster), 300)
    step = steps(node_program(lab, PROGRAM, *map(str, lister.address), "named" if control else ""))
    step(keys[0])
    step(join(cluster, keys))
    scans = []
    for _ in range(3):
        time.sleep(1)
        scans.append(step())
    return judge(scans == [KEYS] * 3, f"three scans of {KEYS} keys gave {scans}")


if __name__ == "__main__":
    main(case)
