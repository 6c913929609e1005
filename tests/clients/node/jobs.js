// BullMQ, as a driver of check_queues.py: node jobs.js HOST:PORT
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Queue, QueueEvents, Worker } from "bullmq";
import Redis from "ioredis";

const options = () => ({ connection: new Redis(`redis://${process.argv[2]}`, { maxRetriesPerRequest: null }) });
const problems = [];
const note = (error) => problems.push(String(error?.message ?? JSON.stringify(error)));
const [worked, completed] = [new Set(), new Set()];
const once = (set, what, number) => (set.has(number) ? note({ message: `job ${number} ${what} twice` }) : set.add(number));

async function work({ data: { number }, attemptsMade }) {
  if (number % 50 === 1 && attemptsMade === 0) throw new Error("try again");
  once(worked, "ran", number);
  return number;
}

const settingsOf = (number) => ({ attempts: 2, removeOnComplete: 1000, ...[{ delay: 20 }, {}, { priority: 2 }][number % 50] });
// Each has a slot of its own, so that most nodes own one.
const queues = Array.from({ length: 8 }, (_, index) => {
  const name = `{receipts-${process.pid}-${index}}`;
  new QueueEvents(name, { ...options(), lastEventId: "0" })
    .on("completed", ({ returnvalue }) => once(completed, "completed", returnvalue))
    .on("stalled", note)
    .on("error", note);
  for (let count = 0; count < 2; count++) new Worker(name, work, { ...options(), concurrency: 16 }).on("error", note);
  return new Queue(name, options()).on("error", note);
});

let added = 0;
const nextJob = () => ({ name: "receipt", data: { number: added }, opts: settingsOf(added++) });
for await (const line of createInterface({ input: process.stdin })) {
  const length = Number(line) / queues.length;
  await Promise.all(queues.map((queue) => queue.addBulk(Array.from({ length }, nextJob)))).catch(note);
  while (completed.size < added && !problems.length) await sleep(2);
  console.log(problems.length ? `!${problems[0]}` : String(worked.size));
}
process.exit();
