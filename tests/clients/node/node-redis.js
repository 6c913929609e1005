// Usage: node node-redis.js HOST:PORT default|tuned [busy]
import { createCluster } from "redis";
import { serve } from "./serve.js";

const settings = { default: {}, tuned: { topologyRefreshOnReconnectionAttemptStrategy: 100 } };

const client = createCluster({ rootNodes: [{ url: `redis://${process.argv[2]}` }], ...settings[process.argv[3]] });
// It requires a listener. A command that fails rejects its own promise.
await client.on("error", () => {}).connect();
await serve((key, value) => (value ? client.set(key, value) : client.get(key)));
