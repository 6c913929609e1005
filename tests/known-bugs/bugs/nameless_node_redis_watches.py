"""node-redis's cluster client, with `disableClientInfo`, watches a driver. A rival books the driver, and is acknowledged.
The node is killed, and then the first client sends its transaction.

Right: WATCH is refused, or EXEC fails, and the rival keeps the driver. --control: the client gives its name.
--resp2: it uses RESP2, and so asks for no maintenance notices.
"""

import sys
import time

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.network import text
from harness.script import main

APPLICATION = """
import { createInterface } from "node:readline";
import { createCluster } from "redis";
const [address, name, resp] = process.argv.slice(2), defaults = { disableClientInfo: name === "nameless" };
const cluster = createCluster({ rootNodes: [{ url: `redis://${address}` }], defaults, RESP: +resp }).on("error", () => {});
await cluster.connect();
const node = await cluster.getNodeClientForKey("driver");
console.log(await node.watch("driver").catch((error) => `refused: ${error.message}`));
await createInterface({ input: process.stdin })[Symbol.asyncIterator]().next();
console.log(JSON.stringify(await cluster.multi().set("driver", "trip-1").exec().catch((error) => error.message)));
"""


def case(lab, control):
    cluster = Cluster(lab)
    time.sleep(5)
    owner = cluster.owner("driver")
    other = next(node for node in cluster.compute if node is not owner)
    cluster.ask(owner, "SET", "driver", "free")
    name, resp = "named" if control else "nameless", "2" if "--resp2" in sys.argv else "3"
    application = node_program(lab, APPLICATION, text(other.address), name, resp)
    watched = application.stdout.readline().strip()
    if watched.startswith("refused"):
        return f"WATCH was {watched}"
    expect(watched, "OK", "WATCH")
    expect(cluster.ask(owner, "SET", "driver", "trip-2", "IFEQ", "free"), "OK", "the rival's booking")
    owner.kill()
    time.sleep(8)
    print(file=application.stdin, flush=True)
    reply, holder = application.stdout.readline().strip(), cluster.ask(cluster.owner("driver"), "GET", "driver")
    return judge(holder == b"trip-2", f"the rival booked trip-2, EXEC gave {reply}, and the driver has {holder}")


main(case)
