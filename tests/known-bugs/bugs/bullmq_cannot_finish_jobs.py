"""BullMQ can finish no job once `removeOnComplete` meets a backlog.

Right: five new jobs complete. --control: the backlog is a tenth.
"""

import json
import os
import subprocess

from harness.checks import Bug, check
from harness.cluster import Cluster
from harness.libraries import NODE_MODULES
from harness.script import main

PROGRAM = """
const {Queue, Worker} = require('bullmq'), [port, kept] = process.argv.slice(1).map(Number);
const connection = {host: '127.0.0.1', port}, sleep = ms => new Promise(go => setTimeout(go, ms));
(async () => {
  const queue = new Queue('{receipts}', {connection}), errors = new Set(); let runs = 0;
  const old = new Worker('{receipts}', async () => {}, {connection, concurrency: 200});
  for (let n = 0; n < kept; n += 500) await queue.addBulk(Array.from({length: 500}, () => ({name: 'r', data: {}})));
  while (await queue.getCompletedCount() < kept) await sleep(100);
  await old.close();
  await queue.addBulk(Array.from({length: 5}, () => ({name: 'r', data: {}})));
  const quick = {lockDuration: 4000, stalledInterval: 2000};  // The defaults are 30 s.
  let completed = 0;
  new Worker('{receipts}', async () => { runs++ }, {connection, ...quick, removeOnComplete: {count: 1000}})
    .on('error', error => errors.add(error.message.slice(0, 110))).on('completed', () => completed++);
  for (let n = 0; n < 250 && completed < 5; n++) await sleep(100);
  console.log(JSON.stringify({runs, completed, queue: await queue.getJobCounts('waiting', 'active', 'failed', 'completed'), errors: [...errors].slice(0, 2)}));
  process.exit(0);
})();
"""


def case(lab, control):
    kept = "1500" if control else "15000"
    env = os.environ | {"NODE_PATH": str(NODE_MODULES)}
    run = subprocess.run(
        ["node", "-e", PROGRAM, str(Cluster(lab, 2, mib=256, partitions=8).start_gateway().listen[1]), kept],
        capture_output=True,
        text=True,
        timeout=130,
        env=env,
    )
    check(run.returncode == 0, run.stderr[-300:])
    seen = json.loads(line := run.stdout.splitlines()[-1])
    if (seen["runs"], seen["completed"]) != (5, 5):
        raise Bug(line)
    return line


main(case)
