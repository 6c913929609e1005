"""Scans a fixed set of keys with stock libraries through events: BINARY EVENT,... CLIENT...

Right: every scan lists every key or fails, every count is the one that was due, no connection serves a slot that it has
refused, and every leave ends.

A client is LIBRARY:REST:WRITERS. It rests for REST ms between scans, beside that many tasks that increment counters.
The libraries are ioredis, nameless, node-redis, glide, renamed-glide, redis-py, raw (pipelines, and no scans), or the name of
another package like ioredis. PACKAGES is a folder that has more of those, and py@FOLDER is the redis-py in that folder.
An event is join, leave, restart, kill, crash (a kill and a start), pauseMS, poolMS (two memory nodes pause), allMS (all
compute nodes pause), or seconds to wait. It strikes a node at random, or with `-lister` the lister. NODES and THREADS size the fleet.
"""

import collections
import contextlib
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time

import redis

from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import node_program
from harness.network import free_address, text
from harness.protocol import Connection, Error, owner_in, refused
from harness.script import main

KEYS = 300
NODE = """
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";
const [library, rest, writers, ...seeds] = process.argv.slice(2);
const nodes = seeds.map((seed) => ({ host: seed.split(":")[0], port: +seed.split(":")[1] }));
const say = (what, detail = "") => console.log(`${Date.now() / 1000}\\t${what}\\t${detail}`);
let scan, add;
if (library === "node-redis") {
  const client = (await import("redis")).createCluster({ rootNodes: seeds.map((seed) => ({ url: `redis://${seed}` })) });
  await client.on("error", () => {}).connect();
  scan = async (found) => {
    for (const node of client.masters)
      for await (const page of (await client.nodeClient(node)).scanIterator({ MATCH: "fixed*", COUNT: 200 })) found(page);
  };
  add = [(key) => client.incr(key), ...["exec", "execAsPipeline"].map((how) => async (key) => (await client.multi().incr(key).get(key)[how]())[0])];
} else if (library.endsWith("glide")) {
  const glide = await import("@valkey/valkey-glide");
  glide.Logger.init("off");
  const name = library === "glide" ? {} : { libName: "dispatch" };
  const client = await glide.GlideClusterClient.createClient({ addresses: nodes, requestTimeout: 5000, ...name });
  scan = async (found) => {
    for (let cursor = new glide.ClusterScanCursor(), page; !cursor.isFinished(); found(page))
      [cursor, page] = await client.scan(cursor, { match: "fixed*", count: 200 });
  };
  add = [(key) => client.incr(key), async (key) => (await client.exec(new glide.ClusterBatch(true).incr(key), true))[0]];
} else {
  const isOwn = ["ioredis", "nameless"].includes(library);
  const { Cluster } = isOwn ? await import("ioredis") : createRequire(`${process.env.PACKAGES}/`)(library);
  const client = new Cluster(nodes, { redisOptions: { disableClientInfo: library === "nameless" } }).on("error", () => {});
  client.defineCommand("bump", { numberOfKeys: 1, lua: "return redis.call('INCR', KEYS[1])" });
  await client.ping();
  scan = async (found) => {
    if (!client.nodes("master").length) throw new Error("no nodes");
    for (const node of client.nodes("master")) for await (const page of node.scanStream({ match: "fixed*", count: 200 })) found(page);
  };
  const first = (replies) => { for (const [error] of replies) if (error) throw error; return replies[0][1]; };
  add = [(key) => client.incr(key), (key) => client.bump(key), async (key) => first(await client.multi().bump(key).get(key).exec()),
    async (key) => first(await client.pipeline().incr(key).get(key).exec())];
}
const totals = { scans: 0, writes: 0 };
async function repeat(what, pause, step) {
  for (;; totals[what]++, await sleep(pause))
    await step().catch((error) => (say(`${what} error`, (error.replies?.[0] ?? error).message), sleep(30)));
}
repeat("scans", +rest, async () => {
  const keys = new Set();
  await scan((page) => page.forEach((key) => keys.add(key)));
  if (keys.size !== 300) say("MISSED", 300 - keys.size);
});
for (let writer = 0; writer < +writers; writer++) {
  const counts = new Map();
  repeat("writes", 5, async () => {
    const key = `{${Math.floor(Math.random() * 60)}}${process.pid}:${writer}`, last = counts.get(key);
    counts.delete(key);
    const count = Number(await add[writer % add.length](key));
    counts.set(key, count);
    if (last && count !== last + 1) say(count > last ? "TWICE" : "LOST", `style ${writer % add.length}: ${count} after ${last}`);
  });
}
process.stdin.resume().on("end", () => (say("total", JSON.stringify(totals)), process.exit(0)));
"""
PYTHON = """
import os, random, sys, threading, time
import redis.cluster
rest, writers, *seeds = sys.argv[1:]
client = redis.cluster.RedisCluster(startup_nodes=[redis.cluster.ClusterNode(*seed.split(":")) for seed in seeds])
totals, counts = {"scans": 0, "writes": 0}, {}
def say(what, detail):
    os.write(1, f"{time.time()}\\t{what}\\t{detail}\\n".encode())
def scan(_):
    if missed := 300 - len(set(client.scan_iter("fixed*", 200))):
        say("MISSED", missed)
def write(writer):
    key = f"{{{random.randrange(60)}}}{os.getpid()}:{writer}"
    last = counts.pop(key, None)
    count = counts[key] = client.pipeline().incr(key).get(key).execute()[0] if writer % 2 else client.incr(key)
    if last and count != last + 1:
        say("TWICE" if count > last else "LOST", f"style {writer % 2}: {count} after {last}")
def repeat(what, pause, step, number):
    while True:
        try:
            step(number)
        except Exception as error:
            say(f"{what} error", repr(error))
        totals[what] += 1
        time.sleep(pause)
for task in [("scans", int(rest) / 1000, scan, 0), *(("writes", 0.01, write, n) for n in range(int(writers)))]:
    threading.Thread(target=repeat, args=task, daemon=True).start()
sys.stdin.read()
say("total", totals)
os._exit(0)
"""


def pipeline_raw(cluster, home, key, say, stop):
    """Stays with one address, and sends more before it has read its replies. Each `SET … GET` names the write before it."""
    number, last, served, refusals = 0, None, 0, 0
    while not stop.wait(0.02):
        with contextlib.suppress(OSError), Connection(home) as connection:
            was_refused, pending = False, collections.deque()
            while not stop.wait(random.choice([0.002, 0.02, 0.06])):
                batch = range(number, number := number + random.randint(1, 12))
                pending.extend(batch)
                connection.send(("SET", key, n, "GET") for n in batch)
                while len(pending) > 4:
                    reply, n = connection.read(), pending.popleft()
                    if isinstance(reply, Error):
                        was_refused, refusals = was_refused or refused(reply), refusals + 1
                        last = last if refused(reply) else None
                        continue
                    if was_refused or last is not None and reply != b"%d" % last:
                        say("ORDER", f"{n} found {reply} after {last}; the slot had been refused: {was_refused}")
                    last, served = n, served + 1
        last = None
    say("total", f"{served} served, {refusals} refused")


def case(lab, _):
    cluster, rows, stop, leavers = Cluster(lab, compute=0), [], threading.Event(), {}
    pool = ",".join(text(node.listen) for node in cluster.memory)

    def add():
        node = cluster.node(["compute", "--pool", pool, "--cache", "8MiB"], free_address())
        node.env = {"TENURE_THREADS": os.environ.get("THREADS", "1")}
        node.start()
        cluster.compute.append(node)

    def lister(nodes):
        with contextlib.suppress(OSError, StopIteration), Connection(nodes[0].address) as connection:
            connection.call("CLIENT", "SETINFO", "LIB-NAME", "glide")
            first = owner_in([(a, b, (n[0].decode(), n[1])) for a, b, n in connection.call("CLUSTER", "SLOTS")], "")
            return next(node for node in nodes if first in node.addresses)
        return nodes[0]

    def leave(node):
        began = time.time()
        node.signal(signal.SIGTERM)
        status = node.process.wait(95)
        print(f"a leave took {time.time() - began:.1f} s, and its status was {status}")

    def pause(nodes, milliseconds):
        [node.signal(signal.SIGSTOP) for node in nodes]
        time.sleep(int(milliseconds) / 1000)
        [node.signal(signal.SIGCONT) for node in nodes]

    [add() for _ in range(int(os.environ.get("NODES", 4)))]
    cluster.settle()
    with redis.RedisCluster(*cluster.compute[0].address) as client:
        [client.set(f"fixed{n}", 1) for n in range(KEYS)]
    time.sleep(3)
    seeds, programs, threads = [text(node.address) for node in cluster.compute], [], []
    for name in sys.argv[3:]:
        library, rest, writers = name.split(":")
        if library == "raw":
            for n in range(int(writers)):
                home = cluster.compute[n % 2]
                key = cluster.keys_on(home, 1, f"raw{n}:%d")[0]
                words = (
                    cluster,
                    home.address,
                    key,
                    lambda *row, name=name: rows.append((name, time.time(), *row)),
                    stop,
                )
                threads.append(threading.Thread(target=pipeline_raw, args=words, daemon=True))
            continue
        if library == "redis-py" or library.startswith("py@"):
            env = os.environ | {"PYTHONPATH": library.partition("@")[2]}
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
            program = lab.spawn(sys.executable, "-c", PYTHON, rest, writers, *seeds, env=env, **pipes)
        else:
            program = node_program(lab, NODE, library, rest, writers, *seeds)

        def collect(name=name, program=program):
            for line in program.stdout:
                rows.append((name, *line.rstrip("\n").split("\t", 2)))

        programs.append(program)
        threads.append(threading.Thread(target=collect, daemon=True))
    [thread.start() for thread in threads]
    time.sleep(3)
    events = [(0, "start")]
    for number, event in enumerate(sys.argv[2].split(",")):
        nodes = [node for node in cluster.live() if node not in leavers]
        node = (
            lister(nodes)
            if event.endswith("-lister")
            else nodes[-1]
            if event.endswith("-last")
            else random.choice(nodes)
        )
        kind, amount = re.match(r"([a-z]*)([0-9.]*)", event).groups()
        events.append((time.time(), f"{number}:{event}"))
        if kind == "join":
            [add() for _ in range(int(amount or 1))]
        elif kind == "leave":
            leavers[node] = threading.Thread(target=leave, args=[node], daemon=True)
            leavers[node].start()
        elif kind in ("restart", "crash", "kill"):
            leave(node) if kind == "restart" else node.kill()
            kind == "kill" or node.start()
        elif kind:
            pause({"pause": [node], "pool": cluster.memory[:2], "all": cluster.live()}[kind], amount)
        time.sleep(3 if kind else float(amount))
    [thread.join() for thread in leavers.values()]
    stop.set()
    [program.stdin.close() for program in programs]
    [thread.join(10) for thread in threads]
    seen, examples = collections.Counter(), {}
    for name, at, what, detail in rows:
        event = [event for began, event in events if began <= float(at)][-1]
        seen[key := (name, event, what, re.sub(r"\d+", "N", detail)[:50])] += 1
        examples.setdefault(key, detail)
    for key in sorted(seen, key=lambda key: key[0]):
        print(seen[key], *key[:3], examples[key][:130])
    if wrong := {key[:3] for key in seen if key[2].isupper()}:
        raise Bug(f"{len(wrong)} kinds of wrong answer, such as {min(wrong)}")
    return "no scan or count was wrong"


main(case)
