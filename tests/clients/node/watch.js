// One watched update, for check_watches.py. Usage: node watch.js LIBRARY cluster|single HOST:PORT [CLIENT_NAME]
import { createInterface } from "node:readline";
import { Batch, ClusterBatch, GlideClient, GlideClusterClient, Logger, ProtocolVersion } from "@valkey/valkey-glide";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";

const [library, mode, address, name] = process.argv.slice(2);
const [url, isCluster, ignore] = [`redis://${address}`, mode === "cluster", () => {}];
const [host, port] = address.split(":");

// Each watches the key, and returns what commits.
const libraries = {
  async ioredis(key, options, prepare = ignore) {
    const redisOptions = { connectionName: name, ...options };
    const client = (isCluster ? new Cluster([url], { redisOptions }) : new Redis(url, redisOptions)).on("error", ignore);
    await prepare(client);
    await client.watch(key);
    return () => client.multi().set(key, "mine").exec();
  },
  // It would not repeat this name at a reconnection.
  late: (key) =>
    libraries.ioredis(key, {}, async (client) => {
      await client.ping();
      for (const node of isCluster ? client.nodes() : [client]) await node.client("SETNAME", "watch:late");
    }),
  // If it could commit, a reconnection between the two would drop the first unseen.
  twice: (key) => libraries.ioredis(key, {}, (client) => client.watch(`{${key}}:rider`)),
  unnamed: (key) => libraries.ioredis(key, { disableClientInfo: true }),
  unready: (key) => libraries.ioredis(key, { disableClientInfo: true, enableReadyCheck: false }),
  renamed: (key) => libraries.GLIDE(key, "dispatch"),
  "renamed-resp2": (key) => libraries.GLIDE(key, "billing", ProtocolVersion.RESP2),
  async GLIDE(key, libName, protocol) {
    Logger.init("off");
    const options = { addresses: [{ host, port: Number(port) }], requestTimeout: 5000, clientName: name, libName, protocol };
    const client = await (isCluster ? GlideClusterClient : GlideClient).createClient(options);
    await client.watch([key]);
    return () => client.exec(new (isCluster ? ClusterBatch : Batch)(true).set(key, "mine"), true);
  },
  async "node-redis"(key) {
    const whole = isCluster ? createCluster({ rootNodes: [{ url }], defaults: { name } }) : createClient({ url, name });
    await whole.on("error", ignore).connect();
    const client = isCluster ? await whole.getNodeClientForKey(key) : whole;
    await client.watch(key);
    // A cluster's transaction is routed anew.
    return () => whole.multi().set(key, "mine").exec();
  },
};

let commit;
for await (const line of createInterface({ input: process.stdin })) {
  const [step, key] = line.split(" ");
  try {
    if (step === "watch") commit = await libraries[library](key);
    console.log(step === "watch" ? "watching" : (await commit()) ? "committed" : "conflict");
  } catch (error) {
    console.log(`! ${JSON.stringify(error.message || error.name)}`);
  }
}
process.exit();
