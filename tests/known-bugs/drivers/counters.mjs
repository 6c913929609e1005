// Adds to counters that nobody else writes. For each line of input it prints what it has seen since the last, as JSON.
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

const [library, mode, address, chosen, prefix] = process.argv.slice(2);
const [host, port] = address.split(":");
const LUA = "return redis.call('INCR', KEYS[1])";
const pair = (key) => [`{${key}}:0`, `{${key}}:1`];
const spread = (key) => Array.from({ length: 8 }, (_, n) => `${key}:${n}`);
const zip = (keys, numbers) => Object.fromEntries(keys.map((key, n) => [key, Number(numbers[n])]));
let patterns;

if (library.startsWith("ioredis")) {
  const { Cluster, Redis } = await import("ioredis");
  const tuned = { slotsRefreshTimeout: 200, redisOptions: { socketTimeout: 200, connectTimeout: 200 } };
  const options = { ...(mode === "tuned" ? tuned : {}), enableAutoPipelining: library.endsWith("auto") };
  const open = () => (mode === "any-key" ? new Redis(+port, host) : new Cluster([{ host, port: +port }], options));
  const [client, watcher] = [open(), open()].map((each) => each.on("error", () => {}));
  client.defineCommand("bump", { numberOfKeys: 1, lua: LUA });
  const values = (replies) => replies.map(([error, value]) => { if (error) throw error; return value; });
  const batch = async (begun, [a, b]) => zip([a, b], values(await begun.incr(a).incr(b).exec()));
  patterns = {
    command: async (key) => zip([key], [await client.incr(key)]),
    together: async (key) => zip(spread(key), await Promise.all(spread(key).map((each) => client.incr(each)))),
    pipeline: (key) => batch(client.pipeline(), pair(key)),
    multi: (key) => batch(client.multi(), pair(key)),
    script: async (key) => zip([key], [await client.bump(key)]),
    watch: async (key) => {
      for (let n = 0; n < 100; n++) {
        await watcher.watch(key);
        const number = Number(await watcher.get(key)) + 1;
        const replies = await watcher.multi().set(key, number).exec();
        if (replies) return values(replies), { [key]: number };
      }
      throw new Error("100 conflicts with nobody");
    },
  };
} else if (library === "node-redis") {
  const { createClient, createCluster } = await import("redis");
  const url = `redis://${address}`;
  const tuned = mode === "tuned" ? { topologyRefreshOnReconnectionAttemptStrategy: 100 } : {};
  const client = mode === "any-key" ? createClient({ url }) : createCluster({ rootNodes: [{ url }], ...tuned });
  await client.on("error", () => {}).connect();
  const queued = ([a, b]) => client.multi().incr(a).incr(b);
  patterns = {
    command: async (key) => zip([key], [await client.incr(key)]),
    together: async (key) => zip(spread(key), await Promise.all(spread(key).map((each) => client.incr(each)))),
    pipeline: async (key) => zip(pair(key), await queued(pair(key)).execAsPipeline()),
    short: async (key) => zip([key], await client.multi().incr(key).execAsPipeline()),
    multi: async (key) => zip(pair(key), await queued(pair(key)).exec()),
    script: async (key) => zip([key], [await client.eval(LUA, { keys: [key] })]),
  };
} else {
  const glide = await import("@valkey/valkey-glide");
  glide.Logger.init("off");
  const options = { addresses: [{ host, port: +port }], ...(mode === "tuned" ? { requestTimeout: 5000 } : {}) };
  const [client, watcher] = await Promise.all([0, 1].map(() => glide.GlideClusterClient.createClient(options)));
  const script = new glide.Script(LUA);
  const batch = async (atomic, keys) =>
    zip(keys, await client.exec(keys.reduce((all, key) => all.incr(key), new glide.ClusterBatch(atomic)), true));
  patterns = {
    command: async (key) => zip([key], [await client.incr(key)]),
    pipeline: (key) => batch(false, spread(key)),
    multi: (key) => batch(true, pair(key)),
    script: async (key) => zip([key], [await client.invokeScript(script, { keys: [key] })]),
    watch: async (key) => {
      for (let n = 0; n < 100; n++) {
        await watcher.watch([key]);
        const number = Number(await watcher.get(key)) + 1;
        if (await watcher.exec(new glide.ClusterBatch(true).set(key, `${number}`), true)) return { [key]: number };
      }
      throw new Error("100 conflicts with nobody");
    },
  };
}

let seen = {};
const note = (what) => (seen[what] = (seen[what] ?? 0) + 1);
const last = new Map();
const deadline = Date.now() + 400_000;
async function repeat(name, loop) {
  while (Date.now() < deadline) {
    const [key, began] = [`${prefix}${library}:${mode}:${name}:${loop}:${Math.floor(Math.random() * 40)}`, Date.now()];
    try {
      for (const [each, number] of Object.entries(await patterns[name](key))) {
        const step = number - (last.get(each) ?? number - 1);
        last.set(each, number);
        if (step !== 1) note(`${name}: ${step > 1 ? "TWICE" : "LOST"}`);
      }
      note("done");
    } catch (error) {
      const cause = error.replies?.find((reply) => reply instanceof Error) ?? error;
      note(`${name}: ${cause.constructor.name} ${cause.message.replace(/[0-9]+/g, "N").slice(0, 80)}`);
      await sleep(20);
      for (const each of last.keys()) if (each.includes(key)) last.delete(each);
    }
    if (Date.now() - began > 5000) note(`${name}: over 5 s`);
    await sleep(2);
  }
}
(chosen ? chosen.split(",") : Object.keys(patterns)).forEach(repeat);
console.log("ready");
for await (const _ of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(seen));
  seen = {};
}
process.exit(0);
