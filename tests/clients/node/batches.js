// The drivers for check_gateway.py. Usage: node batches.js LIBRARY cluster|single HOST:PORT
import { createInterface } from "node:readline";
import { Batch, ClusterBatch, ClusterScanCursor, GlideClient, GlideClusterClient, Logger } from "@valkey/valkey-glide";
import { Cluster, Redis } from "ioredis";
import { WatchError, createClient, createCluster } from "redis";

const [library, mode, address] = process.argv.slice(2);
const [url, isCluster, count] = [`redis://${address}`, mode === "cluster", 1000];
const [host, port] = address.split(":");

async function gather(pages) {
  const keys = [];
  for await (const page of pages) keys.push(...page);
  return keys;
}

// None is given a listener for errors of connections, since there must be none.
const libraries = {
  async ioredis(connectionName) {
    const client = isCluster ? new Cluster([url], { redisOptions: { connectionName } }) : new Redis(url, { connectionName });
    await client.ping();
    const node = isCluster ? client.nodes("master")[0] : client;
    const valueOf = ([error, value]) => (error ? Promise.reject(error) : value);
    const named = ([name, ...words]) => [name.toLowerCase(), ...words];
    return {
      one: (words) => client.call(...named(words)),
      watch: (key) => client.watch(key),
      async batch(commands, isAtomic) {
        const replies = await client[isAtomic ? "multi" : "pipeline"](commands.map(named)).exec();
        return replies && Promise.all(replies.map(valueOf));
      },
      scan: (match) => gather(node.scanStream({ match, count })),
    };
  },
  async "node-redis"(name) {
    const client = await (isCluster ? createCluster({ rootNodes: [{ url }], defaults: { name } }) : createClient({ url, name })).connect();
    const node = isCluster ? await client.nodeClient(client.masters[0]) : client;
    const routed = (words) => (isCluster ? [words[1], false, words] : [words]);
    return {
      one: (words) => client.sendCommand(...routed(words)),
      watch: (key) => node.watch(key),
      batch(commands, isAtomic) {
        const batch = client.multi();
        commands.forEach((words) => batch.addCommand(...routed(words)));
        return batch.exec(!isAtomic).catch((error) => (error instanceof WatchError ? null : Promise.reject(error)));
      },
      scan: (MATCH) => gather(node.scanIterator({ MATCH, COUNT: count })),
    };
  },
  async GLIDE(clientName) {
    Logger.init("off");
    const options = { addresses: [{ host, port: Number(port) }], requestTimeout: 5000, clientName };
    const client = await (isCluster ? GlideClusterClient : GlideClient).createClient(options);
    async function* pages(match) {
      let [cursor, keys] = [isCluster ? new ClusterScanCursor() : "0"];
      do {
        [cursor, keys] = await client.scan(cursor, { match, count });
        yield keys;
      } while (isCluster ? !cursor.isFinished() : cursor !== "0");
    }
    return {
      one: (words) => client.customCommand(words),
      watch: (key) => client.watch([key]),
      batch(commands, isAtomic) {
        const batch = new (isCluster ? ClusterBatch : Batch)(isAtomic);
        commands.forEach((words) => batch.customCommand(words));
        return client.exec(batch, true);
      },
      scan: (match) => gather(pages(match)),
    };
  },
};

const [client, watcher] = [await libraries[library](), await libraries[library]("watch:batches")];
const manners = {
  one: async ([words]) => [await client.one(words)],
  pipeline: (commands) => client.batch(commands, false),
  multi: (commands) => client.batch(commands, true),
  watch: (commands) => watcher.watch(commands[0][1]).then(() => watcher.batch(commands, true)),
  scan: ([[pattern]]) => client.scan(pattern),
};
for await (const line of createInterface({ input: process.stdin })) {
  const [, manner, rest] = line.match(/(\S+) (.*)/);
  try {
    const replies = await manners[manner](rest.split(";").map((command) => command.split(" ")));
    console.log((replies ?? [null]).map(String).join(" "));
  } catch (error) {
    console.log(`! ${JSON.stringify(error.message || error.name)}`);
  }
}
process.exit();
