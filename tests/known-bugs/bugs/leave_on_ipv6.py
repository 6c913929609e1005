"""Compute nodes have IPv6 addresses. A node-redis client with its defaults is quiet while one of them leaves, and
then reads its keys.

Right: "joins and leaves give these libraries no errors". --control uses IPv4.

Valkey Cluster gives the same errors, on IPv4 too: python3 -m loads.on_valkey valkey-server leave_on_ipv6

Needs the address ::1.
"""

import json
import signal

from harness.checks import Bug, wait_for
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.network import LOOPBACK, free_address
from harness.script import main

APPLICATION = """
import { createInterface } from "node:readline";
import { createCluster } from "redis";
const [host, port] = process.argv.slice(2);
const client = await createCluster({ rootNodes: [{ socket: { host, port: +port } }] }).on("error", () => {}).connect();
for await (const _ of createInterface({ input: process.stdin })) {
  const began = Date.now();
  const reads = await Promise.allSettled(Array.from({ length: 60 }, (_, n) => client.get(`trip:${n}`)));
  const errors = reads.filter((read) => read.reason).map((read) => read.reason.constructor.name);
  console.log(JSON.stringify([errors, (Date.now() - began) / 1000]));
}
"""


def case(lab, control):
    cluster = Cluster(lab, compute=0)
    seed, leaver, _ = [cluster.add(free_address(LOOPBACK if control else "::1")) for _ in range(3)]
    cluster.settle()
    application = node_program(lab, APPLICATION, *map(str, cluster.entrance(seed.address)))

    def read():
        print(file=application.stdin, flush=True)
        return json.loads(application.stdout.readline())

    assert not read()[0]
    leaver.signal(signal.SIGTERM)
    wait_for(lambda: not leaver.running(), "the leaver exits", 95)
    errors, seconds = read()
    if errors:
        raise Bug(f"after the leave, {len(errors)} of 60 reads failed with {set(errors)}, after {seconds} s")
    return f"60 reads took {seconds} s"


if __name__ == "__main__":
    main(case)
