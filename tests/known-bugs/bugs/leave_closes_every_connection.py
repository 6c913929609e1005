"""ioredis 6.2.0, with its defaults, starts 600 transactions a second while a second node joins and leaves again.

Right: "joins and leaves give these libraries no errors". --control starts it after the join, so nothing is redirected then.
"""

import json
import signal
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.script import main

PROGRAM = """
import { Cluster } from "ioredis";
const [host, port] = process.argv.slice(2);
const client = new Cluster([{ host, port }]).on("error", () => {});
await client.ping();
console.log();
const seen = {}, note = (what) => (seen[what] = (seen[what] ?? 0) + 1);
let n = 0;
const send = (key = `k${n++ % 300}`) => client.multi().incr(key).get(key).exec().then(() => "done", String).then(note);
setInterval(() => [send(), send(), send()], 5);
process.stdin.resume().on("end", () => {
  console.log(JSON.stringify(seen));
  process.exit(0);
});
"""


def case(lab, control):
    cluster = Cluster(lab, compute=1)

    def start():
        program = node_program(lab, PROGRAM, *map(str, cluster.compute[0].address))
        program.stdout.readline()
        return program

    program = None if control else start()
    joiner = cluster.add()
    cluster.settle()
    time.sleep(1)
    program = program or start()
    time.sleep(1)
    joiner.signal(signal.SIGTERM)
    time.sleep(3)
    seen = json.loads(program.communicate(timeout=10)[0])
    return judge(set(seen) == {"done"}, f"the application saw {seen}")


main(case)
