// redlock and rate-limiter-flexible, over ioredis. Usage: node locks.js CLUSTER_HOST:PORT ANY_KEY_HOST:PORT
// It runs a round for each line of input, with the same clients, and answers "ok".
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { Cluster, Redis } from "ioredis";
import { RateLimiterRedis, RateLimiterRes } from "rate-limiter-flexible";
import Redlock from "redlock";

const clients = [new Cluster([`redis://${process.argv[2]}`]), new Redis(`redis://${process.argv[3]}`)];
const users = clients.map((client) => ({
  client,
  locks: new Redlock([client], { retryCount: 0 }),
  limiter: new RateLimiterRedis({ storeClient: client, points: 5, duration: 600 }),
}));

async function check({ client, locks, limiter }, key) {
  const lock = await locks.lock(key, 60_000);
  await assert.rejects(locks.lock(key, 60_000), Redlock.LockError);
  await lock.extend(600_000);
  assert((await client.pttl(key)) > 60_000);
  await lock.unlock();
  assert.equal(await client.exists(key), 0);

  const attempts = await Promise.allSettled(Array.from({ length: 8 }, () => limiter.consume(key)));
  const refusals = attempts.filter(({ status }) => status === "rejected").map(({ reason }) => reason);
  refusals.forEach((reason) => assert(reason instanceof RateLimiterRes && reason.msBeforeNext > 0, reason));
  assert.equal(refusals.length, 3);
  assert.equal((await limiter.get(key)).consumedPoints, 8);
}

for await (const round of createInterface({ input: process.stdin })) {
  for (const [number, user] of users.entries()) {
    await Promise.all(Array.from({ length: 48 }, (_, key) => check(user, `js:${round}:${number}:${key}`)));
  }
  console.log("ok");
}
clients.forEach((client) => client.disconnect());
