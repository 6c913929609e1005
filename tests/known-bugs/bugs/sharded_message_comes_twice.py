"""A library's cluster client has 24 sharded channels while two nodes join. It then publishes to each.

Right: it hears each message once. The library is node-redis, --ioredis, --glide, --redis-py or --go-redis. The first
three subscribe anew to half of the channels beforehand. --control: no node joins.
"""

import json
import subprocess
import sys
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.libraries import go_driver, node_program
from harness.network import text
from harness.script import main

# Each program prints a line when it has subscribed. It publishes when it has read one, and then prints its counts.
NODE = """
import { once } from "node:events";
const [host, port] = process.argv[2].split(":");
const channels = [...Array(24).keys()].map(String), heard = channels.map(() => 0), note = (channel) => heard[channel]++;
%s
for (const channel of channels) await subscribe(channel);
console.log("ready");
await once(process.stdin, "data");
for (const channel of channels) await client.get(channel);
for (const channel of channels.slice(12)) await unsubscribe(channel);
for (const channel of channels.slice(12)) await subscribe(channel);
for (const channel of channels) await publish(channel);
await new Promise((done) => setTimeout(done, 2000));
console.log(JSON.stringify(heard));
process.exit(0);
"""
NODE_REDIS = """
import { createCluster } from "redis";
const client = createCluster({ rootNodes: [{ url: `redis://${host}:${port}` }] }).on("error", () => {});
await client.connect();
const listener = (_, channel) => note(channel), publish = (it) => client.sPublish(it, "m");
const subscribe = (it) => client.sSubscribe(it, listener), unsubscribe = (it) => client.sUnsubscribe(it, listener);
"""
IOREDIS = """
import { Cluster } from "ioredis";
const client = new Cluster([{ host, port }], { shardedSubscribers: true }).on("error", () => {}).on("smessage", note);
const publish = (it) => client.spublish(it, "m");
const subscribe = (it) => client.ssubscribe(it), unsubscribe = (it) => client.sunsubscribe(it);
"""
GLIDE = """
import { GlideClusterClient, Logger } from "@valkey/valkey-glide";
Logger.init("off");
const pubsubSubscriptions = { channelsAndPatterns: {}, callback: (message) => note(message.channel) };
const addresses = [{ host, port: +port }];
const client = await GlideClusterClient.createClient({ addresses, pubsubSubscriptions, requestTimeout: 5000 });
const publish = (it) => client.publish("m", it, true);
const subscribe = (it) => client.ssubscribe([it], 9000), unsubscribe = (it) => client.sunsubscribe([it], 9000);
"""
REDIS_PY = """
import sys, threading, time, redis
client, heard = redis.RedisCluster.from_url(f"redis://{sys.argv[1]}"), [0] * 24
subscriber = client.pubsub()
subscriber.ssubscribe(*map(str, range(24)))

def listen():
    while True:
        if message := subscriber.get_sharded_message(ignore_subscribe_messages=True, timeout=0.05):
            heard[int(message["channel"])] += 1

threading.Thread(target=listen, daemon=True).start()
input("ready\\n")
for channel in range(24):
    client.spublish(str(channel), "m")
time.sleep(2)
print(heard, flush=True)
"""


def start_program(lab, address):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    if "--redis-py" in sys.argv:
        return lab.spawn(sys.executable, "-c", REDIS_PY, address, **pipes)
    if "--go-redis" in sys.argv:
        return lab.spawn(go_driver("sharded"), address, **pipes)
    library = IOREDIS if "--ioredis" in sys.argv else GLIDE if "--glide" in sys.argv else NODE_REDIS
    return node_program(lab, NODE % library, address)


def case(lab, control):
    cluster = Cluster(lab, compute=1)
    program = start_program(lab, text(cluster.compute[0].address))
    program.stdout.readline()
    for _ in range(0 if control else 2):
        cluster.add()
        cluster.settle()
    time.sleep(3)
    print(file=program.stdin, flush=True)
    counts = json.loads(program.stdout.readline())
    twice = sum(count > 1 for count in counts)
    return judge(set(counts) == {1}, f"{twice} of 24 messages came twice, and {counts.count(0)} did not come")


main(case)
