"""Runs the less usual styles of redis-py and the Node libraries through events, and counts errors and wrong counts.

Each task increments counters of its own, so every reply is known beforehand.
Usage: BINARY python|node EVENTS [STYLES]. EVENTS is a list such as join,leave,oldest,kill,freeze,wait: `leave` stops
the newest node, and `oldest` the oldest. STYLES picks some of those below. PAUSE is a task's rest, in seconds.
SECURE=1 adds TLS and a password.
"""

import asyncio
import collections
import json
import os
import signal
import sys
import threading
import time

import redis.asyncio
import redis.cluster

from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.protocol import Connection
from harness.script import main

PAUSE = float(os.environ.get("PAUSE", "0.01"))
SECURE, PASSWORD = bool(os.environ.get("SECURE")), "a password"
LUA = "return redis.call('INCR', KEYS[1])"
NODE = """
import { readFileSync } from "node:fs";
import { Cluster } from "ioredis";
import { createCluster } from "redis";
import { GlideClusterClient, ClusterBatch, Script, Logger } from "@valkey/valkey-glide";
Logger.init("off");
const [host, port, pause, chosen, authority, password] = process.argv.slice(2);
const lua = "return redis.call('INCR', KEYS[1])", ca = authority && readFileSync(authority);
const io = () => {
  const client = new Cluster([{ host, port }], ca && { redisOptions: { password, tls: { ca } } }).on("error", () => {});
  client.defineCommand("bump", { numberOfKeys: 1, lua });
  return client;
};
const defaults = ca && { password, socket: { tls: true, ca } };
const nr = () => createCluster({ rootNodes: [{ socket: { host, port } }], defaults }).on("error", () => {}).connect();
const advancedConfiguration = { tlsAdvancedConfiguration: { rootCertificates: ca } };
const secure = ca && { useTLS: true, credentials: { password }, advancedConfiguration };
const addresses = [{ host, port: +port }];
const glide = () => GlideClusterClient.createClient({ addresses, requestTimeout: 5000, ...secure });
const values = (rows) => rows.map(([error, value]) => { if (error) throw error; return value; });
const script = new Script(lua);
const styles = {
  io_incr: [io, 1, async (c, [k]) => [await c.incr(k)]],
  io_script: [io, 1, async (c, [k]) => [await c.bump(k)]],
  io_multi: [io, 0, async (c, [a, b]) => values(await c.multi().incr(a).incr(b).exec())],
  io_multi_script: [io, 0, async (c, [a, b]) => values(await c.multi().incr(a).bump(b).exec())],
  io_pipe: [io, 0, async (c, [a, b]) => values(await c.pipeline().incr(a).incr(b).exec())],
  io_pipe_script: [io, 0, async (c, [a, b]) => values(await c.pipeline().incr(a).bump(b).exec())],
  nr_incr: [nr, 1, async (c, [k]) => [await c.incr(k)]],
  nr_multi: [nr, 0, (c, [a, b]) => c.multi().incr(a).eval(lua, { keys: [b] }).exec()],
  glide_incr: [glide, 1, async (c, [k]) => [await c.incr(k)]],
  glide_script: [glide, 1, async (c, [k]) => [await c.invokeScript(script, { keys: [k] })]],
  glide_multi: [glide, 0, (c, [a, b]) => c.exec(new ClusterBatch(true).incr(a).incr(b), true)],
  glide_batch: [glide, 8, (c, keys) => c.exec(keys.reduce((b, k) => b.incr(k), new ClusterBatch(false)), true)],
};
let going = true;
const seen = {}, note = (what) => (seen[what] = (seen[what] ?? 0) + 1);
process.stdin.on("end", () => (going = false)).resume();
await Promise.all(Object.entries(styles).filter(([name]) => !chosen || chosen.split(",").includes(name))
  .map(async ([name, [make, width, run]]) => {
    const client = await make();
    await Promise.all([0, 1, 2].map(async (task) => {
      const counts = {}, any = () => Math.floor(Math.random() * 64);
      while (going) {
        const n = any(), tag = `{${name}${task}-${n}}`;
        const spread = Array.from({ length: width }, (_, i) => `${name}${task}-${n + i}`);
        const keys = width ? spread : [tag + "a", tag + "b"];
        try {
          (await run(client, keys)).forEach((value, i) => {
            const due = counts[keys[i]];
            note(name + (due === undefined || value === due + 1 ? " ok" : ` WRONG by ${value - due - 1}`));
            counts[keys[i]] = value;
          });
        } catch (error) {
          note(`${name} ERROR ${String(error).replace(/[0-9]+/g, "N").slice(0, 110)}`);
          keys.forEach((key) => delete counts[key]);
        }
        await new Promise((done) => setTimeout(done, pause * 1000));
      }
    }));
  }));
console.log(JSON.stringify(seen));
process.exit(0);
"""


def queued(client, keys, transaction):
    pipeline = client.pipeline(transaction=transaction)
    for key in keys:
        pipeline.incr(key)
    return pipeline.execute()


def scripted(client, keys, transaction):
    pipeline = client.pipeline(transaction=transaction).incr(keys[0])
    for key in keys[1:]:
        pipeline.execute_command("EVAL", LUA, 1, key)
    return pipeline.execute()


# The number of slots in a call, or 0 for two keys of one slot; and the call, for either kind of client.
STYLES = {
    "incr": (1, lambda client, keys: client.incr(keys[0])),
    "script": (1, lambda client, keys: client.register_script(LUA)(keys)),
    "pipe": (8, lambda client, keys: queued(client, keys, False)),
    "multi": (0, lambda client, keys: queued(client, keys, True)),
    "pipe_eval": (8, lambda client, keys: scripted(client, keys, False)),
    "multi_eval": (0, lambda client, keys: scripted(client, keys, True)),
}


class Counters:
    def __init__(self, seen, name, task, width):
        self.seen, self.name, self.task, self.width = seen, name, task, width
        self.counts, self.keys, self.round = {}, [], 0

    def __enter__(self):
        self.round += 1
        names = [f"{self.name}{self.task}-{(self.round * 7 + n) % 64}" for n in range(self.width or 1)]
        self.keys = names if self.width else [f"{{{names[0]}}}{end}" for end in "ab"]
        return self.keys

    def check(self, reply):
        for key, value in zip(self.keys, reply if isinstance(reply, list) else [reply], strict=True):
            extra = value - self.counts.get(key, value - 1) - 1
            self.seen[self.name + (f" WRONG by {extra}" if extra else " ok")] += 1
            self.counts[key] = value

    def __exit__(self, _, error, __):
        if error:
            self.seen[f"{self.name} ERROR {error!r:.90}"] += 1
            self.counts = {key: count for key, count in self.counts.items() if key not in self.keys}
        return True


def start_python(lab, address, chosen):
    secure = {"ssl": True, "ssl_ca_certs": str(lab.folder / "ca.pem"), "password": PASSWORD} if SECURE else {}
    seen, done, threads = collections.Counter(), threading.Event(), []

    def blocking(client, counters, call):
        while not done.wait(PAUSE):
            with counters as keys:
                counters.check(call(client, keys))

    async def task(client, counters, call):
        while not done.is_set():
            with counters as keys:
                counters.check(await call(client, keys))
            await asyncio.sleep(PAUSE)

    async def tasks(name, width, call):
        async with redis.asyncio.RedisCluster(*address, **secure) as client:
            await asyncio.gather(*(task(client, Counters(seen, name, n, width), call) for n in range(3)))

    for style, (width, call) in STYLES.items():
        if not chosen or style in chosen:
            client = redis.cluster.RedisCluster(*address, **secure)
            jobs = [(client, Counters(seen, style, n, width), call) for n in range(3)]
            threads += [threading.Thread(target=blocking, args=job) for job in jobs]
        if not chosen or f"async_{style}" in chosen:
            threads.append(threading.Thread(target=asyncio.run, args=[tasks(f"async_{style}", width, call)]))
    for thread in threads:
        thread.daemon = True
        thread.start()

    def finish():
        done.set()
        for thread in threads:
            thread.join(10)
        return seen

    return finish


def start_node(lab, address, chosen):
    secure = [str(lab.folder / "ca.pem"), PASSWORD] if SECURE else []
    program = node_program(lab, NODE, *map(str, address), str(PAUSE), ",".join(chosen), *secure)
    return lambda: json.loads(program.communicate(timeout=30)[0])


class SecureCluster(Cluster):
    def add(self):
        (file := self.lab.folder / "password").write_text(PASSWORD)
        return super().add(env={"TENURE_PASSWORD_FILE": str(file)})

    def ask(self, node, *command):
        with Connection(node.listen, 3, self.tls) as connection:
            return connection.pipeline([("AUTH", PASSWORD), command])[1]


def case(lab, _):
    cluster = SecureCluster(lab, tls=True) if SECURE else Cluster(lab)
    chosen = sys.argv[4].split(",") if sys.argv[4:] else []
    address = cluster.compute[1].address
    finish = (start_node if sys.argv[2] == "node" else start_python)(lab, address, chosen)
    for event in ["wait", *sys.argv[3].split(",")]:
        if event == "join":
            cluster.add()
        elif event in ("leave", "oldest"):
            leaver = cluster.live()[-1 if event == "leave" else 0]
            leaver.signal(signal.SIGTERM)
            leaver.process.wait(90)
        elif event == "kill":
            cluster.live()[-1].kill()
        elif event == "freeze":
            (frozen := cluster.live()[-1]).freeze()
            time.sleep(2)
            frozen.signal(signal.SIGCONT)
        time.sleep(2.5)
    seen = finish()
    for what, count in sorted(seen.items()):
        print(f"{count:8} {what}")
    if odd := sum(count for what, count in seen.items() if not what.endswith(" ok")):
        raise Bug(f"{odd} errors or wrong counts")
    return "no error, and every count as due"


main(case)
