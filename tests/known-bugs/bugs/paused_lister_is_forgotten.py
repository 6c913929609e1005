"""A sweeper that uses ioredis 6.2.0, with its defaults, scans every node of `nodes("master")` again and again. The lister
has two threads, and pauses for 120 to 170 ms, which is about when its takeover begins. That is tried up to 30 times, each with a new sweeper.

Right: each scan lists all 100 keys, or fails. --control: nothing pauses.
"""

import json
import random
import signal
import time

from bugs.scan_after_redirect import KEYS, fill
from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.protocol import Connection
from harness.script import main

PROGRAM = """
import { setTimeout as sleep } from "node:timers/promises";
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
const [host, port] = process.argv.slice(2);
const client = new Cluster([{ host, port }]).on("error", () => {});
await client.ping();
async function scan() {
  const keys = new Set(), nodes = client.nodes("master");
  for (const node of nodes)
    for await (const page of node.scanStream({ match: "fixed*", count: 1000 })) page.forEach((key) => keys.add(key));
  return nodes.length ? keys.size : "no nodes";
}
let latest = await scan().catch(String);
createInterface({ input: process.stdin }).on("line", () => console.log(JSON.stringify(latest)));
console.log("ready");
for (;; await sleep(20)) latest = await scan().catch(String);
"""


def case(lab, control):
    cluster = Cluster(lab, compute=0)
    for _ in range(3):
        cluster.add(env={"TENURE_THREADS": "2"})
    cluster.settle()
    fill(cluster)
    for attempt in range(3 if control else 30):
        cluster.settle()
        sweeper = node_program(lab, PROGRAM, *map(str, cluster.compute[0].address))
        sweeper.stdout.readline()

        def latest(seconds):
            time.sleep(seconds)
            print(file=sweeper.stdin, flush=True)
            return json.loads(sweeper.stdout.readline())

        # GLIDE's map gives slot 0 to the present lister.
        with Connection(cluster.compute[0].address) as client:
            _, ((_, _, (_, port, _)), *_) = client.pipeline(
                [("CLIENT", "SETINFO", "LIB-NAME", "glide"), ("CLUSTER", "SLOTS")]
            )
        lister = next(node for node in cluster.compute if port in (address[1] for address in node.addresses))
        pause = random.uniform(0.12, 0.17)
        if not control:
            lister.signal(signal.SIGSTOP)
            time.sleep(pause)
            lister.signal(signal.SIGCONT)
        if isinstance(first := latest(1), int) and first != KEYS:
            seen = f"scans of {KEYS} keys gave {first} after 1 s, and {latest(5)} after 6 s"
            raise Bug(f"after pause {attempt + 1}, of {pause * 1000:.0f} ms, {seen}")
        sweeper.kill()
    return f"every scan was complete or failed, in {attempt + 1} tries"


main(case)
