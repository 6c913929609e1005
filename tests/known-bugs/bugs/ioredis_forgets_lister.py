"""A sweeper that uses ioredis 6.2.0, with its defaults, scans every node of `nodes("master")` after each step of a rolling
restart. The lister is restarted first, and then its successor, each at its old address.
With --reset nothing restarts, and the lister's connections are closed instead.
With --idle a proxy before the lister ends them in good order, as one with an idle time-out does.

Right: each scan lists all 100 keys, or fails. --control: the sweeper calls `refreshSlotsCache()` before each scan.
"""

import sys
import time

from bugs.scan_after_redirect import KEYS, fill, steps
from harness.checks import judge
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.network import Proxy
from harness.script import main

PROGRAM = """
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
const [host, port, refreshes, proxy] = process.argv.slice(2);
const natMap = proxy ? { [`${host}:${port}`]: { host, port: proxy } } : undefined;
const client = new Cluster([{ host, port }], { natMap }).on("error", () => {});
await client.ping();
async function scan() {
  if (refreshes) await new Promise((done) => client.refreshSlotsCache(done));
  const keys = new Set();
  for (const node of client.nodes("master"))
    for await (const page of node.scanStream({ match: "fixed*", count: 1000 })) page.forEach((key) => keys.add(key));
  return keys.size;
}
for await (const _ of createInterface({ input: process.stdin })) console.log(JSON.stringify(await scan().catch(String)));
"""


def case(lab, control):
    cluster = Cluster(lab, compute=4)
    lister = fill(cluster)
    idles, proxy = "--idle" in sys.argv, Proxy(lister.address)
    lab.cleanup.callback(proxy.close)
    scan = steps(node_program(lab, PROGRAM, *map(str, lister.address), "1" * control, str(proxy.address[1]) * idles))
    scans, restarted = [scan()], []
    if resets := "--reset" in sys.argv:
        cluster.ask(lister, "CLIENT", "KILL", "TYPE", "normal")
    if idles:
        proxy.sever()
    while len(restarted) < 2 and not resets and not idles:
        others = (node for node in cluster.compute if node not in restarted)
        restarted.append(lister := next(node for node in others if cluster.is_lister(node.listen)))
        lister.drain()
        lister.start()
        cluster.settle()
        time.sleep(4)
        scans.append(scan())
    for _ in range(2):
        time.sleep(1)
        scans.append(scan())
    return judge(all(isinstance(scan, str) or scan == KEYS for scan in scans), f"scans of {KEYS} keys gave {scans}")


main(case)
