// Usage: node ioredis.js HOST:PORT default|tuned|auto-pipelining [busy]
import { Cluster } from "ioredis";
import { serve } from "./serve.js";

const settings = {
  default: {},
  tuned: { slotsRefreshTimeout: 200, redisOptions: { socketTimeout: 200, connectTimeout: 200 } },
  "auto-pipelining": { enableAutoPipelining: true },
};

const client = new Cluster([`redis://${process.argv[2]}`], settings[process.argv[3]]);
// These are about connections, which it repairs by itself. A command that fails rejects its own promise.
client.on("error", () => {});

// ioredis fails an auto-pipeline, unsent, if its map changes while the pipeline is queued. No server can prevent that.
const regrouping = (send) =>
  send().catch((error) => (/slots allocation group/.test(error.message) ? regrouping(send) : Promise.reject(error)));

await serve((key, value) => regrouping(() => (value ? client.set(key, value) : client.get(key))));
