// Runs `GET key` and `SET key value` lines through ioredis. Usage: node driver.js HOST:PORT default|tuned
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";

const settings = {
  default: {},
  tuned: { slotsRefreshTimeout: 200, redisOptions: { socketTimeout: 200, connectTimeout: 200 } },
};

const client = new Cluster([`redis://${process.argv[2]}`], settings[process.argv[3]]);
// These are about connections, which it repairs by itself. A command that fails rejects its own promise.
client.on("error", () => {});
for await (const line of createInterface({ input: process.stdin })) {
  const [command, key, value] = line.split(" ");
  const answer = command === "GET" ? client.get(key) : client.set(key, value);
  console.log(await answer.catch((error) => `! ${JSON.stringify(error.message)}`));
}
client.disconnect();
