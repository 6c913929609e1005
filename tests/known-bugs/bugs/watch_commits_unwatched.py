"""A client watches a driver. A rival books the driver, and is acknowledged. The node restarts, and then the first client
sends its transaction. A flag picks the client, which is set up so that no node can recognise it:

--ioredis    has `disableClientInfo: true` and `enableReadyCheck: false`
--redis-py   has `health_check_interval`, and a password

Right: WATCH is refused, or EXEC returns null or an error, and the rival keeps the driver. --control restarts nobody.
"""

import sys
import time

import redis

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.network import text
from harness.script import main

PASSWORD = "a password"
APPLICATION = """
import { createInterface } from "node:readline";
import { Redis } from "ioredis";
const [address, password] = process.argv.slice(2);
const options = { password, disableClientInfo: true, enableReadyCheck: false };
const client = new Redis(`redis://${address}`, options).on("error", () => {});
console.log(await client.watch("driver").catch((error) => `refused: ${error.message}`));
await createInterface({ input: process.stdin })[Symbol.asyncIterator]().next();
console.log(JSON.stringify(await client.multi().set("driver", "trip-1").exec().catch((error) => error.message)));
"""


def watch_in_node(lab, node):
    """Returns the reply to WATCH, and a function that commits."""
    application = node_program(lab, APPLICATION, text(node.any_key), PASSWORD)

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
