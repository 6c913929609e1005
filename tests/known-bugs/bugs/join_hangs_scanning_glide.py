"""Sixteen GLIDE cluster clients each scan again and again, beside two tasks that increment counters. Up to three nodes join.

Right: "joins and leaves give these libraries no errors", so every client goes on. --control: the clients do not scan.
"""

import time

from bugs.scan_after_redirect import fill, steps
from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.script import main

PROGRAM = """
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { ClusterScanCursor, GlideClusterClient, Logger } from "@valkey/valkey-glide";
const [host, port, scans] = process.argv.slice(2), servedAt = [];
Logger.init("off");
const repeat = async (step) => { for (;; await sleep(10)) await step().catch(() => {}); };
for (let n = 0; n < 16; n++) {
  const client = await GlideClusterClient.createClient({ addresses: [{ host, port: +port }], requestTimeout: 5000 });
  servedAt[n] = Date.now();
  for (const _ of [0, 1]) repeat(() => client.incr(`n${Math.floor(Math.random() * 60)}`).then(() => (servedAt[n] = Date.now())));
  if (scans) repeat(async () => {
    for (let cursor = new ClusterScanCursor(); !cursor.isFinished(); ) [cursor] = await client.scan(cursor, { count: 200 });
  });
}
for await (const _ of createInterface({ input: process.stdin })) console.log(servedAt.filter((at) => Date.now() - at > 6000).length);
"""


def case(lab, control):
    cluster = Cluster(lab)
    count_hung = steps(node_program(lab, PROGRAM, *map(str, fill(cluster).address), "" if control else "scan"))
    count_hung()
    for join in range(3):
        cluster.add()
        time.sleep(8)
        if hung := count_hung():
            raise Bug(f"after {join + 1} joins, {hung} of 16 clients had had no INCR answered for 6 s")
    return "every client went on"


main(case)
