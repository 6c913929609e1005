"""A client watches a driver. A rival books the driver, and is acknowledged. The driver's owner fails, and then the first
client sends its transaction. A flag picks the client:

--ioredis           has `disableClientInfo: true`, so that nodes do not recognise it
--redis-py          has `health_check_interval`, on the any-key port of an owner that restarts
--node-redis        watches on a node's client, and commits with `cluster.multi()`
--node-redis-send   sends WATCH through `sendCommand`

Right: WATCH is refused, or EXEC returns null or an error, and the rival keeps the driver. --control kills nobody.
"""

import sys
import time

import redis

from harness.checks import expect, judge
from harness.clients import Client
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.network import text
from harness.script import main

APPLICATION = """
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
import { createCluster } from "redis";
const [way, address, driver] = process.argv.slice(2);
const url = `redis://${address}`;
const client = way === "ioredis"
  ? new Cluster([url], { redisOptions: { disableClientInfo: true } }).on("error", () => {})
  : await createCluster({ rootNodes: [{ url }] }).on("error", () => {}).connect();
const watch = {
  "ioredis": () => client.watch(driver),
  "node-redis": async () => (await client.getNodeClientForKey(driver)).watch(driver),
  "node-redis-send": () => client.sendCommand(driver, false, ["WATCH", driver]),
}[way];
console.log(await watch().catch((error) => `refused: ${error.message}`));
await createInterface({ input: process.stdin })[Symbol.asyncIterator]().next();
console.log(JSON.stringify(await client.multi().set(driver, "trip-1").exec().catch((error) => error.message)));
"""


def watch_in_node(lab, way, seed, driver):
    """Returns the reply to WATCH, and a function that commits."""
    application = node_program(lab, APPLICATION, way, text(seed.address), driver)

    def commit():
        print(file=application.stdin, flush=True)
        return application.stdout.readline().strip()

    return application.stdout.readline().strip(), commit


def watch_in_python(owner, driver):
    pipeline = redis.Redis(*owner.any_key, health_check_interval=2).pipeline()

    def commit():
        pipeline.multi()
        try:
            return pipeline.set(driver, "trip-1").execute()
        except redis.RedisError as error:
            return repr(error)

    try:
        pipeline.watch(driver)
    except redis.ResponseError as error:
        return f"refused: {error}", commit
    return "OK", commit


def case(lab, control):
    way, cluster = sys.argv[2].removeprefix("--"), Cluster(lab)
    seed, owner, _ = cluster.compute
    driver, rival = cluster.keys_on(owner, 1, "driver:%d")[0], Client(cluster)
    rival.load({driver: b"free"})
    watched, commit = watch_in_python(owner, driver) if way == "redis-py" else watch_in_node(lab, way, seed, driver)
    if watched.startswith("refused"):
        return f"WATCH was {watched}"
    expect(watched, "OK", "WATCH")
    expect(rival.call("SET", driver, "trip-2", "IFEQ", "free"), "OK", "the rival's booking")
    if not control:
        owner.kill()
        if way in ("redis-py", "node-redis-send"):
            owner.start()
    time.sleep(8)  # node-redis fetches a map 5 s after a connection closes.
    reply, holder = commit(), rival.call("GET", driver)
    return judge(holder == b"trip-2", f"the rival booked trip-2, EXEC gave {reply}, and the driver has {holder}")


main(case)
