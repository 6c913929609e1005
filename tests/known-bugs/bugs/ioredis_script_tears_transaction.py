"""A default ioredis client is connected to one node, and a second joins. Its first transaction with a `defineCommand`
script is for a slot that has moved. Then it sends 20 more, each an INCR and the script, for a slot that stayed.

Right: "joins and leaves give these libraries no errors", and both counters of each slot are equal.
--control: the first transaction is for the slot that stayed.
"""

import json

from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.script import main

PROGRAM = """
import { once } from "node:events";
import { Cluster } from "ioredis";
const [host, port] = process.argv.slice(2), client = new Cluster([{ host, port }]), errors = [];
client.defineCommand("bump", { numberOfKeys: 1, lua: "return redis.call('INCR', KEYS[1])" });
console.log(await client.set("greeting", "hello"));
const [first, tag] = String(await once(process.stdin, "data")).split(" ");
for (const each of [first, ...Array(20).fill(tag)]) {
  const replies = await client.multi().incr(`${each}a`).bump(`${each}b`).exec();
  errors.push(...replies.filter(([error]) => error).map(([error]) => error.message));
}
console.log(JSON.stringify([errors, await client.mget(`${tag}a`, `${tag}b`)]));
process.exit(0);
"""


def case(lab, control):
    cluster = Cluster(lab, compute=1)
    old = cluster.compute[0]
    program = node_program(lab, PROGRAM, *map(str, old.address))
    assert program.stdout.readline() == "OK\n"
    joiner = cluster.add()
    cluster.settle()
    (stayed,), (moved,) = (cluster.keys_on(node, 1, "{%d}") for node in (old, joiner))
    errors, counters = json.loads(program.communicate(f"{stayed if control else moved} {stayed}", timeout=20)[0])
    if errors or counters[0] != counters[1]:
        raise Bug(f"{len(errors)} of 21 transactions had {errors[:1]}, and the counters are {counters}")
    return f"no error, and the counters are {counters}"


main(case)
