// Usage: node glide.js HOST:PORT default [busy]
import { GlideClusterClient, Logger } from "@valkey/valkey-glide";
import { serve } from "./serve.js";

// Its log would go among the answers.
Logger.init("off");
const [host, port] = process.argv[2].split(":");
const client = await GlideClusterClient.createClient({ addresses: [{ host, port: Number(port) }] });
await serve((key, value) => (value ? client.set(key, value) : client.get(key)));
