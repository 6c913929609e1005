"""A cluster client sends `INCR`s of 20 keys, a few each millisecond, and awaits none. Up to four nodes join.
It is ioredis, or with a flag --node-redis or --glide, with its defaults.

Right: each key's counts rise in the order in which its commands were given. --control: no node joins.
"""

import sys
import time

from bugs.scan_after_redirect import steps
from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.script import main

PROGRAM = """
import { createInterface } from "node:readline";
import { GlideClusterClient, Logger } from "@valkey/valkey-glide";
import { Cluster } from "ioredis";
import { createCluster } from "redis";
const [library, host, port] = process.argv.slice(2), ignore = () => {};
Logger.init("off");
const client = await {
  "--ioredis": () => new Cluster([{ host, port }]).on("error", ignore),
  "--node-redis": () => createCluster({ rootNodes: [{ url: `redis://${host}:${port}` }] }).on("error", ignore).connect(),
  "--glide": () => GlideClusterClient.createClient({ addresses: [{ host, port: +port }], requestTimeout: 5000 }),
}[library]();
const counts = Array.from({ length: 20 }, () => []);
await Promise.all(counts.map((_, key) => client.get(`k${key}`)));
setInterval(() => {
  for (let n = 0; n < 5; n++) {
    const key = Math.floor(Math.random() * counts.length), turn = counts[key].push(undefined) - 1;
    client.incr(`k${key}`).then((count) => (counts[key][turn] = count), ignore);
  }
}, 1);
const swaps = (row) => row.filter((count, turn) => count < row[turn - 1]).length;
for await (const _ of createInterface({ input: process.stdin }))
  console.log(JSON.stringify([counts.map(swaps).reduce((a, b) => a + b), counts.flat().length]));
"""


def case(lab, control):
    cluster = Cluster(lab, compute=1)
    library = next((flag for flag in sys.argv if flag in ("--node-redis", "--glide")), "--ioredis")
    count = steps(node_program(lab, PROGRAM, library, *map(str, cluster.entrance(cluster.compute[0].address))))
    count()
    for joins in range(1, 5):
        if not control:
            cluster.add()
            cluster.settle()
        time.sleep(2)
        swaps, sent = count()
        if swaps:
            raise Bug(
                f"after {0 if control else joins} joins, {swaps} of {sent} INCRs had run before the one ahead of them"
            )
    return f"all {sent} ran in turn"


main(case)
