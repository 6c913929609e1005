"""An ioredis cluster client with `disableClientInfo: true` watches a driver, and reads that it is free.

A rival books the driver, and is acknowledged. The driver's owner is killed, and then the first client sends its transaction.

Right: WATCH is refused, or EXEC returns null or an error, and the rival keeps the driver. --control kills nobody.
"""

import time

from harness.checks import expect, judge
from harness.clients import Client
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.network import text
from harness.script import main

APPLICATION = """
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
const [address, driver] = process.argv.slice(2);
const client = new Cluster([`redis://${address}`], { redisOptions: { disableClientInfo: true } }).on("error", () => {});
console.log(await client.watch(driver).then(() => client.get(driver), (error) => `refused: ${error.message}`));
await createInterface({ input: process.stdin })[Symbol.asyncIterator]().next();
console.log(JSON.stringify(await client.multi().set(driver, "trip-1").exec().catch((error) => error.message)));
"""


def case(lab, control):
    cluster = Cluster(lab)
    seed, owner, _ = cluster.compute
    driver, rival = cluster.keys_on(owner, 1, "driver:%d")[0], Client(cluster)
    rival.load({driver: b"free"})
    application = node_program(lab, APPLICATION, text(seed.address), driver)
    read = application.stdout.readline().strip()
    if read.startswith("refused"):
        return f"WATCH was {read}"
    expect(read, "free", "the application's read")
    expect(rival.call("SET", driver, "trip-2", "IFEQ", "free"), "OK", "the rival's booking")
    if not control:
        owner.kill()
    time.sleep(1)
    print(file=application.stdin, flush=True)
    reply, holder = application.stdout.readline().strip(), rival.call("GET", driver)
    return judge(holder == b"trip-2", f"the rival booked trip-2, EXEC gave {reply}, and the driver has {holder}")


main(case)
