"""A client watches a driver. A rival books the driver, and is acknowledged. The node restarts, and then the first client
sends its transaction. A flag picks the client, which is set up to be hard to recognise:

--ioredis     has `disableClientInfo: true`, `enableReadyCheck: false` and RESP2
--glide       has another `libName`, and RESP2
--node-redis  watches through `sendCommand`
--redis-py    has `health_check_interval`, and a password

Right: WATCH is refused, or EXEC returns null or an error, and the rival keeps the driver. --control restarts nobody.
"""

import sys
import time

import redis

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.script import main

PASSWORD = "a password"
APPLICATION = """
import { createInterface } from "node:readline";
import { Batch, GlideClient, Logger, ProtocolVersion } from "@valkey/valkey-glide";
import { Redis } from "ioredis";
import { createClient } from "redis";
const [library, host, port, password] = process.argv.slice(2), url = `redis://${host}:${port}`;
let client, watch = () => client.watch(["driver"]), commit = () => client.multi().set("driver", "trip-1").exec();
if (library === "--glide") {
  Logger.init("off");
  const addresses = [{ host, port: +port }], protocol = ProtocolVersion.RESP2;
  client = await GlideClient.createClient({ addresses, credentials: { password }, libName: "dispatch", protocol });
  commit = () => client.exec(new Batch(true).set("driver", "trip-1"), true);
} else if (library === "--node-redis") {
  client = await createClient({ url, password }).on("error", () => {}).connect();
  watch = () => client.sendCommand(["WATCH", "driver"]);
} else {
  client = new Redis(url, { password, disableClientInfo: true, enableReadyCheck: false, protocol: 2 }).on("error", () => {});
}
console.log(await watch().catch((error) => `refused: ${error.message}`));
await createInterface({ input: process.stdin })[Symbol.asyncIterator]().next();
console.log(JSON.stringify(await commit().catch((error) => error.message)));
"""


def watch_in_node(lab, node):
    """Returns the reply to WATCH, and a function that commits."""
    library = next((flag for flag in sys.argv if flag in ("--glide", "--node-redis")), "--ioredis")
    application = node_program(lab, APPLICATION, library, *map(str, node.any_key), PASSWORD)

    def commit():
        print(file=application.stdin, flush=True)
        return application.stdout.readline().strip()

    return application.stdout.readline().strip(), commit


def watch_in_python(node):
    pipeline = redis.Redis(*node.any_key, password=PASSWORD, health_check_interval=2).pipeline()

    def commit():
        pipeline.multi()
        try:
            return pipeline.set("driver", "trip-1").execute()
        except redis.RedisError as error:
            return repr(error)

    try:
        pipeline.watch("driver")
    except redis.ResponseError as error:
        return f"refused: {error}", commit
    return "OK", commit


def case(lab, control):
    (file := lab.folder / "password").write_text(PASSWORD)
    node = Cluster(lab, compute=0).add(env={"TENURE_PASSWORD_FILE": str(file)})
    rival = redis.Redis(*node.any_key, password=PASSWORD)
    rival.set("driver", "free")
    watched, commit = watch_in_python(node) if "--redis-py" in sys.argv else watch_in_node(lab, node)
    if watched.startswith("refused"):
        return f"WATCH was {watched}"
    expect(watched, "OK", "WATCH")
    expect(rival.set("driver", "trip-2", ifeq="free"), True, "the rival's booking")
    if not control:
        node.kill()
        node.start()
    time.sleep(4)
    reply, holder = commit(), rival.get("driver")
    return judge(holder == b"trip-2", f"the rival booked trip-2, EXEC gave {reply}, and the driver has {holder}")


main(case)
