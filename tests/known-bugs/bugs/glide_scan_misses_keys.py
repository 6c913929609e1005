"""GLIDE's cluster scan has listed 300 of 3,000 keys on four nodes. The lister leaves as a new node joins, as in a
rolling update, and the scan goes on a second after it has gone.

Whether it shows depends on who inherits the lister's slots, so there are up to twelve rounds.
--kill: the lister is killed instead, in a fleet of 20, and nobody joins meanwhile.
Right: "the result is complete, or some call fails". --control: another node goes.
"""

import json
import signal
import sys
import time

from redis.cluster import RedisCluster

from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.network import free_address, text
from harness.script import main

KEYS = 3000
PROGRAM = """
import { once } from "node:events";
import { GlideClusterClient, ClusterScanCursor, Logger } from "@valkey/valkey-glide";
Logger.init("off");
const [host, port] = process.argv.slice(2), seen = new Set();
const client = await GlideClusterClient.createClient({ addresses: [{ host, port: +port }], requestTimeout: 5000 });
let cursor = new ClusterScanCursor(), keys, error = null;
async function scanUntil(count) {
  while (!cursor.isFinished() && seen.size < count) {
    [cursor, keys] = await client.scan(cursor, { count: 100 });
    keys.forEach((key) => seen.add(key));
  }
}
await scanUntil(300);
console.log("paused");
await once(process.stdin, "data");
await scanUntil(Infinity).catch((failure) => (error = String(failure)));
console.log(JSON.stringify([seen.size, error]));
process.exit(0);
"""


def join(cluster):
    """With no any-key port, which would make a leaver stay for 10 s."""
    pool = ",".join(text(node.listen) for node in cluster.memory)
    cluster.compute.append(cluster.node(["compute", "--pool", pool, "--cache", "8MiB"], free_address()))
    cluster.compute[-1].start()


def case(lab, control):
    kills = "--kill" in sys.argv
    cluster, failures = Cluster(lab, compute=0, partitions=128), 0
    for _ in range(20 if kills else 4):
        join(cluster)
    cluster.settle()
    with RedisCluster(*cluster.compute[0].address) as client:
        client.mset_nonatomic({f"key:{n}": n for n in range(KEYS)})
    for number in range(1, 13):
        lister = next(node for node in cluster.live() if cluster.is_lister(node.listen))
        seed, bystander, *_ = (node for node in reversed(cluster.live()) if node is not lister)
        program = node_program(lab, PROGRAM, *map(str, seed.address))
        assert program.stdout.readline() == "paused\n"
        victim = bystander if control else lister
        if not kills:
            join(cluster)
        victim.signal(signal.SIGKILL if kills else signal.SIGTERM)
        victim.process.wait(40)
        time.sleep(1)
        cluster.settle()
        listed, error = json.loads(program.communicate("\n", timeout=30)[0])
        if listed < KEYS and not error:
            with RedisCluster(*seed.address) as client:
                assert len(set(client.scan_iter(count=500))) == KEYS
            raise Bug(f"in round {number}, the scan ended with no error and {listed} of {KEYS} keys")
        failures += bool(error)
        if kills:
            join(cluster)
            cluster.settle()
    return f"every scan was complete, except {failures} that failed"


main(case)
