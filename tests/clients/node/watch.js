// Watches keys, lets their slots move, and then tries to commit stale writes. Usage: node watch.js HOST:PORT
// It answers each line of input: the first when it is watching, and the second with what came of the writes.
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";

const connect = () => new Cluster([`redis://${process.argv[2]}`]);
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
// A watch belongs to a connection, so each has a client of its own.
const watchers = Array.from({ length: 48 }, (_, number) => ({ key: `watched:${number}`, client: connect() }));

await lines.next();
await Promise.all(watchers.map(({ key, client }) => client.watch(key)));
console.log("watching");

await lines.next();
const rival = connect();
let lost = 0;
for (const [number, { key, client }] of watchers.entries()) {
  await rival.set(key, "changed");
  // A redirected read would take the transaction with it.
  if (number % 2) await client.get(key);
  const replies = await client.multi().set(key, "stale").exec();
  if (replies !== null || (await rival.get(key)) !== "changed") lost += 1;
  client.disconnect();
}
rival.disconnect();
console.log(`${lost} lost`);
