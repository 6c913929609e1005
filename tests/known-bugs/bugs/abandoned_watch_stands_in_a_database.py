"""B1122: in a numbered database, an abandoned watch still stands in for one at another node.

An ioredis cluster client, named `watch:…`, uses database 1. It watches a driver, and gives up with `unwatch()`, which ioredis sends
to any node. It watches a second driver, whose name maps to the other node, and a rival books that one. That node is killed, and
the client sends its transaction. With --no-fault no node is killed, and the transaction writes a key that maps to the first node.
Right: the transaction does not commit. In the control it abandons no watch.
"""

import sys

from harness.checks import check, expect, judge
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.protocol import Connection
from harness.script import main

PROGRAM = """
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
const [host, port] = process.argv.slice(2);
const redisOptions = { connectionName: "watch:dispatch", db: 1 };
const client = new Cluster([{ host, port }], { redisOptions }).on("error", () => {});
for await (const line of createInterface({ input: process.stdin })) console.log(JSON.stringify(await eval(line).catch(String)));
"""


def case(lab, control):
    cluster = Cluster(lab, compute=2, mib=48, partitions=16)
    home = cluster.owner("{1}")
    other = next(node for node in cluster.compute if node is not home)
    (first, trip), (second,) = cluster.keys_on(home, 2, "driver:%d"), cluster.keys_on(other, 1, "driver:%d")
    program, rival = node_program(lab, PROGRAM, *map(str, home.address)), Connection(home.any_key, 20)

    def run(line):
        print(line, file=program.stdin, flush=True)
        return program.stdout.readline().strip()

    expect(rival.call("SELECT", 1), "OK", "the rival's database")
    for _ in range(0 if control else 20):
        expect(run(f'client.watch("{first}")'), '"OK"', "the first watch")
        run("client.unwatch()")
        if b"cmd=unwatch" not in cluster.ask(home, "CLIENT", "LIST"):
            break
    expect(run(f'client.watch("{second}")'), '"OK"', "the second watch")
    expect(run(f'client.get("{second}")'), "null", "the read")
    expect(rival.call("SET", second, "rival"), "OK", "the rival's booking")
    check(run(f'client.get("{second}")') == '"rival"', "the two use different databases")
    if "--no-fault" not in sys.argv:
        other.kill()
        cluster.settle()
        run("new Promise((done) => client.refreshSlotsCache(() => done(1)))")
    written = trip if "--no-fault" in sys.argv else second
    outcome = run(f'client.multi().set("{written}", "mine").exec()')
    value = rival.call("GET", written)
    return judge(value != b"mine", f"the transaction gave {outcome[:100]}, and its key holds {value}")


main(case)
