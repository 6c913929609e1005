"""BullMQ cannot add a flow of 1,000 small jobs.

Right: it can. --control: the flow has 300.
"""

import json
import os
import subprocess

from harness.checks import Bug, check
from harness.cluster import Cluster
from harness.libraries import NODE_MODULES
from harness.script import main

PROGRAM = """
const { FlowProducer } = require("bullmq");
const [port, count] = process.argv.slice(1).map(Number), queueName = "{q}";
const children = [...Array(count).keys()].map((n) => ({ name: "child", queueName, data: { n } }));
new FlowProducer({ connection: { host: "127.0.0.1", port } })
  .add({ name: "parent", queueName, children })
  .then(() => "added", String)
  .then((outcome) => (console.log(JSON.stringify(outcome)), process.exit()));
"""


def case(lab, control):
    port, env = Cluster(lab, compute=1, mib=32).start_gateway().listen[1], os.environ | {"NODE_PATH": str(NODE_MODULES)}
    outcome = json.loads(
        subprocess.check_output(["node", "-e", PROGRAM, str(port), "300" if control else "1000"], env=env)
    )
    if "limited" in outcome:
        raise Bug(outcome)
    check(outcome == "added", outcome)
    return outcome


main(case)
